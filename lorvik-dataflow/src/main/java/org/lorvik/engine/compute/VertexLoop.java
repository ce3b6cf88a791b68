package org.lorvik.engine.compute;

import java.lang.invoke.MethodHandles;
import org.lorvik.api.VertexProgram;

/** Calls a program for each active vertex of a partition. */
interface VertexLoop {
  /** One compiled copy per program class, so that the call of the program stays monomorphic. */
  ClassValue<VertexLoop> COPIES =
      ClassSpecializer.createCopyPerClass(
          MethodHandles.lookup(), VertexLoop.class, ActiveVertexLoop.class);

  /** Returns the loop as an instance of this copy, so that no shared lambda inlines it. */
  Runnable createLoop(VertexProgram program, VertexCursor cursor, Partition partition);
}
