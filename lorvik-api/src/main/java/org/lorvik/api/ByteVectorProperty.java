package org.lorvik.api;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * A handle from {@link Schema#addByteVectorProperty}. Each long has 8 elements, in little-endian
 * order.
 */
public record ByteVectorProperty(LongVectorProperty words) {
  static final VarHandle WORD_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  public int getWidth() {
    return words.width() * Long.BYTES;
  }
}
