package org.lorvik.storage;

import java.io.IOException;
import java.lang.foreign.MemorySegment;

/** The life cycle of every backend's output. A file with a failed write cannot be committed. */
public abstract class AtomicOutput extends StorageOutput {
  private enum State {
    OPEN,
    FAILED,
    CLOSED
  }

  private final String location;
  private State state = State.OPEN;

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
    try {
      appendContent(source);
    } catch (IOException e) {
      throw StorageExceptions.wrapException("write", location, e);
    }
    state = State.OPEN;
  }

  @Override
  public final void commit() throws IOException {
    beginOperation();
    try {
      publishContent();
    } catch (IOException e) {
      throw StorageExceptions.wrapException("commit", location, e);
    }
    state = State.CLOSED;
  }

  @Override
  public final void close() throws IOException {
    if (state != State.CLOSED) {
      state = State.CLOSED;
      try {
        discardContent();
      } catch (IOException e) {
        throw StorageExceptions.wrapException("discard", location, e);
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
