package org.lorvik.engine.preparation.derived.scan;

/**
 * Converts integers to <i>keys</i>, whose bytes sort like the numbers, whether those are signed or
 * unsigned. Each byte has its high bit set. The key of a string id is its text.
 */
public final class IdKeys {
  public static final int INTEGER_BYTES = 10;
  private static final int BITS_PER_BYTE = 7;
  private static final int NON_NEGATIVE_BIT = 2;

  private IdKeys() {}

  /** Returns the key of {@code id} as a graph stores it, which is minus 2^63 if it is unsigned. */
  public static byte[] encodeId(long id, boolean isUnsigned) {
    long bits = isUnsigned ? id ^ Long.MIN_VALUE : id;
    byte[] key = new byte[INTEGER_BYTES];
    for (int index = INTEGER_BYTES - 1; index >= 0; index--, bits >>>= BITS_PER_BYTE) {
      key[index] = (byte) (bits | 0x80);
    }
    key[0] |= (byte) (isUnsigned || id >= 0 ? NON_NEGATIVE_BIT : 0);
    return key;
  }

  /** Returns the 64 bits of the signed or unsigned number whose key starts at {@code offset}. */
  public static long decodeBits(byte[] bytes, int offset) {
    long bits = 0;
    for (int index = 0; index < INTEGER_BYTES; index++) {
      bits = bits << BITS_PER_BYTE | (bytes[offset + index] & 0x7f);
    }
    return bits;
  }

  public static boolean isNegative(byte[] key) {
    return (key[0] & NON_NEGATIVE_BIT) == 0;
  }
}
