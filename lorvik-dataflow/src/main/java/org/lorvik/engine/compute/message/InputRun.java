package org.lorvik.engine.compute.message;

import java.util.function.Consumer;
import org.lorvik.engine.memory.Pinnable;

/**
 * A run that is pinned only while it is read, so that a partition's input may exceed the memory.
 */
public final class InputRun {
  private final MessageRun run;
  private final Pinnable memory;

  public InputRun(MessageRun run, Pinnable memory) {
    this.run = run;
    this.memory = memory;
  }

  public int getCount() {
    return run.count();
  }

  public void readMessages(Consumer<MessageRun> reader) {
    memory.pin();
    try {
      reader.accept(run);
    } finally {
      memory.unpin();
    }
  }
}
