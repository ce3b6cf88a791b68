package org.lorvik.engine.channel.gather;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.lorvik.engine.exchange.Chunk;
import org.lorvik.engine.exchange.ExchangeContext;
import org.lorvik.engine.exchange.TransferSender;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.job.ParallelExecutor;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.program.ChannelSpec;
import org.lorvik.engine.proto.GraphRequirements;
import org.lorvik.engine.proto.LayoutKey;
import org.lorvik.engine.proto.ShardAssignment;

/** Sends the slots of one partition through an {@link ExportPredictor} to an inbox. */
class ResidualTest {
  private static final int SHIFT = 14;
  private static final int SLOT_COUNT = 70_000;
  // The first export has values, three fill the history, and the next one fits the predictor.
  private static final int FIRST_PREDICTED_SUPERSTEP = 5;
  private static final ShardAssignment SHARD =
      ShardAssignment.newBuilder().setPartitionCount(1).build();

  private final BufferManager manager = new BufferManager();
  private final ParallelExecutor executor = ParallelExecutor.create(2);
  private final ExportPredictor predictor = new ExportPredictor(manager, new int[] {0, SLOT_COUNT});
  private final long[] ghosts =
      LongStream.range(0, SLOT_COUNT).filter(slot -> slot % 3 > 0).toArray();
  private final List<Chunk> subscription = new ArrayList<>();
  private final ExchangeContext context;
  private final SlotCodec codec;
  private final DenseInbox inbox;
  private long[] previousValues = new long[SLOT_COUNT];

  ResidualTest() throws IOException {
    LayoutKey key = LayoutKey.getDefaultInstance();
    StoredGraph graph = SlotSpaces.createGraph(key, List.of(SLOT_COUNT));
    GatherChannel channel =
        new GatherChannel(
            0, new ChannelSpec("values", null, key, null, true, false, -1, SHIFT), graph);
    context =
        new ExchangeContext(
            graph, GraphRequirements.getDefaultInstance(), List.of(channel), manager, executor);
    codec = channel.createSlotCodec(context);
    inbox = new DenseInbox(context, channel, 1, ghosts.length);
    inbox.addPartition(0, ghosts);
    inbox.buildIndex(executor);
  }

  @AfterEach
  void closeResources() {
    subscription.forEach(Chunk::closePayload);
    inbox.close();
    predictor.close();
    context.close();
    executor.close();
    manager.freeUnusedBuffers();
    assertThat(manager.getUsedBytes()).isZero();
  }

  @Test
  void convergingValuesNeedFewerBytes() {
    subscribeInbox();
    List<List<Chunk>> encodings = sendSupersteps(FIRST_PREDICTED_SUPERSTEP);

    assertThat(encodings.getLast()).allMatch(chunk -> chunk.type() == Chunk.Type.RESIDUALS);
    assertThat(sumBytes(encodings.getLast())).isLessThan(sumBytes(encodings.get(1)) / 2);
    closeChunks(encodings);
  }

  /** After an epoch change, a superstep's input mixes retained residuals with replayed chunks. */
  @RepeatedTest(5)
  void anyMixOfEncodingsRestoresTheValues(RepetitionInfo repetition) {
    Random random = new Random(repetition.getCurrentRepetition());
    subscribeInbox();
    for (int superstep = 0; superstep < 12; superstep++) {
      long[] values = computeValues(superstep);
      // Outliers exceed the range of the rounding, and overflow the differences.
      random.ints(20, 0, SLOT_COUNT).forEach(slot -> values[slot] = random.nextLong() << SHIFT);
      List<List<Chunk>> encodings = encodeValues(superstep, values);
      List<Chunk> chunks = new ArrayList<>();
      for (int index = 0; index < encodings.getFirst().size(); index++) {
        chunks.add(encodings.get(random.nextInt(encodings.size())).get(index));
      }
      inbox.receiveChunks(chunks);
      closeChunks(encodings);

      assertThat(readGhosts())
          .isEqualTo(Arrays.stream(ghosts).map(slot -> values[(int) slot]).toArray());
    }
  }

  @Test
  void newSubscriberGetsResidualsOnceItHasTheHistory() {
    subscribeInbox();
    closeChunks(sendSupersteps(FIRST_PREDICTED_SUPERSTEP));
    Subscriber subscriber = new Subscriber(SHARD.toBuilder().setId(1).build(), subscription);

    for (int age = 0; age <= LinearPredictor.ORDER + 1; age++) {
      int superstep = FIRST_PREDICTED_SUPERSTEP + 1 + age;
      ExportPredictor.Pass pass =
          Objects.requireNonNull(predictor.startPass(superstep, List.of(subscriber)));
      assertThat(pass.sendsResiduals(subscriber)).isEqualTo(age > LinearPredictor.ORDER);
      try (NativeBuffer column =
              createColumn(computeValues(superstep), computeValues(superstep - 1));
          var _ = manager.openWorkingSet()) {
        pass.convertColumn(0, column.getAddress());
      }
      pass.finishPass();
    }
  }

  @Test
  void inboxRejectsResidualsWithoutAHistory() {
    subscribeInbox();
    List<List<Chunk>> encodings = sendSupersteps(FIRST_PREDICTED_SUPERSTEP);
    inbox.clearHistory();
    inbox.receiveChunks(encodings.getFirst());

    assertThatThrownBy(() -> inbox.receiveChunks(encodings.getLast()))
        .hasMessageContaining("received residuals before 3 consecutive differences");
    closeChunks(encodings);
  }

