package org.lorvik.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.lorvik.engine.proto.ShardAssignment;

class OutputPlacementTest {
  private static final int ROWS_PER_FILE = 1000;

  @Test
  void eachHostStoresEachReplicaInProportionToItsRows() {
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      int hostCount = 10 + random.nextInt(300);
      long[] firstIndexes = new long[hostCount + 1];
      for (int host = 0; host < hostCount; host++) {
        firstIndexes[host + 1] =
            firstIndexes[host]
                + random.nextLong(3, 9) * ROWS_PER_FILE
                - random.nextInt(ROWS_PER_FILE);
      }
      firstIndexes[hostCount] += Math.floorMod(-firstIndexes[hostCount], ROWS_PER_FILE);
      OutputPlacement placement =
          new OutputPlacement(
              firstIndexes,
              IntStream.range(0, hostCount)
                  .mapToObj(
                      host ->
                          ShardAssignment.newBuilder().setId(host).setFirstPartition(host).build())
                  .toList(),
              shard -> Integer.toString(shard.getId()));

      double[][] fileCounts = new double[hostCount][3];
      for (long rank = 0; rank < firstIndexes[hostCount]; rank += ROWS_PER_FILE) {
        List<String> hosts = placement.createReplicaHint(rank).replicaHosts();
        assertThat(hosts)
            .doesNotHaveDuplicates()
            .startsWith(Integer.toString(placement.findWriter(rank).getId()));
        for (int replica = 0; replica < hosts.size(); replica++) {
          fileCounts[Integer.parseInt(hosts.get(replica))][replica]++;
        }
      }

      for (int host = 0; host < hostCount; host++) {
        double expectedCount =
            (double) (firstIndexes[host + 1] - firstIndexes[host]) / ROWS_PER_FILE;
        for (double fileCount : fileCounts[host]) {
          assertThat(fileCount).as("seed %d", seed).isCloseTo(expectedCount, within(1.0));
        }
      }
    }
  }
}
