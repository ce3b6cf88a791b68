package org.lorvik.benchmarks.check;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.lorvik.engine.graph.IdMap;
import org.lorvik.engine.graph.OutputFiles;
import org.lorvik.engine.graph.PartitionRange;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.storage.FileStatus;

/** Collects the output values of some partitions. In a clustered graph they are in every file. */
final class RankReader {
  private final IdMap idMap;
  private final OutputFiles files;
  private final long firstIndex;
  private final long endIndex;
  private final double[] ranks;

  RankReader(StoredGraph graph, PartitionRange partitions) {
    idMap = graph.getIdMap();
    files = new OutputFiles(idMap);
    firstIndex = graph.getFirstVertexIndexes()[partitions.first()];
    endIndex = graph.getFirstVertexIndexes()[partitions.end()];
    ranks = new double[Math.toIntExact(endIndex - firstIndex)];
  }

  /** Returns the number of values that it has taken from a part file. */
  int readFile(StoredOutput output, FileStatus status) throws IOException {
    int file = Integer.parseInt(status.getName().substring("part-".length()));
    if (file >= files.getFileCount()) {
      throw new WrongAnswerException(
          "found part file %d, expected %d files".formatted(file, files.getFileCount()));
    }
    if (!idMap.isClustered()
        && (files.getFirstRank(file) >= endIndex || files.getFirstRank(file + 1) <= firstIndex)) {
      return 0;
    }
    List<String> lines =
        new String(output.readFile(status), StandardCharsets.UTF_8).lines().toList();
    if (lines.size() != files.getRowCount(file)) {
      throw new WrongAnswerException(
          "part file %d has %d rows, expected %d"
              .formatted(file, lines.size(), files.getRowCount(file)));
    }
    int valueCount = 0;
    for (int range = files.getFirstRange(file), row = 0; row < lines.size(); range++) {
      int endRow = (int) (idMap.getFirstRanks()[range + 1] - files.getFirstRank(file));
      valueCount += readRange(range, lines.subList(row, endRow));
      row = endRow;
    }
    return valueCount;
  }

  /** Returns the values of the dense indexes {@code [start, end)}. */
  double[] getRanks(long start, long end) {
    return Arrays.copyOfRange(ranks, (int) (start - firstIndex), (int) (end - firstIndex));
  }

  private int readRange(int range, List<String> lines) throws IOException {
    int valueCount = 0;
    try (IdMap.Range ids = idMap.loadRange(range)) {
      for (int row = 0; row < lines.size(); row++) {
        long index = ids.getIndex(row);
        if (index >= firstIndex && index < endIndex) {
          String line = lines.get(row);
          ranks[(int) (index - firstIndex)] =
              Double.parseDouble(line.substring(line.indexOf('\t') + 1));
          valueCount++;
        }
      }
    }
    return valueCount;
  }
}
