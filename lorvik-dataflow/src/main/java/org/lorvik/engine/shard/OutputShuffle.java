package org.lorvik.engine.shard;

import static org.lorvik.engine.memory.NativeMemory.findLowerBound;
import static org.lorvik.engine.memory.NativeMemory.getLong;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.compute.message.MessageRun;
import org.lorvik.engine.graph.OutputFiles;
import org.lorvik.engine.memory.BufferGroup;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.PinBatch;
import org.lorvik.engine.program.ProgramColumns;
import org.lorvik.engine.proto.ShardAssignment;

/**
 * Divides a worker's rows among the {@link OutputFiles}. A file whose first row has rank r goes to
 * the shard with vertex index r, so each shard gets about as many rows as it has. In id order, they
 * are mostly its own.
 */
final class OutputShuffle {
  private final JobContext context;
  private final OutputFiles files;
  private final NavigableMap<Long, ShardAssignment> shardsByFirstIndex = new TreeMap<>();

  /** {@code shards} are all shards in partition order. */
  OutputShuffle(JobContext context, OutputFiles files, List<ShardAssignment> shards) {
    this.context = context;
    this.files = files;
    long[] firstIndexes = context.graph.getFirstVertexIndexes();
    shards.forEach(shard -> shardsByFirstIndex.put(firstIndexes[shard.getFirstPartition()], shard));
  }

  /** Passes the {@link OutputRows} payloads of all but {@code skippedFiles} to {@code sink}. */
  void sendRows(
      List<Partition> partitions,
      BitSet skippedFiles,
      BiConsumer<ShardAssignment, NativeBuffer> sink) {
    // Workers start at different files, so that they do not all send to one at a time.
    long firstFile =
        (long) files.getFileCount()
            * partitions.getFirst().getTopology().getPartition()
            / context.graph.getPartitionCount();
    for (List<Partition> batch :
        PinBatch.splitItems(
            context.bufferManager,
            partitions,
            partition ->
                partition.getState().getSize()
                    + (long) partition.getTopology().getVertexCount() * Long.BYTES)) {
      try (var _ = PinBatch.pinAll(batch, Partition::getState);
          var _ = PinBatch.pinAll(batch, OutputShuffle::getIds)) {
        sendBatch(batch, firstFile, skippedFiles, sink);
      }
    }
  }

  private static BufferGroup getIds(Partition partition) {
    return partition.getTopology().getVertices().getIdsGroup();
  }

  private void sendBatch(
      List<Partition> partitions,
      long firstFile,
      BitSet skippedFiles,
      BiConsumer<ShardAssignment, NativeBuffer> sink) {
    int[][] filesByPartition = new int[partitions.size()][];
    context.runLoop(
        partitions.size(),
        (_, index) -> filesByPartition[index] = listFiles(partitions.get(index)));
    Map<Integer, List<Partition>> partitionsByFile = new HashMap<>();
    for (int index = 0; index < partitions.size(); index++) {
      for (int file : filesByPartition[index]) {
        partitionsByFile.computeIfAbsent(file, _ -> new ArrayList<>()).add(partitions.get(index));
      }
    }
    List<Integer> sentFiles =
        partitionsByFile.keySet().stream()
            .filter(file -> !skippedFiles.get(file))
            .sorted(
                Comparator.comparingInt(
                    file -> Math.floorMod(file - firstFile, files.getFileCount())))
            .toList();
    context.runLoop(
        sentFiles.size(),
        (_, index) -> {
          int file = sentFiles.get(index);
          ShardAssignment writer =
              Objects.requireNonNull(shardsByFirstIndex.floorEntry(files.getFirstRank(file)))
                  .getValue();
          createPayloads(
              Objects.requireNonNull(partitionsByFile.get(file)),
              file,
              payload -> sink.accept(writer, payload));
        });
  }

  /** Returns the files that have a row of {@code partition}. */
  private int[] listFiles(Partition partition) {
    IntStream.Builder result = IntStream.builder();
    long ids = partition.getTopology().getVertices().getIdsAddress();
    for (int row = 0; row < partition.getTopology().getVertexCount(); ) {
      int file = files.findFile(getLong(ids, row));
      result.add(file);
      row = findEndRow(partition, file);
    }
    return result.build().toArray();
  }

  private int findEndRow(Partition partition, int file) {
    long ids = partition.getTopology().getVertices().getIdsAddress();
    int count = partition.getTopology().getVertexCount();
    return file + 1 == files.getFileCount()
        ? count
        : findLowerBound(ids, count, files.getFirstId(file + 1));
  }

  private void createPayloads(List<Partition> partitions, int file, Consumer<NativeBuffer> sink) {
    List<ProgramColumns.Column> columns = context.schema.getColumns().getOutputColumns();
    int maxRowCount = OutputRows.getMaxPayloadRowCount(columns.size());
    List<Iterator<List<MessageRun>>> groups =
        columns.stream()
            .map(column -> selectRows(partitions, file, column.property()))
            .map(runs -> MessageRun.groupRuns(runs, maxRowCount).iterator())
            .toList();
    while (groups.getFirst().hasNext()) {
      sink.accept(
          OutputRows.createPayload(
              file, groups.stream().map(Iterator::next).toList(), context.bufferManager));
    }
  }

  private List<MessageRun> selectRows(List<Partition> partitions, int file, int property) {
    List<MessageRun> runs = new ArrayList<>();
    for (Partition partition : partitions) {
      long ids = partition.getTopology().getVertices().getIdsAddress();
      int count = partition.getTopology().getVertexCount();
      int start = findLowerBound(ids, count, files.getFirstId(file));
      runs.add(
          new MessageRun(ids, partition.getColumnAddress(property), count)
              .getSlice(start, findEndRow(partition, file)));
    }
    return runs;
  }
}
