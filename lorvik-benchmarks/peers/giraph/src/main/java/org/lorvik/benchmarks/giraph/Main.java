package org.lorvik.benchmarks.giraph;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import org.apache.giraph.aggregators.DoubleSumAggregator;
import org.apache.giraph.combiner.DoubleSumMessageCombiner;
import org.apache.giraph.conf.GiraphConfiguration;
import org.apache.giraph.edge.LongNullArrayEdges;
import org.apache.giraph.graph.BasicComputation;
import org.apache.giraph.graph.Vertex;
import org.apache.giraph.io.EdgeReader;
import org.apache.giraph.io.formats.GiraphFileInputFormat;
import org.apache.giraph.io.formats.TextEdgeInputFormat;
import org.apache.giraph.job.GiraphJob;
import org.apache.giraph.master.DefaultMasterCompute;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.DoubleWritable;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.NullWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.InputSplit;
import org.apache.hadoop.mapreduce.TaskAttemptContext;

/** Times PageRank on Giraph in one JVM, with a combiner and without checkpoints. */
public final class Main {
  private static final String ITERATIONS = "pagerank.iterations";
  private static final String DANGLING_RANK = "dangling_rank";
  private static final String CHECKSUM = "checksum";

  /** Superstep 0 creates the dangling vertices, 1 counts them, and 2 initialises the ranks. */
  private static final int SETUP_SUPERSTEP_COUNT = 3;

  private Main() {}

  /** Takes the edge directory, the iteration count and the thread count. */
  public static void main(String[] arguments)
      throws IOException, InterruptedException, ClassNotFoundException {
    int threadCount = Integer.parseInt(arguments[2]);
    GiraphConfiguration configuration = new GiraphConfiguration();
    configuration.setInt(ITERATIONS, Integer.parseInt(arguments[1]));
    configuration.setComputationClass(PageRank.class);
    configuration.setMasterComputeClass(Master.class);
    configuration.setMessageCombinerClass(DoubleSumMessageCombiner.class);
    configuration.setOutEdgesClass(LongNullArrayEdges.class);
    configuration.setEdgeInputFormatClass(EdgeList.class);
    configuration.setWorkerConfiguration(1, 1, 100);
    configuration.setNumComputeThreads(threadCount);
    configuration.setNumInputSplitsThreads(threadCount);
    configuration.setInt("giraph.userPartitionCount", 8 * threadCount);
    configuration.setBoolean("giraph.SplitMasterWorker", false);
    configuration.setBoolean("giraph.localTestMode", true);
    configuration.set("giraph.localHostname", "localhost");
    configuration.setInt("giraph.zkServerPort", 0);
    configuration.set("hadoop.tmp.dir", System.getProperty("java.io.tmpdir"));
    GiraphFileInputFormat.addEdgeInputPath(configuration, new Path(arguments[0]));
    System.exit(new GiraphJob(configuration, "pagerank").run(false) ? 0 : 1);
  }

  /** The same iteration as Lorvik's built-in program. */
  public static final class PageRank
      extends BasicComputation<LongWritable, DoubleWritable, NullWritable, DoubleWritable> {
    private final DoubleWritable scratch = new DoubleWritable();
    private double baseRank;
    private double messageFactor;
    private double danglingRank;
    private double checksum;
    private boolean isLast;

    @Override
    public void preSuperstep() {
      double previousDanglingRank = this.<DoubleWritable>getAggregatedValue(DANGLING_RANK).get();
      baseRank =
          (getSuperstep() < SETUP_SUPERSTEP_COUNT ? 1 : 0.15 + 0.85 * previousDanglingRank)
              / getTotalNumVertices();
      messageFactor = getSuperstep() < SETUP_SUPERSTEP_COUNT ? 0 : 0.85;
      isLast = getSuperstep() == getConf().getInt(ITERATIONS, 0) + SETUP_SUPERSTEP_COUNT - 1;
    }

    @Override
    public void compute(
        Vertex<LongWritable, DoubleWritable, NullWritable> vertex,
        Iterable<DoubleWritable> messages) {
      double rank = baseRank;
      for (DoubleWritable message : messages) {
        rank += messageFactor * message.get();
      }
      vertex.getValue().set(rank);
      if (isLast) {
        checksum += rank * (1 + vertex.getId().get() % 97);
      } else if (vertex.getNumEdges() == 0) {
        danglingRank += rank;
      } else {
        scratch.set(rank / vertex.getNumEdges());
        sendMessageToAllEdges(vertex, scratch);
      }
    }

    @Override
    public void postSuperstep() {
      aggregate(DANGLING_RANK, new DoubleWritable(danglingRank));
      aggregate(CHECKSUM, new DoubleWritable(checksum));
    }
  }

  /** Prints the mean time of the supersteps that both receive and send, and ends the job. */
  public static final class Master extends DefaultMasterCompute {
    private long startMillis;

    @Override
    public void initialize() throws InstantiationException, IllegalAccessException {
      registerAggregator(DANGLING_RANK, DoubleSumAggregator.class);
      registerAggregator(CHECKSUM, DoubleSumAggregator.class);
    }

    @Override
    public void compute() {
      int iterationCount = getConf().getInt(ITERATIONS, 0);
      long completedCount = getSuperstep() - SETUP_SUPERSTEP_COUNT;
      if (completedCount == 1) {
        startMillis = System.currentTimeMillis();
        System.out.println(
            "first_iteration_s " + ManagementFactory.getRuntimeMXBean().getUptime() / 1e3);
      } else if (completedCount == iterationCount - 1) {
        System.out.println(
            "mean_ms " + (System.currentTimeMillis() - startMillis) / (iterationCount - 2));
      } else if (completedCount == iterationCount) {
        System.out.println("checksum " + getAggregatedValue(CHECKSUM));
        haltComputation();
      }
    }
  }

  /** Reads lines of {@code source<TAB>target}. */
  public static final class EdgeList extends TextEdgeInputFormat<LongWritable, NullWritable> {
    @Override
    public EdgeReader<LongWritable, NullWritable> createEdgeReader(
        InputSplit split, TaskAttemptContext context) {
      return new TextEdgeReaderFromEachLineProcessed<String[]>() {
        @Override
        protected String[] preprocessLine(Text line) {
          return line.toString().split("\t");
        }

        @Override
        protected LongWritable getSourceVertexId(String[] fields) {
          return new LongWritable(Long.parseLong(fields[0]));
        }

        @Override
        protected LongWritable getTargetVertexId(String[] fields) {
          return new LongWritable(Long.parseLong(fields[1]));
        }

        @Override
        protected NullWritable getValue(String[] fields) {
          return NullWritable.get();
        }
      };
    }
  }
}
