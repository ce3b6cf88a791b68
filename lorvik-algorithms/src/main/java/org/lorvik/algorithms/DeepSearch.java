package org.lorvik.algorithms;

import org.lorvik.api.LongGlobal;
import org.lorvik.api.Master;
import org.lorvik.api.Schema;
import org.lorvik.api.SuperstepContext;

/** Whether a search has run so many supersteps that its vertices send eagerly. */
final class DeepSearch {
  /** In a smaller graph, a search neither delays vertices nor sends eagerly. */
  static final long MIN_EDGE_COUNT = 1 << 16;

  // The large supersteps of a web or social graph, which bitmaps serve better, end before this one.
  private static final int FIRST_SUPERSTEP = 65;

  // A global instead of a test of the superstep, so that a redo of 0.1.0's records is not eager.
  private final LongGlobal isDeep;

  DeepSearch(Schema schema) {
    isDeep = schema.addLongGlobal("is_deep");
  }

  boolean isActive(SuperstepContext context) {
    return context.getGlobal(isDeep) != 0;
  }

  /** Decides for the next superstep. */
  void updateState(Master master) {
    if (master.getSuperstep() + 1 >= FIRST_SUPERSTEP
        && master.getGraphEdgeCount() >= MIN_EDGE_COUNT) {
      master.setGlobal(isDeep, 1);
    }
  }
}
