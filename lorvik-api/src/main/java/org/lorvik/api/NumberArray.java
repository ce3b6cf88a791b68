package org.lorvik.api;

/**
 * A resizable off-heap array, which counts towards the worker's memory limit. An index outside
 * {@code [0, getLength())} throws IndexOutOfBoundsException.
 */
public interface NumberArray {
  int getLength();

  /** Truncates the array, or extends it with zeros. A length of 0 frees its memory. */
  void setLength(int length);

  /** Replaces the content with {@code length} zeros. */
  default void resetValues(int length) {
    setLength(0);
    setLength(length);
  }
}
