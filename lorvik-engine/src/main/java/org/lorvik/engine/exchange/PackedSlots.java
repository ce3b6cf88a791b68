package org.lorvik.engine.exchange;

import org.lorvik.engine.memory.BufferPool;
import org.lorvik.engine.memory.DifferenceCodec;
import org.lorvik.engine.memory.NativeBuffer;

/**
 * One partition's export slots of one superstep, as a {@link DifferenceCodec} column. The same
 * bytes are logged, and frames are copied from them.
 */
record PackedSlots(NativeBuffer column, NativeBuffer index) implements AutoCloseable {
  /** Indexes the {@code count} values of {@code column}, which the caller still must close. */
  static PackedSlots indexColumn(NativeBuffer column, int count, BufferPool pool) {
    NativeBuffer index = pool.acquireBuffer(DifferenceCodec.getIndexSize(count));
    DifferenceCodec.buildIndex(column.getAddress(), count, index.getAddress());
    return new PackedSlots(column.shareBuffer(), index);
  }

  @Override
  public void close() {
    column.close();
    index.close();
  }
}
