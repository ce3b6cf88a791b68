package org.lorvik.engine.channel.gather;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.Outbox;
import org.lorvik.engine.exchange.Chunk;
import org.lorvik.engine.exchange.ExchangeContext;
import org.lorvik.engine.exchange.ExportRequest;
import org.lorvik.engine.exchange.SlotExport;
import org.lorvik.engine.exchange.TransferSender;
import org.lorvik.engine.log.LogSegment;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.proto.ShardAssignment;

/**
 * One shard's export slots on one channel. Each partition's slots are taken from its outbox or read
 * from the log, and then packed into every subscriber's payload while they are in the CPU cache.
 *
 * <p>An always-dense channel holds differences from the previous superstep, which every target has
 * consumed unless it has just been restored. Such a target gets whole values, and so do the log of
 * a checkpoint's superstep and every target of a shard's first superstep.
 */
final class ExportVector implements AutoCloseable {
  /** A slot's latest value, and its packed copy that waits for the log's disk. */
  static final int BYTES_PER_SLOT = 2 * Long.BYTES;

  private static final int NO_SUPERSTEP = Integer.MIN_VALUE;

  // More ranges balance the threads better, but each ends one frame per subscriber early.
  private static final int MAX_RANGES_PER_THREAD = 4;
  private static final int MIN_MEAN_CHUNK_LENGTH = Chunk.MAX_VALUE_COUNT / 2;

  /** Sends ranges of partitions. */
  interface PartitionSource {
    RangeSender openRange(int start, int end);

    /** Sends the next partition of a range. */
    void sendPartition(int threadIndex, int partitionIndex, RangeSender sender) throws IOException;
  }

  private final ExchangeContext context;
  private final GatherChannel channel;
  private final SlotCodec codec;
  private final Chunk.Type differenceType;
  private final boolean keepsValues;
  private final int firstSlot;
  private final int[] partitionOffsets;
  // By partition index. Null until its first export, and unless the channel keeps values.
  private final @Nullable NativeBuffer[] latestValues;
  private final ExportPredictor predictor;
  private int encodedSuperstep = NO_SUPERSTEP;

  ExportVector(ExchangeContext context, GatherChannel channel, ShardAssignment shard) {
    this.context = context;
    this.channel = channel;
    this.codec = channel.createSlotCodec(context);
    this.differenceType = channel.getDifferenceType();
    this.keepsValues = differenceType.hasDifferences();
    long[] firstSlots = channel.getFirstSlots();
    int firstPartition = shard.getFirstPartition();
    this.firstSlot = (int) firstSlots[firstPartition];
    this.partitionOffsets = new int[shard.getPartitionCount() + 1];
    for (int index = 0; index < partitionOffsets.length; index++) {
      partitionOffsets[index] =
          Math.toIntExact(firstSlots[firstPartition + index] - firstSlots[firstPartition]);
    }
    this.latestValues = new NativeBuffer[shard.getPartitionCount()];
    this.predictor = new ExportPredictor(context.bufferManager, partitionOffsets);
  }

  /** Makes the next superstep hold whole values. */
  void clearHistory() {
    encodedSuperstep = NO_SUPERSTEP;
  }

  /** Prepares to send and log the outboxes, which may still be unfilled. */
  Export createExport(
      ExportRequest request, List<Subscriber> subscribers, TransferSender transfers) {
    return new Export(request, subscribers, transfers);
  }

  void sendOutboxes(ExportRequest request, List<Subscriber> subscribers, TransferSender transfers) {
    Export export = createExport(request, subscribers, transfers);
    sendPartitions(subscribers, export);
    export.finishExport();
  }

  /**
   * Sends the values in the last of {@code segments}, which are consecutive. If that has
   * differences and is not the only one, it sends whole values, which it sums from the last
   * keyframe on. It reads only the entries with a subscribed slot.
   */
  void replaySegments(
      List<LogSegment> segments, List<Subscriber> subscribers, TransferSender transfers) {
    int firstIndex = segments.size() - 1;
    while (firstIndex > 0 && getLoggedType(segments.get(firstIndex)).hasDifferences()) {
      firstIndex--;
    }
    List<LogSegment> chain = segments.subList(firstIndex, segments.size());
    Chunk.Type type = chain.size() == 1 ? getLoggedType(chain.getFirst()) : Chunk.Type.VALUES;
    sendPartitions(
        subscribers,
        new PartitionSource() {
          @Override
          public RangeSender openRange(int start, int end) {
            return new RangeSender(
                context,
                subscribers,
                codec,
                _ -> type,
                transfers,
                getFirstSlot(start),
                getFirstSlot(end),
                codec::createEncoder);
          }

          @Override
          public void sendPartition(int threadIndex, int index, RangeSender sender)
              throws IOException {
            if (!sender.needsSlotBelow(getFirstSlot(index + 1))) {
              return;
            }
            if (chain.size() == 1) {
              long column = readColumn(threadIndex, chain.getFirst(), type, index);
              sender.appendPartition(type, getFirstSlot(index), getSlotCount(index), column);
            } else {
              sendSummedValues(threadIndex, chain, index, sender);
            }
          }
        });
  }

