package org.lorvik.engine.preparation;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.graph.StringCursor;
import org.lorvik.engine.proto.StringFile;
import org.lorvik.engine.proto.StringIndex;

/** Merges a range of the string ids in a task's chunks, or in the files merged from them. */
final class StringMerger {
  /** The bits of a pair's second member, which is below 2^40. */
  static final int PAIR_SHIFT = 40;

  private static final long MAX_WINDOW_BYTES = 1 << 20;

  /** Receives ascending ids, each once per chunk, with the pair (chunk, number in the chunk). */
  interface Sink {
    void addString(byte[] bytes, int length, long origin) throws IOException;
  }

  private record Source(long originBase, StringCursor cursor) implements Comparable<Source> {
    @Override
    public int compareTo(Source other) {
      return StringCursor.compareStrings(cursor, other.cursor);
    }
  }

  private final PreparationTask task;
  private final ByteString firstString;
  private final byte @Nullable [] endString;
  private final List<StringFile> files = new ArrayList<>();
  private final List<Long> originBases = new ArrayList<>();

  /** Selects the dictionary's ranges from {@code firstRange} up to {@code endRange}. */
  StringMerger(PreparationTask task, int firstRange, int endRange) {
    this.task = task;
    List<ByteString> bounds = task.getState().getFirstStringsList();
    firstString = bounds.get(firstRange);
    endString = endRange < bounds.size() ? bounds.get(endRange).toByteArray() : null;
  }

  /** Adds every {@code step}-th chunk from {@code first} on. */
  void addChunks(int first, int step) {
    for (int chunk = first; chunk < task.getState().getStringChunksCount(); chunk += step) {
      files.add(task.getState().getStringChunks(chunk).getIds());
      originBases.add((long) chunk << PAIR_SHIFT);
    }
  }

  /** Adds every {@code step}-th merged file from {@code first} on. Their numbers are origins. */
  void addMergedFiles(int first, int step) {
    for (int file = first; file < task.getState().getMergedStringsCount(); file += step) {
      files.add(task.getState().getMergedStrings(file));
      originBases.add(0L);
    }
  }

  void mergeStrings(Sink sink) throws IOException {
    PriorityQueue<Source> queue = openSources();
    Source smallest = queue.poll();
    while (smallest != null
        && (endString == null || smallest.cursor().compareString(endString) < 0)) {
      StringCursor cursor = smallest.cursor();
      sink.addString(
          cursor.getBytes(), cursor.getLength(), smallest.originBase() + cursor.getNumber());
      if (!cursor.readNextString()) {
        smallest = queue.poll();
      } else if (!queue.isEmpty() && smallest.compareTo(queue.element()) > 0) {
        queue.add(smallest);
        smallest = queue.poll();
      }
    }
  }

  private PriorityQueue<Source> openSources() {
    long windowBytes =
        Math.min(MAX_WINDOW_BYTES, task.getMemoryBytes(1) / Math.max(1, files.size()));
    @Nullable Source[] sources = new Source[files.size()];
    task.runRequests(
        files.size(),
        (_, position) -> {
          StringFile file = files.get(position);
          StringIndex index = StringCursor.readIndex(task.getStorage(), file.getName(), file);
          var cursor = new StringCursor(task.getStorage(), file.getName(), index, windowBytes);
          if (cursor.seekString(firstString)) {
            sources[position] = new Source(originBases.get(position), cursor);
          }
        });
    return new PriorityQueue<>(Arrays.stream(sources).filter(Objects::nonNull).toList());
  }
}
