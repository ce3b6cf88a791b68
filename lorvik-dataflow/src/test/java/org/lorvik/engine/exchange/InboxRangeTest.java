package org.lorvik.engine.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.lorvik.engine.memory.BufferPool;
import org.lorvik.engine.memory.NativeBuffer;

class InboxRangeTest {
  @Property(tries = 100, seed = "1")
  void decodesEncodedRanges(@ForAll long seed) {
    Random random = new Random(seed);
    List<InboxRange> ranges =
        Stream.generate(
                () ->
                    new InboxRange(
                        random.nextInt(), random.nextInt(), random.nextInt(), random.nextInt()))
            .limit(1 + random.nextInt(50))
            .toList();
    BufferPool pool = new BufferPool();
    try (NativeBuffer payload = InboxRange.encodeRanges(ranges, pool)) {
      assertThat(InboxRange.decodeRanges(payload)).isEqualTo(ranges);
      assertThat(InboxRange.findFilledRange(0, payload)).isNull();
    }
    pool.freeUnusedBuffers();
  }

  @Property(tries = 300, seed = "2")
  void leavesExactlyTheSlotsOutsideTheRanges(@ForAll long seed) {
    Random random = new Random(seed);
    List<Part> subscription = new ArrayList<>();
    List<InboxRange> ranges = new ArrayList<>();
    List<Integer> expectedOffsets = new ArrayList<>();
    int offset = random.nextInt(5);
    for (int partCount = random.nextInt(5); partCount > 0; partCount--) {
      int start = offset;
      for (int pieceCount = 1 + random.nextInt(4); pieceCount > 0; pieceCount--) {
        int count = 1 + random.nextInt(3);
        if (random.nextBoolean()) {
          ranges.add(new InboxRange(0, 0, offset, count));
        } else {
          IntStream.range(offset, offset + count).forEach(expectedOffsets::add);
        }
        offset += count;
      }
      subscription.add(
          new Part(Part.Type.SLOTS, 0, start, offset - start, (long) start * Integer.BYTES));
    }

    List<Part> remainder = InboxRange.subtractRanges(subscription, ranges);

    assertThat(remainder)
        .allMatch(part -> part.count() > 0 && part.data() == (long) part.offset() * Integer.BYTES)
        .flatMap(
            part -> IntStream.range(part.offset(), part.offset() + part.count()).boxed().toList())
        .isEqualTo(expectedOffsets);
  }
}
