package org.lorvik.engine.preparation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lorvik.engine.job.JobLocations;
import org.lorvik.engine.job.TaskContext;
import org.lorvik.engine.preparation.task.TaskBounds;
import org.lorvik.engine.proto.GraphRequirements;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.storage.RoutingStorage;

class TaskBoundsTest {
  @ParameterizedTest
  @CsvSource({
    "hdfs://host/job, 128, 8600000000, 512",
    "hdfs://host/job, 600, 40000000000, 1200",
    "hdfs://host/job, 32, 400000000, 64",
    "hdfs://host/job, 128, 6553600, 20",
    "file:/job, 128, 8600000000, 256"
  })
  void largeImportOnSeveralMachinesHasFourWaves(
      String jobDirectory, int threadCount, long edgeCount, int expectedTaskCount) {
    TaskContext context =
        new TaskContext(
            new RoutingStorage(),
            JobSpec.getDefaultInstance(),
            GraphRequirements.getDefaultInstance(),
            new JobLocations(jobDirectory, jobDirectory),
            "attempt",
            threadCount,
            1600L << 20,
            () -> false);

    assertThat(TaskBounds.chooseTaskCount(context, edgeCount)).isEqualTo(expectedTaskCount);
  }
}
