package org.lorvik.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WorkerResourcesTest {
  @ParameterizedTest
  @CsvSource({"128, 4, 26214", "128, 1000, 61", "4, 100, 16", "8, 1, 5120", "4, 1, 2048"})
  void leavesMemoryForTheJvmsAndTheMachine(long machineGib, int workerCount, long expectedMib) {
    assertThat(WorkerResources.computeMemoryShare(machineGib << 30, workerCount) >> 20)
        .isEqualTo(expectedMib);
  }
}