  /** The first segment of {@code chain} must be a keyframe. */
  private void sendSummedValues(
      int threadIndex, List<LogSegment> chain, int partitionIndex, RangeSender sender)
      throws IOException {
    int count = getSlotCount(partitionIndex);
    try (var _ = context.bufferManager.openWorkingSet();
        NativeBuffer history = context.bufferManager.allocateBuffer(codec.getHistoryBytes(count))) {
      history.transferPinToWorkingSet();
      Chunk.Type type = Chunk.Type.VALUES;
      for (LogSegment segment : chain) {
        long column = readColumn(threadIndex, segment, type, partitionIndex);
        codec.applyColumn(type, column, count, history.getAddress());
        type = differenceType;
      }
      sender.appendPartition(
          Chunk.Type.VALUES,
          getFirstSlot(partitionIndex),
          count,
          codec.encodeHistory(threadIndex, count, history.getAddress(), /* log= */ null));
    }
  }

  private long readColumn(int threadIndex, LogSegment segment, Chunk.Type type, int partitionIndex)
      throws IOException {
    long key = type.getEntryKey(partitionIndex, channel.getIndex());
    long entry = segment.readEntry(key, context.scratches[threadIndex]);
    return codec.decodeEntry(threadIndex, type, entry, getSlotCount(partitionIndex));
  }

  private Chunk.Type getLoggedType(LogSegment segment) {
    int firstEntry = 0;
    while (firstEntry < partitionOffsets.length - 2 && getSlotCount(firstEntry) == 0) {
      firstEntry++;
    }
    return segment.hasEntry(Chunk.Type.VALUES.getEntryKey(firstEntry, channel.getIndex()))
        ? Chunk.Type.VALUES
        : differenceType;
  }

  @Override
  public void close() {
    predictor.close();
    for (NativeBuffer values : latestValues) {
      if (values != null) {
        values.close();
      }
    }
  }

  private void sendPartitions(List<Subscriber> subscribers, PartitionSource source) {
    long partitionCount = partitionOffsets.length - 1L;
    int rangeCount = (int) Math.min(partitionCount, chooseRangeCount(subscribers));
    context.executor.runLoop(
        rangeCount,
        (threadIndex, range) -> {
          int start = (int) (partitionCount * range / rangeCount);
          int end = (int) (partitionCount * (range + 1) / rangeCount);
          try (RangeSender sender = source.openRange(start, end)) {
            for (int index = start; index < end; index++) {
              source.sendPartition(threadIndex, index, sender);
            }
          }
        });
  }

  private int chooseRangeCount(List<Subscriber> subscribers) {
    int threadCount = context.executor.getThreadCount();
    if (threadCount == 1) {
      return 1;
    }
    long valueCount = 0;
    for (Subscriber subscriber : subscribers) {
      for (Chunk chunk : subscriber.chunks()) {
        valueCount += chunk.count();
      }
    }
    long chunkCount = valueCount / Math.max(1, subscribers.size()) / MIN_MEAN_CHUNK_LENGTH;
    return threadCount * Math.clamp(chunkCount / threadCount, 1, MAX_RANGES_PER_THREAD);
  }

  /**
   * Pins a partition's latest values in this thread's working set, and returns their address, or 0
   * if the channel keeps none.
   */
  private long pinLatestValues(int partitionIndex) {
    if (!keepsValues) {
      return 0;
    }
    NativeBuffer values = latestValues[partitionIndex];
    if (values == null) {
      values =
          context.bufferManager.allocateBuffer(codec.getHistoryBytes(getSlotCount(partitionIndex)));
      latestValues[partitionIndex] = values;
      values.transferPinToWorkingSet();
    }
    values.pinInWorkingSet();
    return values.getAddress();
  }

  private int getFirstSlot(int partitionIndex) {
    return firstSlot + partitionOffsets[partitionIndex];
  }

  private int getSlotCount(int partitionIndex) {
    return partitionOffsets[partitionIndex + 1] - partitionOffsets[partitionIndex];
  }

