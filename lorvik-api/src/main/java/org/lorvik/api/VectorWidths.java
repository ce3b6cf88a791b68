package org.lorvik.api;

/** Checks the widths of vector properties and channels. */
public final class VectorWidths {
  /** The largest size of a vector. */
  public static final int MAX_BYTES = 1024;

  private VectorWidths() {}

  /** Returns the number of longs in {@code width} elements, or throws IllegalArgumentException. */
  public static int countWords(String name, int width, int elementBytes) {
    int step = Long.BYTES / elementBytes;
    if (width < step || width > MAX_BYTES / elementBytes || width % step != 0) {
      throw new IllegalArgumentException(
          "the width of vector '%s' must be %sbetween %d and %d, but is %d"
              .formatted(
                  name,
                  step == 1 ? "" : "a multiple of " + step + " ",
                  step,
                  MAX_BYTES / elementBytes,
                  width));
    }
    return width / step;
  }

  /**
   * Throws IllegalArgumentException unless an array's {@code length} equals its vector's {@code
   * width}.
   */
  public static void checkLength(int length, int width) {
    if (length != width) {
      throw new IllegalArgumentException(
          "the array has length " + length + ", but the vector has width " + width);
    }
  }
}
