package org.lorvik.engine.consensus;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.util.SizeInBytes;
import org.lorvik.engine.proto.Command;
import org.lorvik.storage.DirectorySync;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Summarizes and repairs the log's segments before Ratis opens them. Ratis syncs no rename or
 * deletion of a segment, and cannot start or append after the loss of one.
 */
final class StoredLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoredLog.class);

  /** A file and the range of its readable entries. */
  private record Segment(LogSegmentPath file, long firstIndex, long lastIndex) {}

  private final Path directory;

  /** Omits the empty segments, which Ratis deletes. */
  private final List<Segment> segments = new ArrayList<>();

  /**
   * The first index that two segments have, after a lost truncation. The files do not show which is
   * the later one, so the log ends before this index, like that of an old disk.
   */
  private long overlapIndex = Long.MAX_VALUE;

  private long firstIndex;
  private TermIndex lastEntry = HighWaterMarks.NO_ENTRY;
  private long lastBatchIndex = HighWaterMarks.NO_ENTRY.getIndex();
  private String clusterName = "";

  StoredLog(Path directory) throws IOException {
    this.directory = directory;
    List<LogSegmentPath> files;
    try (Stream<Path> paths = Files.list(directory)) {
      files =
          paths
              .map(LogSegmentPath::matchLogSegment)
              .filter(Objects::nonNull)
              .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
              .toList();
    }
    for (LogSegmentPath file : files) {
      var indexes = new LongSummaryStatistics();
      readEntries(file, entry -> indexes.accept(entry.getIndex()));
      if (indexes.getCount() > 0) {
        if (!segments.isEmpty() && indexes.getMin() <= segments.getLast().lastIndex()) {
          overlapIndex = Math.min(overlapIndex, indexes.getMin());
        }
        segments.add(new Segment(file, indexes.getMin(), indexes.getMax()));
      }
    }
    for (Segment segment : segments) {
      readEntries(segment.file(), this::addEntry);
    }
  }

  /**
   * Leaves consecutive segments that continue {@code snapshotEntry}, of which only the last may be
   * open. The snapshot must contain every entry before {@link #getFirstIndex}.
   */
  void repairSegments(TermIndex snapshotEntry) throws IOException {
    boolean isSuperseded =
        lastEntry.getIndex() <= snapshotEntry.getIndex() && !lastEntry.equals(snapshotEntry);
    // In descending order, an interrupted repair leaves no segment behind a resolved overlap.
    for (Segment segment : segments.reversed()) {
      Path path = segment.file().getPath();
      long lastIndex = Math.min(segment.lastIndex(), overlapIndex - 1);
      Path closedPath = directory.resolve("log_" + segment.firstIndex() + "-" + lastIndex);
      boolean isOpenTail =
          segment.equals(segments.getLast())
              && path.getFileName().toString().startsWith("log_inprogress_");
      if (isSuperseded || lastIndex < Math.max(firstIndex, segment.firstIndex())) {
        LOGGER.warn("deleting {}, which an interrupted purge or truncation has left", path);
        Files.delete(path);
        DirectorySync.syncPath(directory);
      } else if (!isOpenTail && !path.equals(closedPath)) {
        LOGGER.warn("closing {} at entry {}", path, lastIndex);
        Files.move(path, closedPath);
        DirectorySync.syncPath(directory);
      }
    }
  }

  private static void readEntries(LogSegmentPath file, Consumer<LogEntryProto> consumer)
      throws IOException {
    try {
      LogSegment.readSegmentFile(
          file.getPath().toFile(),
          file.getStartEnd(),
          SizeInBytes.valueOf(LocalServer.MAX_ENTRY_BYTES),
          CorruptionPolicy.WARN_AND_RETURN,
          null,
          consumer);
    } catch (UncheckedIOException exception) {
      throw new IOException(
          "cannot read " + file.getPath() + ": " + exception.getMessage(), exception);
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
    if (entry.getIndex() >= overlapIndex) {
      return;
    }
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
