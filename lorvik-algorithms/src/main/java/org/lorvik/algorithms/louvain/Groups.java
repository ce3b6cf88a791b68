package org.lorvik.algorithms.louvain;

import org.lorvik.api.GraphPartition;
import org.lorvik.api.IntArray;

/** Groups the elements 0, 1, 2 and so on in linked lists, each of which ends with -1. */
final class Groups {
  // A group's first element plus 1.
  private final IntArray heads;
  private final IntArray successors;

  Groups(GraphPartition partition, int groupCount) {
    heads = partition.createScratchArray(IntArray.class, groupCount);
    successors = partition.createScratchArray(IntArray.class, 0);
  }

  /** Prepends the next element to {@code group}. */
  void addElement(int group) {
    successors.addInt(getFirst(group));
    heads.setInt(group, successors.getLength());
  }

  int getFirst(int group) {
    return heads.getInt(group) - 1;
  }

  int getNext(int element) {
    return successors.getInt(element);
  }
}
