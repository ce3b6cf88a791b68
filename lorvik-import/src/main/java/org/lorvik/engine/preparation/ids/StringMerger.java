package org.lorvik.engine.preparation.ids;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.graph.StringCursor;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.proto.StringFile;
import org.lorvik.engine.proto.StringIndex;

/** Merges one range of sorted string files. */
public final class StringMerger {
  private static final long MAX_WINDOW_BYTES = 1 << 20;
  private static final int SAMPLES_PER_RANGE = 64;
  private static final long STORED_ORIGINS = -1;

  /**
   * Receives ascending ids, each once per chunk, with the origin that {@link IdPositions} defines.
   */
  public interface Sink {
    void addString(byte[] bytes, int length, long origin) throws IOException;
  }

  /** Receives the cursors of the merged files, each at the next string. */
  public interface CursorSink {
    void addString(int fileIndex, StringCursor cursor) throws IOException;
  }

  private record Source(int fileIndex, StringCursor cursor) {}

  private final PreparationTask task;
  private final ByteString firstString;
  private final byte @Nullable [] endString;
  private final List<StringFile> idFiles = new ArrayList<>();
  private final List<Long> originBases = new ArrayList<>();

  /** Selects the dictionary's ranges from {@code firstRange} up to {@code endRange}. */
  public StringMerger(PreparationTask task, int firstRange, int endRange) {
    this.task = task;
    List<ByteString> bounds = task.getState().getFirstStringsList();
    firstString = bounds.get(firstRange);
    endString = endRange < bounds.size() ? bounds.get(endRange).toByteArray() : null;
  }

  /** Adds every {@code step}-th chunk from {@code first} on. */
  public void addChunks(int first, int step) {
    for (int chunk = first; chunk < task.getState().getInputChunksCount(); chunk += step) {
      idFiles.add(task.getState().getInputChunks(chunk).getStrings().getSortedIds());
      originBases.add(IdPositions.getFirstOrigin(chunk));
    }
  }

  /** Adds every {@code step}-th merged file from {@code first} on. Their numbers are origins. */
  public void addMergedFiles(int first, int step) {
    for (int file = first; file < task.getState().getMergedStringsCount(); file += step) {
      idFiles.add(task.getState().getMergedStrings(file));
      originBases.add(STORED_ORIGINS);
    }
  }

  public void mergeStrings(Sink sink) throws IOException {
    long[] bases = originBases.stream().mapToLong(Long::longValue).toArray();
    mergeFiles(
        idFiles,
        (file, cursor) ->
            sink.addString(
                cursor.getBytes(),
                cursor.getLength(),
                bases[file] == STORED_ORIGINS
                    ? cursor.getNumber()
                    : bases[file] + cursor.getPosition()));
  }

  public void mergeFiles(List<StringFile> files, CursorSink sink) throws IOException {
    List<Source> sources = openSources(files);
    StringLoserTree tree =
        new StringLoserTree(sources.stream().map(Source::cursor).toArray(StringCursor[]::new));
    for (long count = 0; tree.hasString(); tree.advanceWinner()) {
      Source source = sources.get(tree.getWinner());
      StringCursor cursor = source.cursor();
      if (endString != null && cursor.compareString(endString) >= 0) {
        return;
      }
      if (count++ % RecordBatch.CAPACITY == 0) {
        task.checkCancellation();
      }
      sink.addString(source.fileIndex(), cursor);
    }
  }

  private List<Source> openSources(List<StringFile> files) {
    long windowBytes =
        Math.min(MAX_WINDOW_BYTES, task.getMemoryBytes(1) / Math.max(1, files.size()));
    @Nullable Source[] sources = new Source[files.size()];
    task.runRequests(
        files.size(),
        (_, position) -> {
          StringFile file = files.get(position);
          StringIndex index =
              StringCursor.readIndex(
                  task.getBufferManager(), task.getStorage(), file.getName(), file);
          var cursor = new StringCursor(task.getStorage(), file.getName(), index, windowBytes);
          if (task.getRequestConcurrency() > 1) {
            cursor.enableReadAhead(endString == null ? null : ByteString.copyFrom(endString));
          }
          if (cursor.seekString(firstString)) {
            sources[position] = new Source(position, cursor);
          }
        });
    return Arrays.stream(sources).filter(Objects::nonNull).toList();
  }

  /** Returns the lower bounds of at most {@code rangeCount} ranges with similar block counts. */
  public static List<ByteString> chooseBounds(
      PreparationTask planner, List<StringFile> files, int rangeCount) {
    long blockCount = files.stream().mapToLong(StringFile::getBlockCount).sum();
    long stride = 1 + blockCount / ((long) rangeCount * SAMPLES_PER_RANGE);
    List<ByteString> samples = Collections.synchronizedList(new ArrayList<>());
    planner.runRequests(
        files.size(),
        (_, fileIndex) -> {
          planner.checkCancellation();
          StringFile file = files.get(fileIndex);
          StringIndex index =
              StringCursor.readIndex(
                  planner.getBufferManager(), planner.getStorage(), file.getName(), file);
          for (long block = fileIndex % stride; block < file.getBlockCount(); block += stride) {
            samples.add(index.getFirstStrings((int) block));
          }
        });
    samples.sort(StringCursor.STRING_ORDER);
    return IntStream.range(0, rangeCount)
        .mapToObj(
            range ->
                range == 0
                    ? ByteString.EMPTY
                    : samples.get((int) ((long) range * samples.size() / rangeCount)))
        .distinct()
        .toList();
  }
}
