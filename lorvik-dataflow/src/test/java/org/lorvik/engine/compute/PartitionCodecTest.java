package org.lorvik.engine.compute;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.lorvik.api.ChannelOptions;
import org.lorvik.api.Direction;
import org.lorvik.api.LongArray;
import org.lorvik.api.LongProperty;
import org.lorvik.engine.channel.registry.ChannelKinds;
import org.lorvik.engine.checkpoint.CheckpointReader;
import org.lorvik.engine.checkpoint.ShardSnapshot;
import org.lorvik.engine.compute.message.KeySpace;
import org.lorvik.engine.compute.message.MessageList;
import org.lorvik.engine.exchange.ShardChannel;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.job.ParallelExecutor;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.memory.PropertyCodec;
import org.lorvik.engine.program.ProgramSchema;
import org.lorvik.engine.proto.CheckpointManifest;
import org.lorvik.engine.proto.TakeCheckpoint;
import org.lorvik.engine.shard.PathGraphs;
import org.lorvik.storage.InMemoryStorage;

class PartitionCodecTest {
  private static final int VERTEX_COUNT = PathGraphs.VERTEX_COUNT;

  private final BufferManager bufferManager = new BufferManager();
  private final ProgramSchema schema = new ProgramSchema();
  private final StoredGraph graph;

  PartitionCodecTest() throws IOException {
    InMemoryStorage storage = new InMemoryStorage();
    schema.addLongProperty("first");
    schema.addLongProperty("second");
    graph = StoredGraph.open(storage, PathGraphs.importGraph(storage, 1));
  }

  @Property(tries = 300, seed = "1")
  void restoresChangesOnTopOfBase(
      @ForAll long seed, @ForAll @IntRange(max = 12) int laterSuperstepCount) throws IOException {
    Random random = new Random(seed);
    try (PartitionTopology topology = new PartitionTopology(graph, 0, List.of());
        Partition saved = new Partition(topology, schema, List.of(), bufferManager);
        Partition restored = new Partition(topology, schema, List.of(), bufferManager)) {
      computeVertices(saved, 0, IntStream.range(0, VERTEX_COUNT), random);
      computeVertices(saved, 1, random.ints(50, 0, VERTEX_COUNT), random);
      try (PackedState base = saved.encodeState()) {
        for (int index = 0; index < laterSuperstepCount; index++) {
          computeVertices(saved, 2 + index, random.ints(1, 0, VERTEX_COUNT), random);
        }
        try (PackedState state = saved.createCodec().encodeState(1)) {
          // The partition has 13 blocks.
          assertThat(state.isDifferential() || laterSuperstepCount > 6).isTrue();
          if (state.isDifferential()) {
            assertThat(state.getSize()).isLessThan(base.getSize() * 6 / 10);
            restored.createCodec().decodeProperties(base.getParts(), PartitionCodec.VERSION);
          }
          restored.decodeState(state.getParts());
        }
      }

      assertThat(readLongs(restored.getColumnAddress(0), 2 * VERTEX_COUNT))
          .isEqualTo(readLongs(saved.getColumnAddress(0), 2 * VERTEX_COUNT));
      assertThat(readLongs(restored.getActiveBitsAddress(), saved.getWordCount()))
          .isEqualTo(readLongs(saved.getActiveBitsAddress(), saved.getWordCount()));
    }
    bufferManager.freeUnusedBuffers();
  }

