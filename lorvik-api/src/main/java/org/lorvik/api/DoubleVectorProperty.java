package org.lorvik.api;

import java.util.Objects;

/** A handle from {@link Schema#addDoubleVectorProperty}: {@code width} consecutive properties. */
public record DoubleVectorProperty(int firstIndex, int width) {
  /** Returns one element as a property, for example for an input or output column. */
  public DoubleProperty getElement(int index) {
    return new DoubleProperty(firstIndex + Objects.checkIndex(index, width));
  }
}
