package org.lorvik.benchmarks.check;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.lorvik.engine.graph.IdMap;
import org.lorvik.engine.graph.OutputFiles;
import org.lorvik.engine.graph.PartitionRange;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.storage.FileStatus;
import org.lorvik.storage.Storage;

/**
 * Moves an output's values from the slices that read its files to the slices that have their
 * partitions. A sender's file has the offset of each receiver's records, and then the records.
 */
final class RankShuffle {
  // An index relative to the receiver's first vertex, and a value.
  private static final int RECORD_BYTES = Integer.BYTES + Double.BYTES;

  private final Storage storage;
  private final StoredGraph graph;
  private final String directory;
  private final int sliceCount;
  private final long[] firstIndexes;

  RankShuffle(Storage storage, StoredGraph graph, String directory, int sliceCount) {
    this.storage = storage;
    this.graph = graph;
    this.directory = directory;
    this.sliceCount = sliceCount;
    long[] partitionIndexes = graph.getFirstVertexIndexes();
    firstIndexes =
        IntStream.rangeClosed(0, sliceCount)
            .mapToLong(slice -> partitionIndexes[getFirstPartition(slice)])
            .toArray();
  }

  PartitionRange getPartitions(int slice) {
    return new PartitionRange(getFirstPartition(slice), getFirstPartition(slice + 1));
  }

  /** Writes the values of {@code files}, grouped by their receivers. */
  void writeRanks(int sender, StoredOutput output, List<FileStatus> files) throws IOException {
    List<ByteArrayOutputStream> groups =
        Stream.generate(ByteArrayOutputStream::new).limit(sliceCount).toList();
    for (FileStatus file : files) {
      groupFile(output, file, groups);
    }
    int offset = (sliceCount + 1) * Integer.BYTES;
    long recordBytes = groups.stream().mapToLong(ByteArrayOutputStream::size).sum();
    ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(offset + recordBytes)).putInt(offset);
    for (ByteArrayOutputStream group : groups) {
      content.put(offset, group.toByteArray());
      offset += group.size();
      content.putInt(offset);
    }
    storage.writeFile(getLocation(sender), content.array());
  }

  /** Returns the values of the receiver's vertices, with NaN for those that no sender had. */
  double[] readRanks(int receiver) throws IOException {
    double[] ranks =
        new double[Math.toIntExact(firstIndexes[receiver + 1] - firstIndexes[receiver])];
    Arrays.fill(ranks, Double.NaN);
    for (int step = 0; step < sliceCount; step++) {
      int sender = (receiver + step) % sliceCount;
      ByteBuffer bounds = readBytes(sender, receiver * Integer.BYTES, 2 * Integer.BYTES);
      int start = bounds.getInt();
      ByteBuffer records = readBytes(sender, start, bounds.getInt() - start);
      while (records.hasRemaining()) {
        int index = records.getInt();
        ranks[index] = records.getDouble();
      }
    }
    return ranks;
  }

  private void groupFile(StoredOutput output, FileStatus status, List<ByteArrayOutputStream> groups)
      throws IOException {
    IdMap idMap = graph.getIdMap();
    OutputFiles files = new OutputFiles(idMap);
    int file = Integer.parseInt(status.getName().substring("part-".length()));
    if (file >= files.getFileCount()) {
      throw new WrongAnswerException(
          "found part file %d, expected %d files".formatted(file, files.getFileCount()));
    }
    List<String> lines =
        new String(output.readFile(status), StandardCharsets.UTF_8).lines().toList();
    if (lines.size() != files.getRowCount(file)) {
      throw new WrongAnswerException(
          "part file %d has %d rows, expected %d"
              .formatted(file, lines.size(), files.getRowCount(file)));
    }
    for (int range = files.getFirstRange(file), row = 0; row < lines.size(); range++) {
      int endRow = (int) (idMap.getFirstRanks()[range + 1] - files.getFirstRank(file));
      try (IdMap.Range ids = idMap.loadRange(range)) {
        groupRange(ids, lines.subList(row, endRow), groups);
      }
      row = endRow;
    }
  }

  private void groupRange(IdMap.Range ids, List<String> lines, List<ByteArrayOutputStream> groups) {
    ByteBuffer record = ByteBuffer.allocate(RECORD_BYTES);
    for (int row = 0; row < lines.size(); row++) {
      long index = ids.getIndex(row);
      int receiver = findSlice(index);
      String line = lines.get(row);
      record.clear().putInt(Math.toIntExact(index - firstIndexes[receiver]));
      record.putDouble(Double.parseDouble(line.substring(line.indexOf('\t') + 1)));
      groups.get(receiver).writeBytes(record.array());
    }
  }

  private int findSlice(long index) {
    int position = Arrays.binarySearch(firstIndexes, index);
    int slice = position < 0 ? -position - 2 : position;
    // An empty slice has the same first index as the next one.
    while (firstIndexes[slice + 1] <= index) {
      slice++;
    }
    return slice;
  }

  private ByteBuffer readBytes(int sender, int offset, int length) throws IOException {
    byte[] bytes = new byte[length];
    storage.readFully(getLocation(sender), offset, MemorySegment.ofArray(bytes));
    return ByteBuffer.wrap(bytes);
  }

  private int getFirstPartition(int slice) {
    return (int) ((long) graph.getPartitionCount() * slice / sliceCount);
  }

  private String getLocation(int sender) {
    return directory + "/ranks-" + sender + "-of-" + sliceCount;
  }
}
