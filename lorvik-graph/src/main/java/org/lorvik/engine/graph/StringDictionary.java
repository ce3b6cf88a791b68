package org.lorvik.engine.graph;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.lang.ref.SoftReference;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.proto.StringFile;
import org.lorvik.engine.proto.StringIndex;
import org.lorvik.formats.output.ResultColumn;
import org.lorvik.storage.Storage;

/**
 * Converts between a graph's string ids and its vertex ids, their sorted positions. Thread-safe.
 */
public final class StringDictionary implements ResultColumn.StringDecoder {
  /** Reads strings by id without a cache, which is fast while the ids ascend. Not thread-safe. */
  public final class Scanner {
    private @Nullable StringCursor cursor;
    private int file;

    private Scanner() {}

    /** Requires a vertex id. */
    public byte[] readString(long id) throws IOException {
      if (cursor == null
          || id < firstIds[file] + Math.max(0, cursor.getPosition())
          || id >= firstIds[file + 1]) {
        file = RangeBounds.findRange(firstIds, 0, files.size(), id);
        cursor = openCursor(file);
      }
      cursor.advanceToPosition(id - firstIds[file]);
      return Arrays.copyOf(cursor.getBytes(), cursor.getLength());
    }
  }

  private static final long MAX_WINDOW_BYTES = 1 << 20;

  // Bounds the heap of the cached strings, each of which takes its length and an entry.
  private static final long MAX_CACHE_BYTES =
      Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 16);
  private static final int CACHE_ENTRY_BYTES = 80;

  private final BufferManager manager;
  private final Storage storage;
  private final String directory;
  private final List<StringFile> files;
  private final long[] firstIds;
  private final Map<Integer, SoftReference<StringIndex>> indexesByFile = new ConcurrentHashMap<>();

  // The strings that were read without their predecessor, each at the cost of a whole block.
  private final Map<Long, byte[]> isolatedStrings = new ConcurrentHashMap<>();
  private final AtomicLong cacheBytes = new AtomicLong();

  StringDictionary(
      BufferManager manager, Storage storage, String directory, List<StringFile> allFiles) {
    this.manager = manager;
    this.storage = storage;
    this.directory = directory;
    files = allFiles.stream().filter(file -> file.getStringCount() > 0).toList();
    firstIds = computeFirstIds(files);
  }

  /** Returns the id of each file's first string, followed by the string count. */
  public static long[] computeFirstIds(List<StringFile> files) {
    long[] firstIds = new long[files.size() + 1];
    for (int file = 0; file < files.size(); file++) {
      firstIds[file + 1] = firstIds[file] + files.get(file).getStringCount();
    }
    return firstIds;
  }

  public Scanner createScanner() {
    return new Scanner();
  }

  /** Returns the length of the longest string, or 0 if the graph does not record it. */
  public int getMaxStringBytes() {
    return files.stream().mapToInt(StringFile::getMaxStringBytes).max().orElse(0);
  }

  /** Returns the vertex id of {@code text}, if the graph has that vertex. */
  public OptionalLong findId(String text) throws IOException {
    ByteString target = ByteString.copyFromUtf8(text);
    int file = 0;
    for (int end = files.size(); end - file > 1; ) {
      int middle = (file + end) >>> 1;
      if (StringCursor.STRING_ORDER.compare(getIndex(middle).getFirstStrings(0), target) <= 0) {
        file = middle;
      } else {
        end = middle;
      }
    }
    StringCursor cursor = openCursor(file);
    return cursor.seekString(target) && cursor.compareString(target.toByteArray()) == 0
        ? OptionalLong.of(firstIds[file] + cursor.getPosition())
        : OptionalLong.empty();
  }

  /**
   * Returns the UTF-8 text of each id, which is empty for a number that is not a vertex id. The
   * arrays are shared and read-only.
   */
  @Override
  public byte[][] readStrings(long[] ids) throws IOException {
    long[] sortedIds = sortDistinctIds(ids);
    byte[][] sortedStrings = new byte[sortedIds.length][];
    Arrays.setAll(
        sortedStrings,
        index -> isIsolated(sortedIds, index) ? isolatedStrings.get(sortedIds[index]) : null);
    for (int start = 0; start < sortedIds.length; ) {
      start = readFromFile(sortedIds, start, sortedStrings);
    }
    byte[][] strings = new byte[ids.length][];
    int index = -1;
    for (int row = 0; row < ids.length; row++) {
      // Most rows repeat the previous row's id, or have the next one.
      if (row == 0 || ids[row] != ids[row - 1]) {
        boolean isNext =
            index >= 0 && index + 1 < sortedIds.length && sortedIds[index + 1] == ids[row];
        index = isNext ? index + 1 : Arrays.binarySearch(sortedIds, ids[row]);
      }
      strings[row] = index < 0 ? new byte[0] : sortedStrings[index];
    }
    return strings;
  }

  /** Omits the numbers that are not vertex ids. */
  private long[] sortDistinctIds(long[] ids) {
    long[] sortedIds = ids.clone();
    Arrays.sort(sortedIds);
    int count = 0;
    for (long id : sortedIds) {
      if (id >= 0 && id < firstIds[files.size()] && (count == 0 || id != sortedIds[count - 1])) {
        sortedIds[count++] = id;
      }
    }
    return Arrays.copyOf(sortedIds, count);
  }

  /** Reads the ids from {@code start} on that are in one file, and returns the index after them. */
  private int readFromFile(long[] sortedIds, int start, byte[][] strings) throws IOException {
    int file = StringCursor.convertToFloor(Arrays.binarySearch(firstIds, sortedIds[start]));
    StringCursor cursor = openCursor(file);
    int end = start;
    for (long blockEnd = 0; end < sortedIds.length && sortedIds[end] < firstIds[file + 1]; end++) {
      if (strings[end] == null && sortedIds[end] - firstIds[file] >= blockEnd) {
        blockEnd = cursor.selectBlock(sortedIds[end] - firstIds[file]);
      }
    }
    for (int index = start; index < end; index++) {
      if (strings[index] == null) {
        cursor.advanceToPosition(sortedIds[index] - firstIds[file]);
        strings[index] = Arrays.copyOf(cursor.getBytes(), cursor.getLength());
        if (isIsolated(sortedIds, index)) {
          cacheString(sortedIds[index], strings[index]);
        }
      }
    }
    return end;
  }

  private static boolean isIsolated(long[] sortedIds, int index) {
    return index == 0 || sortedIds[index - 1] + 1 < sortedIds[index];
  }

  private void cacheString(long id, byte[] string) {
    if (cacheBytes.addAndGet((long) string.length + CACHE_ENTRY_BYTES) > MAX_CACHE_BYTES) {
      isolatedStrings.clear();
      cacheBytes.set(0);
    }
    isolatedStrings.put(id, string);
  }

  private StringCursor openCursor(int file) throws IOException {
    return new StringCursor(storage, getLocation(file), getIndex(file), MAX_WINDOW_BYTES);
  }

  private StringIndex getIndex(int file) throws IOException {
    SoftReference<StringIndex> reference = indexesByFile.get(file);
    StringIndex index = reference == null ? null : reference.get();
    if (index == null) {
      index = StringCursor.readIndex(manager, storage, getLocation(file), files.get(file));
      indexesByFile.put(file, new SoftReference<>(index));
    }
    return index;
  }

  private String getLocation(int file) {
    return directory + "/" + files.get(file).getName();
  }
}
