package org.lorvik.engine.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;

class UnpackedSlicesTest {
  @Property(tries = 100, seed = "1")
  void convertsToTheBytesOfTheEncoder(
      @ForAll long seed, @ForAll boolean isWide, @ForAll boolean isWeighted) {
    Random random = new Random(seed);
    int[][] rows = new int[random.nextInt(40)][];
    Arrays.setAll(
        rows,
        _ ->
            random
                .ints(random.nextInt(1 << random.nextInt(10)), 1, isWide ? 1 << 24 : 1 << 16)
                .sorted()
                .toArray());
    int[] offsets = new int[rows.length + 1];
    Arrays.setAll(offsets, row -> row == 0 ? 0 : offsets[row - 1] + rows[row - 1].length);
    int[] indexes = Arrays.stream(rows).flatMapToInt(Arrays::stream).toArray();

    try (NativeBuffer unpacked =
            copyBytes(MemorySegment.ofBuffer(writeUnpackedRows(rows, isWide)));
        NativeBuffer offsetBuffer = copyBytes(MemorySegment.ofArray(offsets));
        NativeBuffer indexBuffer = copyBytes(MemorySegment.ofArray(indexes));
        NativeBuffer weights =
            copyBytes(MemorySegment.ofArray(Arrays.stream(indexes).asDoubleStream().toArray()))) {
      var plainRows =
          new SlicedRowsEncoder.Rows(
              rows.length,
              offsetBuffer.getAddress(),
              indexBuffer.getAddress(),
              isWeighted ? weights.getAddress() : 0);

      assertThat(UnpackedSlices.isUnpacked(unpacked.getAddress())).isTrue();
      assertThat(
              collectBytes(
                  allocator ->
                      UnpackedSlices.packRows(
                          new BufferManager(), unpacked.getAddress(), isWeighted, allocator)))
          .isEqualTo(
              collectBytes(
                  allocator ->
                      SlicedRowsEncoder.encodeRows(new BufferManager(), plainRows, allocator)));
    }
  }

  /** Writes the format of release 83b555b. An entry's weight is its index. */
  private static ByteBuffer writeUnpackedRows(int[][] rows, boolean isWide) {
    List<Integer> order =
        IntStream.range(0, rows.length)
            .filter(row -> rows[row].length > 0)
            .boxed()
            .sorted(Comparator.comparingInt(row -> -Math.min(129, rows[row].length)))
            .toList();
    int longCount = (int) order.stream().filter(row -> rows[row].length > 128).count();
    List<Integer> sliceLengths = new ArrayList<>();
    List<Integer> laneRows = new ArrayList<>(order);
    List<Integer> entries = new ArrayList<>();
    for (int rank = 0; rank < order.size(); rank += rank < longCount ? 1 : 8) {
      int length = Math.ceilDiv(rows[order.get(rank)].length, rank < longCount ? 8 : 1);
      sliceLengths.add(length);
      while (rank >= longCount && laneRows.size() < rank + 8) {
        laneRows.add(-1);
      }
      for (int position = 0; position < 8 * length; position++) {
        int row = laneRows.get(rank < longCount ? rank : rank + position % 8);
        int entry = rank < longCount ? position : position / 8;
        entries.add(row >= 0 && entry < rows[row].length ? rows[row][entry] : 0);
      }
    }
    ByteBuffer bytes =
        ByteBuffer.allocate(1024 + 12 * entries.size()).order(ByteOrder.LITTLE_ENDIAN);
    for (List<Integer> array :
        List.of(
            List.of(rows.length, sliceLengths.size(), longCount, isWide ? 4 : 2, entries.size()),
            sliceLengths,
            laneRows)) {
      array.forEach(bytes::putInt);
      bytes.position((int) Sections.alignSize(bytes.position()));
    }
    entries.forEach(isWide ? bytes::putInt : entry -> bytes.putChar((char) entry.intValue()));
    entries.forEach(entry -> bytes.putDouble(entry));
    return bytes.flip();
  }

  private static byte[] collectBytes(Consumer<LongUnaryOperator> encoder) {
    List<NativeBuffer> buffers = new ArrayList<>();
    encoder.accept(
        size -> {
          buffers.add(NativeBuffer.allocate(size));
          return buffers.getFirst().getSegment().fill((byte) 0).address();
        });
    try (NativeBuffer buffer = buffers.getFirst()) {
      return buffer.getSegment().toArray(ValueLayout.JAVA_BYTE);
    }
  }

  private static NativeBuffer copyBytes(MemorySegment source) {
    NativeBuffer buffer = NativeBuffer.allocate(source.byteSize());
    buffer.getSegment().copyFrom(source);
    return buffer;
  }
}
