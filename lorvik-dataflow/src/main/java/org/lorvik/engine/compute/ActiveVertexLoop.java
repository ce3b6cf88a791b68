package org.lorvik.engine.compute;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lorvik.api.VertexProgram;
import org.lorvik.engine.memory.NativeMemory;

/** The template of every vertex loop; see {@link ClassSpecializer}. */
final class ActiveVertexLoop implements VertexLoop, Runnable {
  private @Nullable VertexProgram program;
  private @Nullable VertexCursor cursor;
  private long activeBits;
  private int wordCount;

  @Override
  public Runnable createLoop(
      VertexProgram newProgram, VertexCursor newCursor, Partition partition) {
    ActiveVertexLoop loop = new ActiveVertexLoop();
    loop.program = newProgram;
    loop.cursor = newCursor;
    loop.activeBits = partition.getActiveBitsAddress();
    loop.wordCount = partition.getWordCount();
    return loop;
  }

  @Override
  public void run() {
    VertexProgram localProgram = Objects.requireNonNull(program);
    VertexCursor localCursor = Objects.requireNonNull(cursor);
    for (int word = 0; word < wordCount; word++) {
      for (long bits = NativeMemory.getLong(activeBits, word); bits != 0; bits &= bits - 1) {
        localCursor.moveToVertex(word * Long.SIZE + Long.numberOfTrailingZeros(bits));
        localProgram.computeVertex(localCursor);
      }
    }
    if (localCursor.moveToEagerReceiver()) {
      // A second copy of computeVertex in this method would exceed the compiler's inlining limit.
      runEagerReceivers(localProgram, localCursor);
    }
  }

  private static void runEagerReceivers(VertexProgram program, VertexCursor cursor) {
    do {
      program.computeVertex(cursor);
    } while (cursor.moveToEagerReceiver());
  }
}
