package org.lorvik.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.lorvik.algorithms.BreadthFirstSearch;
import org.lorvik.engine.master.InProcessMaster;
import org.lorvik.engine.proto.SuperstepRecord;

/** The records of 0.1.0's bfs have no aggregates and no globals. */
class EarlierRecordTest {
  @Test
  void continuesFromARecordWithoutAggregatesAndGlobals() throws IOException {
    PreparedJob job =
        LocalJob.forProgram(BreadthFirstSearch.class)
            .setParameter("source", 1)
            .addEdge(1, 2)
            .addEdge(2, 3)
            .prepareJob();
    try (InProcessMaster master = new InProcessMaster(job.run().getProgram(), job.storage());
        InProcessCluster cluster = new InProcessCluster(job, 1)) {
      master.loadProgram();
      cluster.startWorkers();
      cluster.runSuperstep(null);
      SuperstepRecord earlier = SuperstepRecord.getDefaultInstance();

      SuperstepRecord next =
          master.buildRecord(job.graph(), earlier, cluster.runSuperstep(earlier));

      assertThat(next.getHalted()).isFalse();
      assertThat(master.canReproduceDigest(earlier)).isFalse();
      assertThat(master.canReproduceDigest(next)).isTrue();
    }
  }
}
