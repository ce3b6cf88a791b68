package org.lorvik.engine.preparation.sort;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.preparation.Edge;

class PackedRecordsTest {
  /** Growing, skewed ranges anywhere in int64 cause repacking and uneven buckets. */
  @Property(tries = 150, seed = "1")
  void sortsStablyWhileTheRangesGrow(@ForAll Random random, @ForAll boolean sortsValues)
      throws IOException {
    int count = random.nextInt(1, random.nextInt(15) == 0 ? 200_000 : 3000);
    int keyBits = random.nextInt(63);
    int valueBits = random.nextBoolean() ? 63 - Math.max(1, keyBits) : random.nextInt(63 - keyBits);
    long[] keys = createColumn(random, count, keyBits);
    long[] values = createColumn(random, count, valueBits);
    List<Edge> expected = new ArrayList<>();
    List<Edge> actual = new ArrayList<>();
    RecordBatch batch = new RecordBatch();
    try (PackedRecords records = new PackedRecords(new BufferManager(), 1 << 22)) {
      BatchSink sink = full -> assertThat(records.tryAddRecords(full, 0, full.count)).isTrue();
      for (int index = 0; index < count; index++) {
        expected.add(new Edge(keys[index], values[index], RecordSink.UNIT_WEIGHT));
        batch.addRecord(keys[index], values[index], RecordSink.UNIT_WEIGHT, sink);
      }
      batch.flushRecords(sink);
      records.sortRecords(sortsValues);
      while (actual.size() < count) {
        batch.count = Math.min(RecordBatch.CAPACITY, count - actual.size());
        records.getRecords(actual.size(), batch);
        batch.scanRecords((key, value, weight) -> actual.add(new Edge(key, value, weight)));
      }
    }
    expected.sort(sortsValues ? Edge.ORDER : Comparator.comparingLong(Edge::source));
    assertThat(actual).isEqualTo(expected);
  }

  private static long[] createColumn(Random random, int count, int bitCount) {
    long span = 1L << bitCount;
    long min = new long[] {Long.MIN_VALUE, -span / 2, Long.MAX_VALUE - span + 1}[random.nextInt(3)];
    long mirror = random.nextBoolean() ? 0 : span - 1;
    LongStream column =
        LongStream.rangeClosed(1, count)
            .map(position -> random.nextLong(1L << (bitCount * position / count)))
            .map(offset -> min + (offset ^ mirror));
    return (random.nextInt(4) == 0 ? column.sorted() : column).toArray();
  }
}
