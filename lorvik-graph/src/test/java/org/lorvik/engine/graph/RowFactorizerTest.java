package org.lorvik.engine.graph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.engine.graph.SlicedRows.LANE_COUNT;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;

class RowFactorizerTest {
  /** The decoded entries of both kinds of rows. */
  private record Result(
      List<List<Integer>> rows, List<List<Integer>> sharedRows, int firstSharedIndex) {}

  @Property(tries = 150, seed = "1")
  void keepsEachRowsEntries(@ForAll long seed) {
    Random random = new Random(seed);
    // Beyond 2^20, indexes are not factored.
    int indexCount = 2 << random.nextInt(22);
    int[][] patterns = new int[1 + random.nextInt(6)][];
    Arrays.setAll(
        patterns,
        _ -> random.ints(random.nextInt(1 << random.nextInt(12)), 1, indexCount).toArray());
    int[][] rows = new int[random.nextInt(40)][];
    Arrays.setAll(
        rows,
        _ -> {
          double keptFraction = Math.min(1, 2 * random.nextDouble());
          IntStream common =
              random.ints(random.nextInt(3), 0, patterns.length).boxed().toList().stream()
                  .flatMapToInt(pattern -> Arrays.stream(patterns[pattern]))
                  .filter(_ -> random.nextDouble() < keptFraction);
          return IntStream.concat(common, random.ints(random.nextInt(5), 1, indexCount))
              .sorted()
              .toArray();
        });

    Result result = factorRows(rows);

    for (int row = 0; row < rows.length; row++) {
      int[] expanded =
          result.rows.get(row).stream()
              .flatMap(
                  index ->
                      index < result.firstSharedIndex
                          ? Stream.of(index)
                          : result.sharedRows.get(index - result.firstSharedIndex).stream())
              .mapToInt(Integer::intValue)
              .sorted()
              .toArray();
      assertThat(expanded).isEqualTo(rows[row]);
    }
    assertThat(countEntries(result))
        .isLessThanOrEqualTo(Arrays.stream(rows).mapToInt(row -> row.length).sum());
  }

  @Example
  void sharesAMenuDespiteOtherEntries() {
    int[][] rows = new int[10][];
    Arrays.setAll(
        rows,
        row -> IntStream.concat(IntStream.rangeClosed(1, 100), IntStream.of(200 + row)).toArray());

    Result result = factorRows(rows);

    assertThat(result.sharedRows).hasSize(1);
    assertThat(countEntries(result)).isEqualTo(100 + 2 * rows.length);
  }

  private static int countEntries(Result result) {
    return Stream.concat(result.rows.stream(), result.sharedRows.stream())
        .mapToInt(List::size)
        .sum();
  }

  private static Result factorRows(int[][] rows) {
    int[] offsets = new int[rows.length + 1];
    Arrays.setAll(offsets, row -> row == 0 ? 0 : offsets[row - 1] + rows[row - 1].length);
    try (NativeBuffer offsetBuffer = copyInts(offsets);
        NativeBuffer indexBuffer =
            copyInts(Arrays.stream(rows).flatMapToInt(Arrays::stream).toArray());
        NativeBuffer section = NativeBuffer.allocateLongs(1024 + 8 * offsets[rows.length], 0)) {
      long[] end = {section.getAddress()};
      RowFactorizer.encodeRows(
          BufferManager.getProcessManager(),
          new SlicedRowsEncoder.Rows(
              rows.length, offsetBuffer.getAddress(), indexBuffer.getAddress(), 0),
          size -> {
            end[0] += size;
            return end[0] - size;
          });
      SlicedRows factored = SlicedRows.readFactored(section.getAddress());
      SlicedRows shared = factored.getSharedRows();
      return new Result(
          decodeRows(factored),
          shared == null ? List.of() : decodeRows(shared),
          factored.getFirstSharedIndex());
    }
  }

  private static NativeBuffer copyInts(int[] values) {
    NativeBuffer buffer = NativeBuffer.allocate((long) values.length * Integer.BYTES);
    buffer.getSegment().copyFrom(MemorySegment.ofArray(values));
    return buffer;
  }

  private static List<List<Integer>> decodeRows(SlicedRows sliced) {
    List<List<Integer>> rows =
        Stream.<List<Integer>>generate(ArrayList::new).limit(sliced.getRowCount()).toList();
    long bit = 0;
    for (int slice = 0, step = 0, firstLane = 0; slice < sliced.getSliceCount(); slice++) {
      int laneMask = slice < sliced.getLongSliceCount() ? 0 : LANE_COUNT - 1;
      int[] indexes = new int[LANE_COUNT];
      for (int code = 0; code >= 0; step++) {
        code = NativeMemory.getByte(sliced.getWidthsAddress(), step);
        int width = code & SlicedRows.WIDTH_MASK;
        for (int lane = 0; lane < LANE_COUNT; lane++, bit += width) {
          indexes[lane] +=
              (int)
                  (NativeMemory.getLongAtOffset(sliced.getStepsAddress(), bit / 8) >>> bit % 8
                      & (1L << width) - 1);
          int row = getRow(sliced, firstLane + (lane & laneMask));
          boolean isUnused = (lane & laneMask) > 0 && row == getRow(sliced, firstLane + lane - 1);
          if (indexes[lane] != 0 && !isUnused) {
            rows.get(row).add(indexes[lane]);
          }
        }
      }
      firstLane += laneMask + 1;
    }
    return rows;
  }

  private static int getRow(SlicedRows sliced, int position) {
    return sliced.isWide()
        ? NativeMemory.getInt(sliced.getRowsAddress(), position)
        : NativeMemory.getUnsignedShort(sliced.getRowsAddress(), position);
  }
}
