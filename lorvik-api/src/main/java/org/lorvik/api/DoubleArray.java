package org.lorvik.api;

/** A {@link NumberArray} of doubles. */
public interface DoubleArray extends NumberArray {
  double getDouble(int index);

  void setDouble(int index, double value);

  /** Appends a value, in amortized constant time. */
  void addDouble(double value);
}
