package org.lorvik.engine.memory;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One thread's reusable off-heap space, which grows to the largest request. */
public final class ScratchBuffer implements AutoCloseable {
  private final Supplier<BufferManager> manager;
  private @Nullable NativeBuffer buffer;

  /** Allocates from the process's manager. */
  public ScratchBuffer() {
    manager = BufferManager::getProcessManager;
  }

  public ScratchBuffer(BufferManager manager) {
    this.manager = () -> manager;
  }

  /** Returns the address of at least {@code size} bytes. Their contents are undefined. */
  public long reserveBytes(long size) {
    return buffer != null && buffer.getSize() >= size
        ? buffer.getAddress()
        : reserveExactBytes(size + size / 4);
  }

  /** Replaces the space by exactly {@code size} bytes, and returns their address. */
  public long reserveExactBytes(long size) {
    close();
    buffer = manager.get().allocateBuffer(size);
    return buffer.getAddress();
  }

  /** Returns the address of at least {@code count} longs. Their contents are undefined. */
  public long reserveLongs(long count) {
    return reserveBytes(count * Long.BYTES);
  }

  @Override
  public void close() {
    if (buffer != null) {
      buffer.close();
      buffer = null;
    }
  }
}
