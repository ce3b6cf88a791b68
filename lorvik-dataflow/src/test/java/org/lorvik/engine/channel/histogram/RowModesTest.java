package org.lorvik.engine.channel.histogram;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.engine.channel.histogram.ModeGather.ABSENT_BITS;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.lorvik.engine.graph.PlainRows;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.memory.ScratchBuffer;

class RowModesTest {
  private static final int ROW_COUNT = 30;

  @Property(tries = 200, seed = "5")
  void findsModesOfSkewedValues(@ForAll long seed) {
    Random random = new Random(seed);
    long[] pool = random.longs(2 + random.nextInt(40)).toArray();
    pool[random.nextInt(pool.length)] = ABSENT_BITS;
    double skew = 1 + 3 * random.nextDouble();
    long[] values = new long[1 + ROW_COUNT + random.nextInt(500)];
    Arrays.setAll(values, _ -> pool[(int) (pool.length * Math.pow(random.nextDouble(), skew))]);
    checkModes(values, random, false);
  }

  @Property(tries = 200, seed = "6")
  void findsModesOfAscendingValues(@ForAll long seed) {
    Random random = new Random(seed);
    int ghostCount = random.nextInt(1 << random.nextInt(9));
    int lowEnd = 1 + ROW_COUNT + random.nextInt(ghostCount + 1);
    long[] values = new long[1 + ROW_COUNT + ghostCount];
    Arrays.setAll(values, entry -> entry > ROW_COUNT && entry < lowEnd ? entry - 1000L : entry);
    checkModes(values, random, true);
  }

  @Property(tries = 100, seed = "7")
  void findsModesOfUnorderedGhosts(@ForAll long seed, @ForAll boolean areDistinct) {
    Random random = new Random(seed);
    long[] values = random.longs(2 + ROW_COUNT + random.nextInt(500)).toArray();
    Arrays.sort(values, 1, 1 + ROW_COUNT);
    if (!areDistinct) {
      values[0] = ABSENT_BITS;
      values[values.length - 1] = values[random.nextInt(values.length - 1) >> random.nextInt(9)];
    }
    checkModes(values, random, areDistinct);
  }

  private static void checkModes(long[] values, Random random, boolean areDistinct) {
    values[0] = ABSENT_BITS;
    int[][] rows = new int[ROW_COUNT + 1][];
    int[] offsets = new int[ROW_COUNT + 1];
    for (int row = 0; row < ROW_COUNT; row++) {
      int length = random.nextInt(1 << random.nextInt(11));
      rows[row] = random.ints(length, 1, values.length).sorted().toArray();
      offsets[row + 1] = offsets[row] + length;
    }
    rows[ROW_COUNT] = new int[PlainRows.PADDING_ENTRY_COUNT];
    int[] entries = Arrays.stream(rows).flatMapToInt(IntStream::of).toArray();
    ModeCounter counter = new ModeCounter();
    try (NativeBuffer offsetBuffer = copyToBuffer(MemorySegment.ofArray(offsets));
        NativeBuffer entryBuffer = copyToBuffer(MemorySegment.ofArray(entries));
        NativeBuffer valueBuffer = copyToBuffer(MemorySegment.ofArray(values));
        NativeBuffer modes = NativeBuffer.allocateLongs(ROW_COUNT, ABSENT_BITS);
        NativeBuffer margins = NativeBuffer.allocate(ROW_COUNT * Character.BYTES);
        ScratchBuffer scratch = new ScratchBuffer();
        ModeMerger merger = new ModeMerger(counter)) {
      ModeGather gather =
          new ModeGather(
              offsetBuffer.getAddress(),
              entryBuffer.getAddress(),
              true,
              valueBuffer.getAddress(),
              true);
      int ghostCount = values.length - 1 - ROW_COUNT;
      assertThat(DistinctValues.areDistinct(gather.values(), ROW_COUNT, ghostCount, scratch))
          .isEqualTo(areDistinct);
      RowList pending = new RowList();
      pending.clearRows(ROW_COUNT);
      pending.addNonEmptyRows(gather, ROW_COUNT);
      ModeColumn column = new ModeColumn(modes.getAddress(), margins.getAddress());
      if (areDistinct) {
        DistinctValues.findModes(gather, pending, column);
      } else {
        new RowModes(counter, merger).findModes(gather, pending, column);
      }
      for (int row = 0; row < ROW_COUNT; row++) {
        checkMode(
            IntStream.of(rows[row]).mapToObj(entry -> values[entry]).toList(),
            NativeMemory.getLong(modes.getAddress(), row),
            rows[row].length == 0 ? 1 : NativeMemory.getUnsignedShort(margins.getAddress(), row));
      }
    }
  }

  private static void checkMode(List<Long> rowValues, long mode, int margin) {
    List<Long> values = new ArrayList<>(rowValues);
    values.removeIf(value -> value == ABSENT_BITS);
    assertThat(mode).isEqualTo(ModeMergerTest.findMode(values));
    assertThat(margin).isPositive();
    // The worst changes turn the mode into the second most frequent value.
    long second = ModeMergerTest.findMode(values.stream().filter(value -> value != mode).toList());
    for (int change = 1; change < margin; change++) {
      values.set(values.indexOf(mode), second);
    }
    assertThat(ModeMergerTest.findMode(values)).isEqualTo(mode);
  }

  private static NativeBuffer copyToBuffer(MemorySegment source) {
    NativeBuffer buffer = NativeBuffer.allocate(source.byteSize());
    buffer.getSegment().copyFrom(source);
    return buffer;
  }
}
