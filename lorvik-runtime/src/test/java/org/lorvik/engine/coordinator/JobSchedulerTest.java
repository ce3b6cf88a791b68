package org.lorvik.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lorvik.engine.proto.JobSpec;

class JobSchedulerTest {
  @ParameterizedTest
  @CsvSource({
    "run { input { location: 'file:/a/out' } }, true",
    "run { input { location: 'file:/a' } }, true",
    "import_graph { vertex_file_location: 'file:/a/out/part-00000' }, true",
    "output_location: 'file:/a/out', true",
    "output_location: 'file:/a/out2' run { input { location: 'file:/a/o' } }, false",
    "output_location: 'file:/b' generate {}, false"
  })
  void detectsUseOfAnotherJobsOutput(String job, boolean expected) throws Exception {
    JobSpec writer = JobSpec.newBuilder().setOutputLocation("file:/a/out").build();

    assertThat(JobScheduler.usesOutput(TextFormat.parse(job, JobSpec.class), writer))
        .isEqualTo(expected);
  }
}