  @Property(tries = 200, seed = "4")
  void restoresChainOfIncrementalStates(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 8) int chainLength) throws IOException {
    Random random = new Random(seed);
    List<NativeBuffer> states = new ArrayList<>();
    try (PartitionTopology topology = new PartitionTopology(graph, 0, List.of());
        Partition saved = new Partition(topology, schema, List.of(), bufferManager);
        Partition restored = new Partition(topology, schema, List.of(), bufferManager)) {
      for (int superstep = 0; superstep < chainLength; superstep++) {
        computeVertices(
            saved, superstep, random.ints(random.nextInt(3) * 40L, 0, VERTEX_COUNT), random);
        if (random.nextInt(4) == 0) {
          NativeMemory.fillLongs(saved.getColumnAddress(0), VERTEX_COUNT, 0);
        }
        // A failed snapshot is repeated.
        if (random.nextInt(4) == 0) {
          saved.getIncrementalCodec().encodeState(superstep, superstep - 1).close();
        }
        states.add(saved.getIncrementalCodec().encodeState(superstep, superstep - 1));
      }
      restored.getIncrementalCodec().decodeStates(states);

      assertThat(readLongs(restored.getColumnAddress(0), 2 * VERTEX_COUNT))
          .isEqualTo(readLongs(saved.getColumnAddress(0), 2 * VERTEX_COUNT));
    }
    states.forEach(NativeBuffer::close);
    bufferManager.freeUnusedBuffers();
  }

  @Property(tries = 1000, seed = "5")
  void alteredStateCausesNoAccessOutsideABuffer(
      @ForAll long seed, @ForAll @IntRange(max = 2) int format) throws IOException {
    Random random = new Random(seed);
    ProgramSchema fullSchema = new ProgramSchema();
    var _ =
        fullSchema.addLabelChannel("votes", Direction.BOTH, fullSchema.addLongProperty("label"));
    var _ = fullSchema.addLongChannel("values", ChannelOptions.toVertices());
    var _ = fullSchema.addBytesProperty("bytes");
    List<ShardChannel> channels = ChannelKinds.bindChannels(fullSchema, graph);
    try (var _ = bufferManager.openWorkingSet();
        PartitionTopology topology = new PartitionTopology(graph, 0, List.of());
        Partition saved = new Partition(topology, fullSchema, channels, bufferManager);
        Partition restored = new Partition(topology, fullSchema, channels, bufferManager)) {
      computeVertices(saved, 1, IntStream.of(1, 2), random);
      saved.getBytesColumn(0).setValue(3, ByteBuffer.allocate(20));
      saved.getOutbox(1).addMessage(KeySpace.INDEX, 5, 7);
      try (NativeBuffer state =
          format == 2
              ? saved.getIncrementalCodec().encodeState(1, PartitionCodec.NO_BASE)
              : saved
                  .createCodec()
                  .encodeState(format == 0 ? PartitionCodec.NO_BASE : 0)
                  .getParts()
                  .getFirst()) {
        state.pin();
        state.unsealContent();
        NativeMemory.setByte(
            state.getAddress(), random.nextLong(state.getSize()), (byte) random.nextInt());

        Throwable failure =
            catchThrowable(
                format == 2
                    ? () -> restored.getIncrementalCodec().decodeStates(List.of(state))
                    : () -> restored.decodeState(List.of(state)));

        assertThat(String.valueOf(failure)).doesNotContain("AssertionError");
      }
    }
    bufferManager.freeUnusedBuffers();
  }

  @Example
  void stateOfEarlierReleaseLeavesAddedChannelEmpty() throws IOException {
    var _ = schema.addLongChannel("values", ChannelOptions.toVertices());
    List<ShardChannel> earlierChannels = ChannelKinds.bindChannels(schema, graph);
    var _ = schema.addPartitionChannel("added");
    List<ShardChannel> channels = ChannelKinds.bindChannels(schema, graph);
    try (var _ = bufferManager.openWorkingSet();
        PartitionTopology topology = new PartitionTopology(graph, 0, List.of());
        Partition saved = new Partition(topology, schema, earlierChannels, bufferManager);
        Partition restored = new Partition(topology, schema, channels, bufferManager)) {
      saved.getOutbox(0).addMessage(KeySpace.ID, 5, 7);

      try (PackedState state = saved.encodeState()) {
        restored.decodeState(state.getParts());
      }

      assertThat(restored.getOutbox(0).getMessages(KeySpace.ID).getCount()).isOne();
      assertThat(restored.getOutbox(1).isEmpty()).isTrue();
    }
    bufferManager.freeUnusedBuffers();
  }

  @Example
  void restoresMessageListThatExceedsTheMemory() throws IOException {
    int count = 200_003;
    var _ = schema.addLongChannel("values", ChannelOptions.toVertices());
    List<ShardChannel> channels = ChannelKinds.bindChannels(schema, graph);
    try (PartitionTopology topology = new PartitionTopology(graph, 0, List.of());
        Partition saved = new Partition(topology, schema, channels, bufferManager)) {
      Random random = new Random(1);
      try (var _ = bufferManager.openWorkingSet()) {
        for (int index = 0; index < count; index++) {
          saved.getOutbox(0).addMessage(KeySpace.ID, index % 7L * index, random.nextLong());
        }
      }
      List<NativeBuffer> parts = new ArrayList<>();
      try (PackedState state = saved.encodeState()) {
        for (NativeBuffer part : state.getParts()) {
          for (long offset = 0; offset < part.getSize(); offset += 50_001) {
            NativeBuffer copy =
                bufferManager.allocateBuffer(Math.min(50_001, part.getSize() - offset));
            part.readBytes(offset, copy.getSegment());
            copy.unpin();
            parts.add(copy);
          }
        }
      }
      bufferManager.setLimitBytes(1 << 20);

      try (Partition restored = new Partition(topology, schema, channels, bufferManager)) {
        restored.decodeState(parts);

        random.setSeed(1);
        int index = 0;
        for (MessageList list : restored.getOutbox(0).getMessages(KeySpace.ID).getLists()) {
          try (var _ = bufferManager.openWorkingSet()) {
            list.pinMessages();
            for (int position = 0; position < list.getCount(); position++, index++) {
              assertThat(list.getKey(position)).isEqualTo(index % 7L * index);
              assertThat(list.getValue(position)).isEqualTo(random.nextLong());
            }
          }
        }
        assertThat(index).isEqualTo(count);
      } finally {
        parts.forEach(NativeBuffer::close);
      }
    }
    bufferManager.freeUnusedBuffers();
  }

  @Example
  void restoresArrayThatFillsMostOfTheMemory() throws IOException {
    int length = 100_000;
    var _ = schema.addPartitionArray("array", LongArray.class);
    bufferManager.setLimitBytes(10L * length);
    try (PartitionTopology topology = new PartitionTopology(graph, 0, List.of());
        Partition saved = new Partition(topology, schema, List.of(), bufferManager);
        Partition restored = new Partition(topology, schema, List.of(), bufferManager)) {
      try (var _ = bufferManager.openWorkingSet()) {
        NativeArray array = saved.getArrays().getFirst();
        array.openArray();
        array.setLength(length);
        IntStream.range(0, length).forEach(index -> ((LongArray) array).setLong(index, ~index));
        array.sealArray();
      }

      try (PackedState state = saved.encodeState()) {
        restored.decodeState(state.getParts());
      }

      try (var _ = bufferManager.openWorkingSet()) {
        NativeArray array = restored.getArrays().getFirst();
        array.openArray();
        assertThat(readLongs(array.address, array.getLength()))
            .isEqualTo(IntStream.range(0, length).mapToLong(index -> ~index).toArray());
      }
    }
    bufferManager.freeUnusedBuffers();
  }

  @Example
  void checkpointWithoutCopyNeedsNoSpillFile() throws IOException {
    int length = 1 << 19;
    var _ = schema.addPartitionArray("array", LongArray.class);
    bufferManager.setEvictsEagerly(false);
    bufferManager.setLimitBytes(10L * length);
    InMemoryStorage storage = new InMemoryStorage();
    TakeCheckpoint request = TakeCheckpoint.newBuilder().setDirectory("mem:/checkpoint").build();
    try (PartitionTopology topology = new PartitionTopology(graph, 0, List.of());
        Partition saved = new Partition(topology, schema, List.of(), bufferManager);
        Partition restored = new Partition(topology, schema, List.of(), bufferManager)) {
      try (var _ = bufferManager.openWorkingSet()) {
        NativeArray array = saved.getArrays().getFirst();
        array.openArray();
        array.setLength(length);
        IntStream.range(0, length).forEach(index -> ((LongArray) array).setLong(index, ~index));
        array.sealArray();
      }

      CheckpointManifest.Builder manifest =
          CheckpointManifest.newBuilder().setDirectory(request.getDirectory());
      try (ShardSnapshot snapshot =
          new ShardSnapshot(
              new Partition[] {saved},
              PartitionCodec.NO_BASE,
              /* hasCopy= */ false,
              ParallelExecutor.create(1))) {
        manifest.addAllBlocks(ShardSnapshot.writeFile(List.of(snapshot), storage, request));
      }

      assertThat(bufferManager.getStatistics().writtenBytes()).isZero();
      new CheckpointReader(storage, manifest.build()).restorePartition(restored);
      try (var _ = bufferManager.openWorkingSet()) {
        NativeArray array = restored.getArrays().getFirst();
        array.openArray();
        assertThat(readLongs(array.address, array.getLength()))
            .isEqualTo(IntStream.range(0, length).mapToLong(index -> ~index).toArray());
      }
    }
    bufferManager.freeUnusedBuffers();
  }

  @Example
  void arrayIsWrittenToDiskAgainOnlyAfterChange() {
    try (NativeArray array = NativeArray.createArray(LongArray.class, bufferManager)) {
      LongArray longs = (LongArray) array;
      List<Runnable> accesses =
          List.of(
              () -> longs.setLength(1000),
              () -> assertThat(longs.getLong(3)).isZero(),
              () -> longs.setLong(3, 7),
              () -> assertThat(longs.getLong(3)).isEqualTo(7));
      List<Boolean> wasWritten = new ArrayList<>();
      for (Runnable access : accesses) {
        long writtenBytes = bufferManager.getStatistics().writtenBytes();
        try (var _ = bufferManager.openWorkingSet()) {
          array.openArray();
          access.run();
          array.sealArray();
        }
        wasWritten.add(bufferManager.getStatistics().writtenBytes() > writtenBytes);
      }

      assertThat(wasWritten).containsExactly(true, false, true, false);
    }
  }

  @Example
  void incrementalStateKeepsLabelsThatAnOutboxShares() throws IOException {
    schema.addLabelChannel("votes", Direction.BOTH, new LongProperty(1));
    List<ShardChannel> channels = ChannelKinds.bindChannels(schema, graph);
    try (PartitionTopology topology = new PartitionTopology(graph, 0, List.of());
        Partition saved = new Partition(topology, schema, channels, bufferManager);
        Partition restored = new Partition(topology, schema, channels, bufferManager)) {
      computeVertices(saved, 0, IntStream.range(0, VERTEX_COUNT), new Random(1));
      saved.getOutbox(0).finishSuperstep(0, 0);
      try (NativeBuffer state =
          saved.getIncrementalCodec().encodeState(0, PartitionCodec.NO_BASE)) {
        restored.getIncrementalCodec().decodeStates(List.of(state));
      }

      assertThat(readLongs(restored.getColumnAddress(0), 2 * VERTEX_COUNT))
          .isEqualTo(readLongs(saved.getColumnAddress(0), 2 * VERTEX_COUNT));
      assertThat(restored.getOutbox(0).getFrontierSize()).isEqualTo(VERTEX_COUNT);
    }
    bufferManager.freeUnusedBuffers();
  }

  @Example
  void incrementalStateHoldsOnlyChanges() throws IOException {
    try (PartitionTopology topology = new PartitionTopology(graph, 0, List.of());
        Partition partition = new Partition(topology, schema, List.of(), bufferManager)) {
      computeVertices(partition, 0, IntStream.range(0, VERTEX_COUNT), new Random(1));
      try (NativeBuffer whole =
          partition.getIncrementalCodec().encodeState(0, PartitionCodec.NO_BASE)) {
        computeVertices(partition, 1, IntStream.of(7), new Random(2));
        try (NativeBuffer changes = partition.getIncrementalCodec().encodeState(1, 0)) {
          assertThat(changes.getSize()).isLessThan(whole.getSize() / 10);
        }
      }
    }
    bufferManager.freeUnusedBuffers();
  }

  @Example
  void writesWholeStateIfBasePrecedesRestore() throws IOException {
    try (PartitionTopology topology = new PartitionTopology(graph, 0, List.of());
        Partition partition = new Partition(topology, schema, List.of(), bufferManager)) {
      assertThat(isDifferential(partition, 5)).isFalse();

      computeVertices(partition, 6, IntStream.of(1), new Random(1));

      assertThat(isDifferential(partition, 4)).isFalse();
      assertThat(isDifferential(partition, 5)).isTrue();
    }
    bufferManager.freeUnusedBuffers();
  }

  @Property(tries = 100, seed = "2")
  void storesDepthsBesideMarkerInOneByte(
      @ForAll long seed, @ForAll @IntRange(min = 5, max = 100) int markerPercent) {
    Random random = new Random(seed);
    int count = random.nextInt(1000, 3000);
    long marker = random.nextBoolean() ? Long.MAX_VALUE : Long.MIN_VALUE + 1000;
    try (NativeBuffer values = NativeBuffer.allocateLongs(count, marker);
        NativeBuffer decoded = NativeBuffer.allocateLongs(count, 0);
        NativeBuffer encoded = NativeBuffer.allocate(PropertyCodec.getMaxEncodedSize(count))) {
      IntStream.range(0, count)
          .filter(_ -> random.nextInt(100) >= markerPercent)
          .forEach(index -> NativeMemory.setLong(values.getAddress(), index, random.nextInt(200)));

      long size = PropertyCodec.encodeColumn(values.getAddress(), count, encoded.getAddress());

      assertThat(PropertyCodec.decodeColumn(encoded.getAddress(), count, decoded.getAddress()))
          .isEqualTo(size)
          .isLessThan(count * 14L / 10);
      assertThat(decoded.getSegment().mismatch(values.getSegment())).isEqualTo(-1);
    }
  }

  @Property(tries = 200, seed = "3")
  void storesOutboxThatEqualsPropertyAsBitmap(@ForAll long seed, @ForAll boolean hasOtherValue) {
    Random random = new Random(seed);
    int count = random.nextInt(100, 1000);
    long absentBits = random.nextLong();
    try (NativeBuffer unrelated = NativeBuffer.allocateLongs(count, 1);
        NativeBuffer property = NativeBuffer.allocateLongs(count, 0);
        NativeBuffer values = NativeBuffer.allocateLongs(count, absentBits);
        NativeBuffer decoded = NativeBuffer.allocateLongs(count, 0);
        NativeBuffer scratch = NativeBuffer.allocateLongs(count, 0);
        NativeBuffer encoded = NativeBuffer.allocate(OutboxValuesCodec.getMaxEncodedSize(count))) {
      for (int vertex = 0; vertex < count; vertex++) {
        long value = random.nextLong();
        NativeMemory.setLong(property.getAddress(), vertex, value);
        NativeMemory.setLong(
            values.getAddress(), vertex, random.nextBoolean() ? value : absentBits);
      }
      if (hasOtherValue) {
        NativeMemory.setLong(values.getAddress(), random.nextInt(count), random.nextLong());
      }
      long[] properties = {unrelated.getAddress(), property.getAddress()};
      OutboxValuesCodec codec =
          new OutboxValuesCodec(properties, count, scratch.getAddress(), PartitionCodec.VERSION);

      long size = codec.encodeValues(values.getAddress(), absentBits, encoded.getAddress());
      NativeMemory.fillLongs(scratch.getAddress(), count, 0);

      assertThat(size > count).isEqualTo(hasOtherValue);
      encoded.truncateSize(size);
      try (StateInput input = new StateInput(List.of(encoded))) {
        codec.decodeValues(input, absentBits, decoded.getAddress());
        assertThatThrownBy(() -> input.skipBytes(1)).isInstanceOf(IndexOutOfBoundsException.class);
      }
      assertThat(decoded.getSegment().mismatch(values.getSegment())).isEqualTo(-1);
    }
  }

  private static boolean isDifferential(Partition partition, int baseSuperstep) {
    try (PackedState state = partition.createCodec().encodeState(baseSuperstep)) {
      return state.isDifferential();
    }
  }

  private static void computeVertices(
      Partition partition, int superstep, IntStream vertices, Random random) {
    long bitmap = partition.getActiveBitsAddress();
    NativeMemory.fillLongs(bitmap, partition.getWordCount(), 0);
    for (int vertex : vertices.toArray()) {
      NativeMemory.setLong(
          bitmap, vertex >>> 6, NativeMemory.getLong(bitmap, vertex >>> 6) | 1L << vertex);
      for (long column : partition.getPropertyAddresses()) {
        NativeMemory.setLong(column, vertex, random.nextLong());
      }
    }
    partition.getChangedBlocks().markVertices(superstep, bitmap, partition.countActiveVertices());
  }

  private static long[] readLongs(long address, int count) {
    return NativeMemory.getSegment(address, (long) count * Long.BYTES)
        .toArray(ValueLayout.JAVA_LONG);
  }
}
