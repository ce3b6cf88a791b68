package org.lorvik.engine.compute.mode;

/** One partition's imports in one superstep, and their changes since two supersteps ago. */
public interface TrackedImports {
  /** Receives the current value of one of a partition's imports. */
  interface ChangeSink {
    void addChange(int importIndex, long value);
  }

  /** Returns the number of imports that may differ from those of two supersteps ago. */
  int countChanges();

  /** Passes those imports to {@code sink}. */
  void scanChanges(ChangeSink sink);

  /** Returns one import's value, at several times its share of the cost of copying them all. */
  long getValue(int importIndex);
}
