package org.lorvik.engine.compute;

import org.lorvik.api.VertexProgram;
import org.lorvik.engine.memory.NativeMemory;

/** The template of every vertex loop; see {@link ClassSpecializer}. */
final class ActiveVertexLoop implements VertexLoop {
  @Override
  public void computeVertices(
      VertexProgram program, VertexCursor cursor, long activeBits, int wordCount) {
    for (int word = 0; word < wordCount; word++) {
      for (long bits = NativeMemory.getLong(activeBits, word); bits != 0; bits &= bits - 1) {
        cursor.moveToVertex(word * Long.SIZE + Long.numberOfTrailingZeros(bits));
        program.computeVertex(cursor);
      }
    }
  }
}