  /** Encodes, logs and sends the outboxes of one superstep. */
  final class Export implements PartitionSource, SlotExport {
    private final ExportRequest request;
    private final List<Subscriber> subscribers;
    private final TransferSender transfers;
    private final ExportPredictor.@Nullable Pass prediction;
    private final Chunk.Type sentType;
    private final Chunk.Type loggedType;
    private final boolean needsSecondColumn;

    private Export(ExportRequest request, List<Subscriber> subscribers, TransferSender transfers) {
      this.request = request;
      this.subscribers = subscribers;
      this.transfers = transfers;
      boolean hasPrevious = keepsValues && request.superstep() - 1 == encodedSuperstep;
      this.sentType = hasPrevious ? differenceType : Chunk.Type.VALUES;
      this.loggedType = request.logsKeyframe() ? Chunk.Type.VALUES : sentType;
      this.prediction =
          sentType == Chunk.Type.DIFFERENCES && context.residualPolicy.canSendResiduals()
              ? predictor.startPass(request.superstep(), subscribers)
              : null;
      this.needsSecondColumn =
          loggedType != sentType
              || (sentType != Chunk.Type.VALUES
                  && subscribers.stream().anyMatch(each -> getType(each) == Chunk.Type.VALUES));
    }

    @Override
    public boolean hasValue(int partitionIndex) {
      return getOutbox(partitionIndex).getFrontierSize() > 0;
    }

    @Override
    public RangeExport startRange(int start, int end) {
      RangeSender sender = openRange(start, end);
      return new RangeExport() {
        @Override
        public void sendPartition(int threadIndex, int partitionIndex) {
          Export.this.sendPartition(threadIndex, partitionIndex, sender);
        }

        @Override
        public void close() {
          sender.close();
        }
      };
    }

    @Override
    public void finishExport() {
      if (prediction != null) {
        prediction.finishPass();
      } else if (request.superstep() != encodedSuperstep) {
        // Logging the last superstep again leaves the history valid.
        predictor.clearHistory();
      }
      encodedSuperstep = request.superstep();
    }

    @Override
    public RangeSender openRange(int start, int end) {
      return new RangeSender(
          context,
          subscribers,
          codec,
          this::getType,
          transfers,
          getFirstSlot(start),
          getFirstSlot(end),
          this::createEncoder);
    }

    @Override
    public void sendPartition(int threadIndex, int index, RangeSender sender) {
      int count = getSlotCount(index);
      if (count == 0) {
        return;
      }
      try (var _ = context.bufferManager.openWorkingSet()) {
        request.partitions()[index].pinState();
        long history = pinLatestValues(index);
        Consumer<NativeBuffer> log = openLog(index);
        long column =
            codec.encodeOutbox(
                threadIndex,
                getOutbox(index),
                count,
                sentType,
                history,
                loggedType == sentType ? log : null);
        sender.appendPartition(sentType, getFirstSlot(index), count, column);
        if (prediction != null) {
          prediction.convertColumn(index, column);
          sender.appendPartition(Chunk.Type.RESIDUALS, getFirstSlot(index), count, column);
        }
        if (needsSecondColumn) {
          sender.appendPartition(
              Chunk.Type.VALUES,
              getFirstSlot(index),
              count,
              codec.encodeHistory(
                  threadIndex, count, history, loggedType == sentType ? null : log));
        }
      }
    }

    private Chunk.Type getType(Subscriber subscriber) {
      if (request.keyframeTargetIds().contains(subscriber.shard().getId())) {
        return Chunk.Type.VALUES;
      }
      return prediction != null && prediction.sendsResiduals(subscriber)
          ? Chunk.Type.RESIDUALS
          : sentType;
    }

    private PayloadEncoder createEncoder(Chunk.Type type) {
      return prediction != null && type == Chunk.Type.RESIDUALS
          ? prediction.createEncoder(codec.createEncoder(Chunk.Type.DIFFERENCES))
          : codec.createEncoder(type);
    }

    /** A smaller copy of the entry waits for the disk, and the next partition reuses its buffer. */
    private @Nullable Consumer<NativeBuffer> openLog(int partitionIndex) {
      LogSegment segment = request.segment();
      long key = loggedType.getEntryKey(partitionIndex, channel.getIndex());
      return segment == null
          ? null
          : entry -> segment.addEntry(key, context.bufferManager.copyBuffer(entry));
    }

    private Outbox getOutbox(int partitionIndex) {
      return request.partitions()[partitionIndex].getOutbox(channel.getIndex());
    }
  }
}
