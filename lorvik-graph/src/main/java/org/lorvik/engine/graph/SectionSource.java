package org.lorvik.engine.graph;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import org.lorvik.storage.Storage;

/** Reads the bytes of a graph's sections. Thread-safe. */
@FunctionalInterface
public interface SectionSource {
  /** Like {@link Storage#readImmutableRange}. */
  void readRange(String location, long offset, MemorySegment destination) throws IOException;

  /** Returns whether reading exactly {@code section} needs no request to storage. */
  default boolean hasLocalCopy(SectionRange section) {
    return false;
  }
}
