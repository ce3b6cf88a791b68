package org.lorvik.engine.preparation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.lorvik.engine.job.TaskContext;
import org.lorvik.engine.proto.GraphRequirements;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.engine.proto.PreparationState;

class RecordSorterTest {
  @Property(tries = 100, seed = "1")
  void scansRecordsInOrderWithAnyMemory(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    int recordCount = random.nextInt(random.nextInt(10) == 0 ? 150_000 : 1000);
    int[] shifts = random.ints(3, 0, 64).toArray();
    int firstWeightedRecord = random.nextInt(2 * recordCount + 1);
    TaskContext context =
        new TestCluster()
            .createContext(
                JobSpec.newBuilder(),
                GraphRequirements.getDefaultInstance(),
                1L << random.nextInt(10, 26));
    PreparationState state =
        PreparationState.newBuilder().setTemporaryDirectory("mem:/runs").build();
    List<Edge> expected = new ArrayList<>();
    List<Edge> actual = new ArrayList<>();

    try (RecordSorter sorter = new RecordSorter(new PreparationTask(context, state, 0), 16)) {
      for (int index = 0; index < recordCount; index++) {
        Edge edge =
            new Edge(
                random.nextLong() >> shifts[0],
                random.nextLong() >> shifts[1],
                index < firstWeightedRecord
                    ? RecordSink.UNIT_WEIGHT
                    : random.nextLong() << shifts[2]);
        expected.add(edge);
        sorter.addRecord(edge.source(), edge.target(), edge.weightBits());
      }
      sorter.scanRecords((key, value, weight) -> actual.add(new Edge(key, value, weight)));
      sorter.clearRecords();
    }

    expected.sort(Edge.ORDER);
    assertThat(actual).isEqualTo(expected);
    assertThat(context.storage().listDirectory("mem:/runs")).isEmpty();
  }
}
