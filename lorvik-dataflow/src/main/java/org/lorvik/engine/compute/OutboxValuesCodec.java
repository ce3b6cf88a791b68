package org.lorvik.engine.compute;

import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.setLong;

import java.util.HashSet;
import java.util.Set;
import org.lorvik.engine.memory.ColumnCodec;

/**
 * Packs an outbox's column of values. If every sender sent one property's value, that is the
 * property's index (int64) and a bitmap of the vertices that sent nothing. Otherwise it is -1 and
 * the column. Version 1 has only the column.
 */
public final class OutboxValuesCodec {
  private static final long NO_PROPERTY = -1;

  private final long[] properties;
  private final int vertexCount;
  private final int wordCount;
  private final long bitmap;
  private final int version;
  private final Set<Long> matchedColumns = new HashSet<>();
  private boolean hasColumns = true;

  /** {@code scratchBitmap} has space for one bit per vertex. */
  OutboxValuesCodec(long[] properties, int vertexCount, long scratchBitmap, int version) {
    this.properties = properties;
    this.vertexCount = vertexCount;
    this.wordCount = Math.ceilDiv(vertexCount, Long.SIZE);
    this.bitmap = scratchBitmap;
    this.version = version;
  }

  public static long getMaxEncodedSize(int vertexCount) {
    return Long.BYTES + ColumnCodec.getMaxEncodedSize(vertexCount);
  }

  /** Leaves each column that equals no property to the caller. */
  void omitColumns() {
    hasColumns = false;
  }

  /** Returns whether {@link #encodeValues} has written {@code values} as a property's index. */
  boolean equalsProperty(long values) {
    return matchedColumns.contains(values);
  }

  /** Returns the encoded size. */
  public long encodeValues(long values, long absentBits, long target) {
    long data = target + Long.BYTES;
    for (int property = 0; property < properties.length; property++) {
      if (matchProperty(values, absentBits, properties[property])) {
        setLong(target, 0, property);
        matchedColumns.add(values);
        return data + ColumnCodec.encodeColumn(bitmap, wordCount, 0, data) - target;
      }
    }
    setLong(target, 0, NO_PROPERTY);
    return data
        + (hasColumns ? ColumnCodec.encodeColumn(values, vertexCount, absentBits, data) : 0)
        - target;
  }

  /** Reverses {@link #encodeValues}, after the properties were restored. */
  public void decodeValues(StateInput input, long absentBits, long values) {
    long property = version == 1 ? NO_PROPERTY : input.readLong();
    if (property == NO_PROPERTY) {
      if (hasColumns) {
        input.readColumn(vertexCount, absentBits, values);
      }
      return;
    }
    input.readBitmap(vertexCount, bitmap);
    long column = properties[(int) property];
    for (int vertex = 0; vertex < vertexCount; vertex++) {
      boolean isAbsent = (getLong(bitmap, vertex >>> 6) >>> vertex & 1) != 0;
      setLong(values, vertex, isAbsent ? absentBits : getLong(column, vertex));
    }
  }

  /** Returns whether every present value equals that in {@code column}, and fills the bitmap. */
  private boolean matchProperty(long values, long absentBits, long column) {
    for (int word = 0; word < wordCount; word++) {
      long absentMask = 0;
      int end = Math.min(vertexCount, (word + 1) * Long.SIZE);
      for (int vertex = word * Long.SIZE; vertex < end; vertex++) {
        long value = getLong(values, vertex);
        if (value == absentBits) {
          absentMask |= 1L << vertex;
        } else if (value != getLong(column, vertex)) {
          return false;
        }
      }
      setLong(bitmap, word, absentMask);
    }
    return true;
  }
}
