package org.lorvik.engine.preparation.sort;

/** A growing off-heap list of records. Sorting doubles its memory. */
interface SortBuffer extends AutoCloseable {
  int MIN_CAPACITY = 16;

  int getCount();

  int getMaxCount();

  /** Returns false, and adds nothing, if this kind of buffer cannot represent the records. */
  boolean tryAddRecords(RecordBatch batch, int start, int end);

  /** Fills {@code batch}, whose count is set, with the records from index {@code first} on. */
  void getRecords(int first, RecordBatch batch);

  /** Sorts stably by key, and if {@code sortsValues} is set also by value and weight. */
  void sortRecords(boolean sortsValues);

  void clearRecords();

  @Override
  void close();
}
