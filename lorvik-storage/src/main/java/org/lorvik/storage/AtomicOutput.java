package org.lorvik.storage;

import static org.lorvik.storage.BlockingCall.Operation.DELETE;
import static org.lorvik.storage.BlockingCall.Operation.SYNC;
import static org.lorvik.storage.BlockingCall.Operation.WRITE;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.foreign.MemorySegment;

/** The life cycle of every backend's output. A file with a failed write cannot be committed. */
public abstract class AtomicOutput extends StorageOutput {
  private enum State {
    OPEN,
    FAILED,
    CLOSED
  }

  // A write may wait for this many bytes of earlier writes, which a client has buffered.
  private static final long MAX_BUFFERED_BYTES = 64 << 20;

  private final String location;
  private State state = State.OPEN;
  private long writtenBytes;

  protected AtomicOutput(String location) {
    this.location = location;
  }

  protected abstract void appendContent(MemorySegment source) throws IOException;

  protected abstract void publishContent() throws IOException;

  /** Releases everything; called once unless {@link #publishContent} succeeded. */
  protected abstract void discardContent() throws IOException;

  @Override
  public final void write(MemorySegment source) throws IOException {
    beginOperation();
    // An interrupted HDFS stream would buffer all further bytes.
    if (Thread.currentThread().isInterrupted()) {
      throw new InterruptedIOException("cannot write " + location + ": the thread is interrupted");
    }
    long byteCount = source.byteSize() + Math.min(writtenBytes, MAX_BUFFERED_BYTES);
    BlockingCall.startCall(WRITE, location, byteCount)
        .runBackend("write", () -> appendContent(source));
    writtenBytes += source.byteSize();
    state = State.OPEN;
  }

  @Override
  public final void commit() throws IOException {
    beginOperation();
    BlockingCall.startCall(SYNC, location, writtenBytes).runBackend("commit", this::publishContent);
    state = State.CLOSED;
  }

  @Override
  public final void close() throws IOException {
    if (state != State.CLOSED) {
      state = State.CLOSED;
      try (var _ = BlockingCall.startCall(DELETE, location, writtenBytes)) {
        StorageExceptions.runBackend("discard", location, this::discardContent);
      }
    }
  }

  /** Leaves the state at FAILED until the operation completes. */
  private void beginOperation() throws IOException {
    if (state != State.OPEN) {
      throw new IOException("cannot write " + location + ": the output's state is " + state);
    }
    state = State.FAILED;
  }
}
