package org.lorvik.api;

/** The current vertex's messages on one channel. Valid only during one call of the program. */
public interface LongMessages {
  int getCount();

  long getLong(int index);
}
