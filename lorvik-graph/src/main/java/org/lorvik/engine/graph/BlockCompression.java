package org.lorvik.engine.graph;

import com.github.luben.zstd.Zstd;

/** Compresses blocks of strings with zstd, where the bytes saved would cross a network. */
public final class BlockCompression {
  private static final int LEVEL = 1;

  private BlockCompression() {}

  /**
   * Compresses the first {@code size} bytes in place, and returns the new size, or {@code size} if
   * it leaves them unchanged.
   */
  public static int compressBlock(byte[] block, int size) {
    byte[] compressed = new byte[(int) Zstd.compressBound(size)];
    int compressedSize =
        (int) Zstd.compressByteArray(compressed, 0, compressed.length, block, 0, size, LEVEL);
    if (compressedSize >= size) {
      return size;
    }
    System.arraycopy(compressed, 0, block, 0, compressedSize);
    return compressedSize;
  }

  /**
   * Reverses {@link #compressBlock} for verified bytes. Returns {@code buffer}, or a new array if
   * that is too small.
   */
  public static byte[] decompressBlock(
      byte[] source, int start, int storedSize, int size, byte[] buffer) {
    byte[] block = size > buffer.length ? new byte[size + size / 8] : buffer;
    if (storedSize == size) {
      System.arraycopy(source, start, block, 0, size);
    } else {
      Zstd.decompressByteArray(block, 0, size, source, start, storedSize);
    }
    return block;
  }
}
