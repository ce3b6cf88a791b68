package org.lorvik.engine.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ChangeCodecTest {
  @Property(tries = 300, seed = "1")
  void decodingRestoresTheColumn(@ForAll long seed) {
    Random random = new Random(seed);
    int count = 1 + random.nextInt(1 << random.nextInt(20));
    long background = count < 1000 && random.nextInt(4) == 0 ? Long.MIN_VALUE : 0;
    try (var column = NativeBuffer.allocateLongs(count, background);
        var list = NativeBuffer.allocate(ChangeCodec.getMaxEncodedSize(count));
        var scratch = new ScratchBuffer()) {
      for (int change = random.nextInt(1 << random.nextInt(8)); change >= 0; change--) {
        long difference = random.nextLong() >> random.nextInt(Long.SIZE) | 1;
        NativeMemory.setLong(column.getAddress(), random.nextInt(count), difference);
      }
      ChangeCodec changes = new ChangeCodec(list.getAddress());
      changes.appendColumn(column.getAddress(), count);
      assertThat(changes.finishList()).isLessThanOrEqualTo(list.getSize());
      long decoded = ChangeCodec.decodeColumn(list.getAddress(), count, scratch);
      assertThat(NativeMemory.getSegment(decoded, column.getSize()).mismatch(column.getSegment()))
          .isNegative();
    }
  }
}
