package org.lorvik.engine.shard;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.exchange.PayloadSink;
import org.lorvik.engine.graph.OutputFiles;
import org.lorvik.engine.job.InterruptibleThreads;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.proto.OutputManifest;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.StagedFile;
import org.lorvik.engine.proto.TopValue;
import org.lorvik.engine.proto.WriteOutput;

/**
 * Collects the rows of a worker's share of the {@link OutputFiles}, and writes each complete file.
 * It holds copies, so the shards may change while it writes. It does not retain the {@link
 * JobContext}, whose program instances would outlive the job during a hung write. Thread-safe.
 */
public final class OutputStager implements AutoCloseable {
  private final BufferManager bufferManager;
  private final int columnCount;
  private final JobContext.Loop storageLoop;
  private final WriteOutput command;
  private final OutputFiles files;
  private final OutputWriter writer;
  private final List<Integer> ownFiles = new ArrayList<>();
  private final Map<Integer, OutputRows> incompleteFiles = new HashMap<>();
  private final Queue<OutputRows> completeFiles = new ArrayDeque<>();
  private final InterruptibleThreads writingThreads = new InterruptibleThreads();
  private List<TopValue> topValues = List.of();
  private boolean isClosed;

  OutputStager(JobContext context, WriteOutput command) {
    this.command = command;
    bufferManager = context.bufferManager;
    columnCount = context.schema.getColumns().getOutputColumns().size();
    storageLoop = context.createStorageLoop(command.getDirectory());
    files = new OutputFiles(context.graph.getIdMap());
    writer = new OutputWriter(context, command.getDirectory(), files.getFileCount());
  }

  /** Keeps the rows of its own files, and sends the others to {@code sink}. */
  void distributeRows(
      JobContext context,
      List<Partition> partitions,
      List<ShardAssignment> shards,
      Set<Integer> ownShardIds,
      PayloadSink sink) {
    int sourceShard = ownShardIds.iterator().next();
    AtomicInteger nextChunkIndex = new AtomicInteger();
    new OutputShuffle(context, files, shards)
        .sendRows(
            partitions,
            BitSet.valueOf(command.getStagedFiles().toByteArray()),
            (target, payload) -> {
              if (ownShardIds.contains(target.getId())) {
                addRows(payload);
              } else {
                sink.sendPayload(sourceShard, target, nextChunkIndex.getAndIncrement(), payload);
              }
            });
    topValues = TopCollector.collectRows(context, partitions);
  }

  /** Takes a pinned payload that a worker has sent to one of this worker's shards. */
  public void addRows(NativeBuffer payload) {
    int file = OutputRows.getFile(payload);
    payload.sealContent().unpin();
    addRows(file, payload);
  }

  /** Takes an unpinned payload whose first int64 is {@code file}. */
  public synchronized void addRows(int file, NativeBuffer payload) {
    if (isClosed) {
      payload.close();
      return;
    }
    OutputRows rows =
        incompleteFiles.computeIfAbsent(
            file, _ -> new OutputRows(file, files.getRowCount(file), columnCount, bufferManager));
    rows.addPayload(payload);
    if (rows.isComplete()) {
      incompleteFiles.remove(rows.file);
      completeFiles.add(rows);
      ownFiles.add(rows.file);
    }
  }

  /** Returns the number of files that have all their rows, and wait for a write. */
  public synchronized int countCompleteFiles() {
    return completeFiles.size();
  }

  /** Writes files until none is complete. A file whose write fails waits for the next call. */
  public void writeCompleteFiles(Consumer<StagedFile> onStaged) {
    storageLoop.runLoop(
        countCompleteFiles(),
        (_, _) -> {
          for (OutputRows rows = startWrite(); rows != null; rows = startWrite()) {
            boolean isStaged = false;
            try {
              onStaged.accept(writer.writeFile(rows));
              isStaged = true;
            } finally {
              writingThreads.removeCurrentThread();
              endWrite(rows, isStaged);
            }
          }
        });
  }

  /** Describes the files once all rows have arrived and are written. May read storage. */
  public OutputManifest describeOutput() throws IOException {
    return writer.describeOutput(listWrittenFiles(), topValues);
  }

  /** Frees the rows, and interrupts the writes, which may be waiting for a dead machine. */
  @Override
  public synchronized void close() {
    isClosed = true;
    writingThreads.interruptThreads();
    incompleteFiles.values().forEach(OutputRows::close);
    incompleteFiles.clear();
    completeFiles.forEach(OutputRows::close);
    completeFiles.clear();
  }

  private synchronized List<Integer> listWrittenFiles() {
    if (!incompleteFiles.isEmpty()) {
      throw new IllegalStateException(
          "output files " + incompleteFiles.keySet() + " have a wrong row count");
    }
    return List.copyOf(ownFiles);
  }

  private synchronized @Nullable OutputRows startWrite() {
    OutputRows rows = completeFiles.poll();
    if (rows != null) {
      writingThreads.addCurrentThread();
    }
    return rows;
  }

  private synchronized void endWrite(OutputRows rows, boolean isStaged) {
    if (isStaged || isClosed) {
      rows.close();
    } else {
      completeFiles.add(rows);
    }
  }
}
