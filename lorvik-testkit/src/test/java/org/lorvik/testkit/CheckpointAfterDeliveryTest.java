package org.lorvik.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.lorvik.algorithms.PageRank;
import org.lorvik.engine.master.RecordBuilder;
import org.lorvik.engine.proto.ShardReport;
import org.lorvik.engine.proto.SuperstepRecord;

class CheckpointAfterDeliveryTest {
  private final List<SuperstepRecord> records = new ArrayList<>();

  @Test
  void restoresFromASuperstepThatWasFirstLoggedAsDifferences() throws IOException {
    LocalJob input = LocalJob.forProgram(PageRank.class).setPartitionCount(4);
    Random random = new Random(1);
    for (int edge = 0; edge < 500; edge++) {
      input.addEdge(random.nextInt(100), random.nextInt(100));
    }
    PreparedJob job = input.prepareJob();
    try (InProcessCluster cluster = new InProcessCluster(job, 2)) {
      cluster.startWorkers();
      for (int superstep = 0; superstep <= 2; superstep++) {
        runSuperstep(job, cluster);
      }
      // Worker 0 runs superstep 3 alone, so worker 1 logs superstep 2 and stays at that barrier.
      List<SuperstepRecord> extendedRecords = new ArrayList<>(records);
      extendedRecords.add(SuperstepRecord.getDefaultInstance());
      cluster.recoverWorker(0, extendedRecords);
      cluster.recoverWorker(0, records);

      cluster.takeCheckpoint(2, "mem:/checkpoint-2");
      long expectedDigest = runSuperstep(job, cluster).getFirst().getDigest();

      assertThat(cluster.recoverWorker(0, records).getDigest()).isEqualTo(expectedDigest);
    }
  }

  private List<ShardReport> runSuperstep(PreparedJob job, InProcessCluster cluster) {
    SuperstepRecord previous = records.isEmpty() ? null : records.getLast();
    List<ShardReport> reports = cluster.runSuperstep(previous);
    records.add(
        RecordBuilder.buildRecord(
                job.programClass().createInstance(), job.graph(), previous, reports)
            .build());
    return reports;
  }
}
