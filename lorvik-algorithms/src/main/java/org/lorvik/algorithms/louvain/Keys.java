package org.lorvik.algorithms.louvain;

/** A <i>key</i> names a node of a level by its partition and its position in that partition. */
final class Keys {
  private Keys() {}

  static long createKey(int partition, int position) {
    return (long) partition << Integer.SIZE | position;
  }

  static int getPartition(long key) {
    return (int) (key >>> Integer.SIZE);
  }

  static int getPosition(long key) {
    return (int) key;
  }

  /** A bijection, so distinct keys never tie. */
  static long hashKey(long key) {
    long hash = (key ^ key >>> 29) * 0x9E3779B97F4A7C15L;
    hash = (hash ^ hash >>> 32) * 0x9E3779B97F4A7C15L;
    return hash ^ hash >>> 32;
  }
}
