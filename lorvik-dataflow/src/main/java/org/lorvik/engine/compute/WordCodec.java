package org.lorvik.engine.compute;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.lorvik.api.Schema;
import org.lorvik.engine.memory.NativeMemory;

/** Converts between a program's buffers and big-endian words, the last one padded with zeros. */
final class WordCodec {
  private ByteBuffer copy = ByteBuffer.allocate(0);

  static int getWordCount(int length) {
    return Math.ceilDiv(length, Long.BYTES);
  }

  /** Returns the number of remaining bytes, after checking it against the limit. */
  static int checkLength(ByteBuffer value, String kind, String name) {
    if (value.remaining() > Schema.MAX_BYTES_LENGTH) {
      throw new IllegalArgumentException(
          "a value of %s '%s' has %d bytes, but the limit is %d"
              .formatted(kind, name, value.remaining(), Schema.MAX_BYTES_LENGTH));
    }
    return value.remaining();
  }

  /** Returns one word of the remaining bytes, whatever the buffer's byte order. */
  static long readWord(ByteBuffer value, int wordIndex) {
    int start = value.position() + wordIndex * Long.BYTES;
    int length = value.limit() - start;
    if (length >= Long.BYTES) {
      long word = value.getLong(start);
      return value.order() == ByteOrder.BIG_ENDIAN ? word : Long.reverseBytes(word);
    }
    long word = 0;
    for (int offset = 0; offset < length; offset++) {
      word |= (value.get(start + offset) & 0xFFL) << (Long.BYTES - 1 - offset) * Byte.SIZE;
    }
    return word;
  }

  /**
   * Copies off-heap words to this object's buffer. A program that keeps the buffer too long then
   * reads other bytes, but never freed memory.
   */
  ByteBuffer copyWords(long words, int length) {
    int wordCount = getWordCount(length);
    if (copy.capacity() < wordCount * Long.BYTES) {
      copy = ByteBuffer.allocate(Integer.highestOneBit(wordCount * 2 - 1) * Long.BYTES);
    }
    ByteBuffer target = copy.clear().order(ByteOrder.BIG_ENDIAN);
    for (int index = 0; index < wordCount; index++) {
      target.putLong(index * Long.BYTES, NativeMemory.getLong(words, index));
    }
    return target.limit(length);
  }
}
