package org.lorvik.engine.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.lifecycle.AfterTry;
import org.lorvik.engine.compute.message.MessageList;
import org.lorvik.engine.compute.message.MessageRun;
import org.lorvik.engine.memory.BufferPool;
import org.lorvik.engine.memory.ColumnCodec;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;

/** With the bounds checker, a list in memory has the checksums of a spilled one. */
class SpilledMessagesTest {
  enum Operation {
    APPEND,
    GROW,
    REPLACE,
    TRUNCATE,
    SORT,
    COMBINE
  }

  private final BufferPool pool = new BufferPool();
  private final MessageList messages = new MessageList(pool);
  private final MessageSorter sorter = new MessageSorter(pool);

  @AfterTry
  void freeMemory() {
    messages.clearMessages();
    // Frees the temporary list of a sort that threw.
    sorter.sortMessages(messages, null);
    pool.freeUnusedBuffers();
  }

  @Property(tries = 500, seed = "1")
  void detectsDamageThatPrecedesChange(
      @ForAll long seed,
      @ForAll @IntRange(min = 1, max = 300) int count,
      @ForAll Operation operation) {
    Random random = new Random(seed);
    MessageRun run = addMessages(random, count);
    messages.verifyMessages();
    int index = random.nextInt(count);
    flipBit(random.nextBoolean() ? run.keys() : run.values(), index, random);

    assertThatIllegalStateException()
        .isThrownBy(
            () -> {
              switch (operation) {
                case APPEND -> messages.addMessage(1, 2);
                case GROW -> messages.reserveCapacity(1024);
                case REPLACE -> messages.setMessageConcurrently(index, 1, 2);
                case TRUNCATE -> messages.setCount(index);
                case SORT -> sorter.sortMessages(messages, null);
                case COMBINE -> sorter.sortMessages(messages, Math::min);
              }
              messages.verifyMessages();
            })
        .withMessageContaining("wrong checksum");
  }

  @Property(tries = 300, seed = "1")
  void comparesEncodingWithValues(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 300) int count) {
    Random random = new Random(seed);
    long values = addMessages(random, count).values();
    try (NativeBuffer column = pool.acquireBuffer(ColumnCodec.getMaxEncodedSize(count))) {
      ColumnCodec.encodeColumn(values, count, 0, column.getAddress());
      assertThat(ColumnCodec.matchesColumn(column.getAddress(), count, values)).isTrue();
      flipBit(values, random.nextInt(count), random);
      assertThat(ColumnCodec.matchesColumn(column.getAddress(), count, values)).isFalse();
    }
  }

  private MessageRun addMessages(Random random, int count) {
    int shift = random.nextInt(Long.SIZE);
    for (int index = 0; index < count; index++) {
      messages.addMessage(random.nextInt(count), random.nextLong() >>> shift);
    }
    return messages.getRun(0, count);
  }

  private static void flipBit(long column, int index, Random random) {
    NativeMemory.setLong(
        column, index, NativeMemory.getLong(column, index) ^ 1L << random.nextInt(Long.SIZE));
  }
}
