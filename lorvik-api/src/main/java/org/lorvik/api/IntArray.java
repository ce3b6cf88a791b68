package org.lorvik.api;

/** A {@link NumberArray} of ints. */
public interface IntArray extends NumberArray {
  int getInt(int index);

  void setInt(int index, int value);

  /** Appends a value, in amortized constant time. */
  void addInt(int value);
}