  @RepeatedTest(20)
  void alteredResidualsCauseNoAccessOutsideABuffer(RepetitionInfo repetition) {
    Random random = new Random(repetition.getCurrentRepetition());
    subscribeInbox();
    List<List<Chunk>> encodings = sendSupersteps(FIRST_PREDICTED_SUPERSTEP);
    List<Chunk> chunks = new ArrayList<>(encodings.getLast());
    NativeBuffer payload = chunks.getFirst().payload();
    payload.pin();
    payload.unsealContent();
    NativeMemory.setByte(
        payload.getAddress(), Chunk.HEADER_BYTES + random.nextInt(16), (byte) random.nextInt());
    if (random.nextBoolean()) {
      payload.truncateSize(Chunk.HEADER_BYTES + random.nextInt(32));
    }
    chunks.set(0, Chunk.takePayload(payload));

    assertThat(String.valueOf(catchThrowable(() -> inbox.receiveChunks(chunks))))
        .doesNotContain("AssertionError");
    closeChunks(encodings);
  }

  /** Each slot has its own mix of two decaying terms. */
  private static long[] computeValues(int superstep) {
    Random random = new Random(1);
    long[] values = new long[SLOT_COUNT];
    Arrays.setAll(
        values,
        _ ->
            (long)
                    (1e11
                        * (random.nextDouble() * Math.pow(0.85, superstep)
                            - random.nextDouble() * Math.pow(0.5, superstep)))
                << SHIFT);
    return values;
  }

  private static long sumBytes(List<Chunk> chunks) {
    return chunks.stream().mapToLong(Chunk::dataBytes).sum();
  }

  private static void closeChunks(List<List<Chunk>> encodings) {
    encodings.forEach(chunks -> chunks.forEach(Chunk::closePayload));
  }

  private static NativeBuffer createColumn(long[] values, long[] subtrahends) {
    long[] differences = new long[SLOT_COUNT];
    Arrays.setAll(differences, slot -> (values[slot] - subtrahends[slot]) >> SHIFT);
    NativeBuffer column = NativeBuffer.allocateLongs(SLOT_COUNT, 0);
    column.getSegment().copyFrom(MemorySegment.ofArray(differences));
    return column;
  }

  private void subscribeInbox() {
    inbox.setAcceptsResiduals(true);
    inbox
        .planSubscription(SHARD)
        .forEach(chunk -> subscription.add(Chunk.takePayload(chunk.buildPayload())));
  }

  /**
   * Delivers the supersteps before {@code lastSuperstep}, and returns the encodings of that one.
   */
  private List<List<Chunk>> sendSupersteps(int lastSuperstep) {
    for (int superstep = 0; superstep < lastSuperstep; superstep++) {
      List<List<Chunk>> encodings = encodeValues(superstep, computeValues(superstep));
      inbox.receiveChunks(encodings.getLast());
      closeChunks(encodings);
    }
    return encodeValues(lastSuperstep, computeValues(lastSuperstep));
  }

  /** Returns the chunks of the values, and as far as possible of the differences and residuals. */
  private List<List<Chunk>> encodeValues(int superstep, long[] values) {
    List<List<Chunk>> encodings = new ArrayList<>();
    Subscriber subscriber = new Subscriber(SHARD, subscription);
    try (NativeBuffer wholeValues = createColumn(values, new long[SLOT_COUNT]);
        NativeBuffer column = createColumn(values, previousValues);
        var _ = manager.openWorkingSet()) {
      encodings.add(
          encodeColumn(wholeValues, Chunk.Type.VALUES, codec.createEncoder(Chunk.Type.VALUES)));
      if (superstep > 0) {
        PayloadEncoder encoder = codec.createEncoder(Chunk.Type.DIFFERENCES);
        encodings.add(encodeColumn(column, Chunk.Type.DIFFERENCES, encoder));
        ExportPredictor.Pass pass =
            Objects.requireNonNull(predictor.startPass(superstep, List.of(subscriber)));
        pass.convertColumn(0, column.getAddress());
        assertThat(pass.sendsResiduals(subscriber))
            .isEqualTo(superstep >= FIRST_PREDICTED_SUPERSTEP);
        if (pass.sendsResiduals(subscriber)) {
          encodings.add(encodeColumn(column, Chunk.Type.RESIDUALS, pass.createEncoder(encoder)));
        }
        pass.finishPass();
      }
    }
    previousValues = values;
    return encodings;
  }

  private List<Chunk> encodeColumn(NativeBuffer column, Chunk.Type type, PayloadEncoder encoder) {
    List<Chunk> chunks = new ArrayList<>();
    TransferSender transfers =
        new TransferSender(
            context, SHARD, (_, _, _, payload) -> chunks.add(Chunk.takePayload(payload)));
    try (RangeSender sender =
        new RangeSender(
            context,
            List.of(new Subscriber(SHARD, subscription)),
            codec,
            _ -> type,
            transfers,
            0,
            SLOT_COUNT,
            _ -> encoder)) {
      sender.appendPartition(type, 0, SLOT_COUNT, column.getAddress());
    }
    return chunks;
  }

  private long[] readGhosts() {
    try (NativeBuffer values = NativeBuffer.allocateLongs(ghosts.length, 0);
        var _ = manager.openWorkingSet()) {
      inbox.getGhosts(0).copyValues(values.getAddress());
      return values.getSegment().toArray(ValueLayout.JAVA_LONG);
    }
  }
}
