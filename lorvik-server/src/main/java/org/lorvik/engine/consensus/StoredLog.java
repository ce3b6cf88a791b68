package org.lorvik.engine.consensus;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.util.SizeInBytes;
import org.lorvik.engine.proto.Command;

/** A summary of the log's segments, read before Ratis opens them and appends to them. */
final class StoredLog {
  private long firstIndex;
  private TermIndex lastEntry = HighWaterMarks.NO_ENTRY;
  private long lastBatchIndex = HighWaterMarks.NO_ENTRY.getIndex();
  private String clusterName = "";

  StoredLog(Path directory) throws IOException {
    List<LogSegmentPath> segments;
    try (Stream<Path> paths = Files.list(directory)) {
      segments =
          paths
              .map(LogSegmentPath::matchLogSegment)
              .filter(Objects::nonNull)
              .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
              .toList();
    }
    for (LogSegmentPath segment : segments) {
      try {
        LogSegment.readSegmentFile(
            segment.getPath().toFile(),
            segment.getStartEnd(),
            SizeInBytes.valueOf(LocalServer.MAX_ENTRY_BYTES),
            CorruptionPolicy.WARN_AND_RETURN,
            null,
            this::addEntry);
      } catch (UncheckedIOException exception) {
        throw new IOException(
            "cannot read " + segment.getPath() + ": " + exception.getMessage(), exception);
      }
    }
  }

  /** Returns the index from which the entries have no gap, or 0 if there is none. */
  long getFirstIndex() {
    return firstIndex;
  }

  TermIndex getLastEntry() {
    return lastEntry;
  }

  long getLastBatchIndex() {
    return lastBatchIndex;
  }

  /** Returns the name in the first command that initializes the cluster, or "". */
  String getClusterName() {
    return clusterName;
  }

  private void addEntry(LogEntryProto entry) {
    if (entry.getIndex() != lastEntry.getIndex() + 1) {
      firstIndex = entry.getIndex();
    }
    lastEntry = TermIndex.valueOf(entry);
    if (entry.hasStateMachineLogEntry()) {
      lastBatchIndex = entry.getIndex();
      CommandBatch batch = CommandBatch.decodeBatch(entry.getStateMachineLogEntry().getLogData());
      for (Command command : batch.commands()) {
        if (clusterName.isEmpty() && batch.term() == entry.getTerm()) {
          clusterName = command.getInitializeCluster();
        }
      }
    }
  }
}
