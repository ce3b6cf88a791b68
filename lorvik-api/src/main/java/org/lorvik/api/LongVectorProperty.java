package org.lorvik.api;

import java.util.Objects;

/** A handle from {@link Schema#addLongVectorProperty}: {@code width} consecutive properties. */
public record LongVectorProperty(int firstIndex, int width) {
  /** Returns one element as a property, for example for an input or output column. */
  public LongProperty getElement(int index) {
    return new LongProperty(firstIndex + Objects.checkIndex(index, width));
  }
}
