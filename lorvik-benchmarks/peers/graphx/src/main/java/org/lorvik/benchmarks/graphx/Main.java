package org.lorvik.benchmarks.graphx;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeoutException;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext;
import org.apache.spark.graphx.Graph;
import org.apache.spark.graphx.GraphLoader;
import org.apache.spark.graphx.GraphXUtils;
import org.apache.spark.graphx.PartitionStrategy;
import org.apache.spark.graphx.lib.PageRank;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerJobEnd;
import org.apache.spark.storage.StorageLevel;
import scala.reflect.ClassTag;

/** Times GraphX's own PageRank in one JVM, without checkpoints. */
public final class Main {
  private Main() {}

  /** Takes the edge directory, the iteration count, the thread count and the partition strategy. */
  public static void main(String[] arguments) throws TimeoutException {
    int iterationCount = Integer.parseInt(arguments[1]);
    int threadCount = Integer.parseInt(arguments[2]);
    SparkConf configuration =
        new SparkConf()
            .setMaster("local[" + threadCount + "]")
            .setAppName("pagerank")
            .set("spark.driver.host", "127.0.0.1")
            .set("spark.log.level", "ERROR")
            .set("spark.shuffle.compress", "false")
            .set("spark.ui.enabled", "false");
    GraphXUtils.registerKryoClasses(configuration);
    SparkContext context = new SparkContext(configuration);
    List<Long> jobEndMillis = new CopyOnWriteArrayList<>();
    context.addSparkListener(
        new SparkListener() {
          @Override
          public void onJobEnd(SparkListenerJobEnd end) {
            jobEndMillis.add(end.time());
          }
        });
    long startMillis = System.currentTimeMillis();
    StorageLevel memory = StorageLevel.MEMORY_ONLY();
    Graph<Object, Object> graph =
        GraphLoader.edgeListFile(context, arguments[0], false, threadCount, memory, memory);
    if (arguments.length > 3) {
      graph = graph.partitionBy(PartitionStrategy.fromString(arguments[3]));
    }
    Graph<Object, Object> ranks =
        PageRank.run(graph, iterationCount, 0.15, ClassTag.Int(), ClassTag.Int());
    context.listenerBus().waitUntilEmpty();
    // Each iteration is one job, and one more job normalises the ranks. The first includes loading.
    List<Long> ends =
        jobEndMillis.subList(jobEndMillis.size() - 1 - iterationCount, jobEndMillis.size() - 1);
    System.out.println("first_iteration_s " + (ends.get(0) - startMillis) / 1e3);
    System.out.println(
        "mean_ms " + (ends.get(iterationCount - 1) - ends.get(0)) / (iterationCount - 1));
    double weightedSum =
        ranks
            .vertices()
            .toJavaRDD()
            .mapToDouble(rank -> (Double) rank._2() * (1 + (Long) rank._1() % 97))
            .mean();
    System.out.println("checksum " + weightedSum);
    context.stop();
  }
}
