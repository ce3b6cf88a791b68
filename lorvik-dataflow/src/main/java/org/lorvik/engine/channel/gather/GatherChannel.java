package org.lorvik.engine.channel.gather;

import java.io.IOException;
import org.lorvik.engine.compute.ChannelReader;
import org.lorvik.engine.compute.Outbox;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.compute.PartitionTopology;
import org.lorvik.engine.exchange.ChannelExchange;
import org.lorvik.engine.exchange.Chunk;
import org.lorvik.engine.exchange.ExchangeContext;
import org.lorvik.engine.exchange.ShardChannel;
import org.lorvik.engine.graph.PartitionLayout;
import org.lorvik.engine.graph.PartitionRange;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.job.ParallelExecutor;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.ScratchBuffer;
import org.lorvik.engine.program.ChannelSpec;
import org.lorvik.engine.proto.LayoutKey;
import org.lorvik.engine.proto.SectionKind;
import org.lorvik.engine.proto.ShardAssignment;

/** A gather channel on a particular graph. */
public class GatherChannel extends ShardChannel {
  private final StoredGraph graph;
  private final LayoutKey layoutKey;

  protected GatherChannel(int index, ChannelSpec spec, StoredGraph graph) {
    super(index, spec, graph);
    this.graph = graph;
    this.layoutKey = graph.normalizeKey(spec.requireEdges());
  }

  /** Returns the number of columns that an outbox owns. It needs none to send a property. */
  static int getColumnCount(ChannelSpec spec) {
    return spec.hasProperty() ? 0 : 1;
  }

  /** Returns the key of the channel's layout, normalized for the graph. */
  public final LayoutKey getLayoutKey() {
    return layoutKey;
  }

  @Override
  public final void loadGhosts(PartitionTopology topology) throws IOException {
    topology.loadGhosts(layoutKey);
  }

  @Override
  public final void loadSections(PartitionTopology topology) throws IOException {
    topology.loadLayout(layoutKey);
    if (!getSpec().alwaysDense()) {
      getEdgeDirections().forEach(edges -> topology.getEdges(edges, layoutKey.getWeighted()));
    }
  }

  @Override
  public long getOutboxLongCount(int vertexCount) {
    return (long) getColumnCount(getSpec()) * vertexCount;
  }

  @Override
  public Outbox createOutbox(Partition partition, long address, BufferManager bufferManager) {
    return new GatherOutbox(this, partition, address, bufferManager);
  }

  @Override
  public ChannelReader createReader(int threadIndex) {
    return getSpec().reducer() == null
        ? new UncombinedGatherReader(this)
        : new CombinedGatherReader(this, threadIndex);
  }

  @Override
  public ChannelExchange createExchange(ExchangeContext context, ShardAssignment shard) {
    return new GatherExchange(context, this, shard);
  }

  @Override
  public final boolean hasExportVector() {
    return true;
  }

  @Override
  public final boolean allowsEarlyDelivery() {
    return getSpec().alwaysDense();
  }

  @Override
  public final long[] getFirstSlots() {
    return graph.getFirstSlots(layoutKey);
  }

  @Override
  public final long estimateResidualBytes(PartitionRange range) {
    if (getDifferenceType() != Chunk.Type.DIFFERENCES) {
      return 0;
    }
    long[] firstSlots = getFirstSlots();
    long ghostCount = graph.getLayoutTable(layoutKey).sumElementCounts(SectionKind.GHOSTS, range);
    long maxEntryCount = Math.min(ghostCount, firstSlots[firstSlots.length - 1]);
    long slotCount = firstSlots[range.end()] - firstSlots[range.first()];
    return (maxEntryCount + slotCount) * DifferenceHistory.BYTES_PER_SLOT;
  }

  @Override
  public final void checkCounts(CountCheck check) {
    check.checkCount(graph.getLayoutTable(layoutKey), SectionKind.EXPORTS, "export slots");
    check.checkCount(graph.getLayoutTable(layoutKey), SectionKind.GHOSTS, "ghost values");
  }

  /** Copies the own and the ghost values to one array that fits in the CPU cache. Rows index it. */
  public final long collectValues(Partition partition, Ghosts ghosts, ScratchBuffer scratch) {
    PartitionTopology topology = partition.getTopology();
    PartitionLayout layout = topology.getLayout(layoutKey);
    long sharedCount = layoutKey.getFactored() ? layout.getSlicedRows().getSharedRowCount() : 0;
    long values = getOutbox(partition).copyOwnValues(scratch, layout.getGhostCount() + sharedCount);
    ghosts.copyValues(values + (1L + topology.getVertexCount()) * Long.BYTES);
    return values;
  }

  /** Returns the type of the chunks between keyframes. With {@code VALUES}, all are keyframes. */
  protected Chunk.Type getDifferenceType() {
    return getSpec().alwaysDense() ? Chunk.Type.DIFFERENCES : Chunk.Type.VALUES;
  }

  /** Creates one shard's codec of the export slots. */
  protected SlotCodec createSlotCodec(ExchangeContext context) {
    return new ScalarSlotCodec(context, getSpec());
  }

  /** Returns the number of inbox entries in a block. No chunk spans two blocks. */
  protected int getBlockLength() {
    return GhostStage.BLOCK_LENGTH;
  }

  /**
   * Creates the store for such chunks, given {@code lists} of inbox indexes below {@code
   * entryCount}.
   */
  protected GhostStore createGhostStore(
      GhostList[] lists, int entryCount, InboxMemory memory, ParallelExecutor executor) {
    return new StagedGhostStore(
        getSpec(), new GhostStage(lists, entryCount, memory, executor), memory.manager());
  }

  final GatherOutbox getOutbox(Partition partition) {
    return (GatherOutbox) partition.getOutbox(getIndex());
  }
}
