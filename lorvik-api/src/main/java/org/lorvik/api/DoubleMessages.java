package org.lorvik.api;

/** The current vertex's messages on one channel. Valid only during one call of the program. */
public interface DoubleMessages {
  int getCount();

  double getDouble(int index);
}
