package org.lorvik.algorithms.louvain;

import java.util.function.LongUnaryOperator;
import org.lorvik.api.IntArray;
import org.lorvik.api.LongArray;

/** Numbers distinct keys in the order of their insertion, with linear probing. */
public final class KeyTable {
  private static final int MIN_BUCKET_COUNT = 16;

  private final LongArray keys;
  // A key's number plus 1, or 0 for an empty bucket.
  private final IntArray buckets;

  public KeyTable(LongArray keys, IntArray buckets) {
    this.keys = keys;
    this.buckets = buckets;
  }

  public int getCount() {
    return keys.getLength();
  }

  public long getKey(int number) {
    return keys.getLong(number);
  }

  /** Returns the number of {@code key}, which is added if it is absent. */
  public int internKey(long key) {
    if (getCount() >= buckets.getLength() / 2) {
      reserveKeys(getCount() + 1);
    }
    int bucket = findBucket(key);
    if (buckets.getInt(bucket) == 0) {
      keys.addLong(key);
      buckets.setInt(bucket, getCount());
    }
    return buckets.getInt(bucket) - 1;
  }

  /** Returns the number of {@code key}, or -1. The table must have reserved some keys. */
  public int findKey(long key) {
    return buckets.getInt(findBucket(key)) - 1;
  }

  void clearKeys() {
    keys.setLength(0);
    buckets.setLength(0);
  }

  private int findBucket(long key) {
    int mask = buckets.getLength() - 1;
    for (int bucket = (int) Keys.hashKey(key) & mask; ; bucket = (bucket + 1) & mask) {
      int entry = buckets.getInt(bucket);
      if (entry == 0 || keys.getLong(entry - 1) == key) {
        return bucket;
      }
    }
  }

  /** Lets the table hold {@code count} keys without another rehash. */
  void reserveKeys(int count) {
    if (count <= buckets.getLength() / 2) {
      return;
    }
    buckets.resetValues(
        Math.max(MIN_BUCKET_COUNT, Math.multiplyExact(4, Integer.highestOneBit(count - 1))));
    fillBuckets();
  }

  /** Applies an injective {@code function} to each key. The numbers stay. */
  void replaceKeys(LongUnaryOperator function) {
    for (int number = 0; number < getCount(); number++) {
      keys.setLong(number, function.applyAsLong(keys.getLong(number)));
    }
    buckets.setLength(0);
    reserveKeys(getCount());
  }

  private void fillBuckets() {
    int mask = buckets.getLength() - 1;
    for (int number = 0; number < getCount(); number++) {
      int bucket = (int) Keys.hashKey(keys.getLong(number)) & mask;
      while (buckets.getInt(bucket) != 0) {
        bucket = (bucket + 1) & mask;
      }
      buckets.setInt(bucket, number + 1);
    }
  }
}
