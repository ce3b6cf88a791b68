package org.lorvik.api;

/** A {@link NumberArray} of longs. */
public interface LongArray extends NumberArray {
  long getLong(int index);

  void setLong(int index, long value);

  /** Appends a value, in amortized constant time. */
  void addLong(long value);
}
