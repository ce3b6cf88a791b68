package org.lorvik.storage;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/** Adapts memory segments of any size to APIs that take a {@link ByteBuffer}. */
public final class Segments {
  private static final long MAX_NATIVE_SLICE_SIZE = 1 << 30;

  /** The JDK copies a heap buffer through a direct buffer of equal size, cached per thread. */
  private static final long MAX_HEAP_SLICE_SIZE = 256 << 10;

  /** Reads into a buffer and returns the byte count, or a negative number at the end of file. */
  public interface PositionalReader {
    int read(ByteBuffer destination, long offset) throws IOException;
  }

  private Segments() {}

  /** Fills {@code destination} from {@code offset}; returns false if the file ends first. */
  public static boolean fillSegment(PositionalReader reader, long offset, MemorySegment destination)
      throws IOException {
    long position = 0;
    while (position < destination.byteSize()) {
      int byteCount = reader.read(sliceBuffer(destination, position), offset + position);
      if (byteCount < 0) {
        return false;
      }
      position += byteCount;
    }
    return true;
  }

  /** Returns a view of a bounded range of {@code segment} that starts at {@code position}. */
  static ByteBuffer sliceBuffer(MemorySegment segment, long position) {
    long maxSize = segment.isNative() ? MAX_NATIVE_SLICE_SIZE : MAX_HEAP_SLICE_SIZE;
    long size = Math.min(maxSize, segment.byteSize() - position);
    return segment.asSlice(position, size).asByteBuffer();
  }
}
