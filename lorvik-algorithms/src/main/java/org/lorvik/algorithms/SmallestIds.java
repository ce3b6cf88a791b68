package org.lorvik.algorithms;

import org.lorvik.algorithms.louvain.KeyTable;
import org.lorvik.api.GraphPartition;
import org.lorvik.api.IntArray;
import org.lorvik.api.LongArray;
import org.lorvik.api.LongChannel;
import org.lorvik.api.LongMessages;
import org.lorvik.api.LongProperty;
import org.lorvik.api.PartitionChannel;
import org.lorvik.api.Schema;

/**
 * Tells each vertex the smallest id among the vertices with its key, in three supersteps. A
 * partition sends one candidate per key, so a large group costs little.
 */
final class SmallestIds {
  // The key, the smallest id, and the sender's partition.
  private static final int CANDIDATE_LENGTH = 3;
  // The key and the smallest id.
  private static final int REPLY_LENGTH = 2;

  private final LongProperty key;
  private final LongChannel labels;
  private final PartitionChannel candidates;

  /** {@code key} is a hash, or negative for a vertex that needs no message on {@code labels}. */
  SmallestIds(Schema schema, LongProperty key, LongChannel labels) {
    this.key = key;
    this.labels = labels;
    candidates = schema.addPartitionChannel("smallest_ids");
  }

  void sendCandidates(GraphPartition partition) {
    KeyTable keys = createTable(partition);
    // Ids ascend in a partition.
    for (int position = 0; position < partition.getVertexCount(); position++) {
      long vertexKey = partition.getValue(key, position);
      if (vertexKey >= 0 && keys.getCount() == keys.internKey(vertexKey)) {
        int receiver = partition.findPartition(vertexKey % partition.getGraphVertexCount());
        partition.sendToPartition(candidates, receiver, vertexKey);
        partition.sendToPartition(candidates, receiver, partition.getVertexId(position));
        partition.sendToPartition(candidates, receiver, partition.getNumber());
      }
    }
  }

  void reduceCandidates(GraphPartition partition) {
    LongMessages messages = partition.getMessages(candidates);
    KeyTable keys = createTable(partition);
    LongArray ids = reduceIds(partition, messages, CANDIDATE_LENGTH, keys);
    for (int index = 0; index < messages.getCount(); index += CANDIDATE_LENGTH) {
      int sender = (int) messages.getLong(index + 2);
      partition.sendToPartition(candidates, sender, messages.getLong(index));
      partition.sendToPartition(
          candidates, sender, ids.getLong(keys.findKey(messages.getLong(index))));
    }
  }

  /** Does nothing in a later superstep. */
  void sendLabels(GraphPartition partition) {
    LongMessages messages = partition.getMessages(candidates);
    if (messages.getCount() == 0) {
      return;
    }
    KeyTable keys = createTable(partition);
    LongArray ids = reduceIds(partition, messages, REPLY_LENGTH, keys);
    long firstIndex = partition.getFirstVertexIndex(partition.getNumber());
    for (int position = 0; position < partition.getVertexCount(); position++) {
      long vertexKey = partition.getValue(key, position);
      if (vertexKey >= 0) {
        partition.sendToVertex(labels, firstIndex + position, ids.getLong(keys.findKey(vertexKey)));
      }
    }
  }

  static KeyTable createTable(GraphPartition partition) {
    return new KeyTable(
        partition.createScratchArray(LongArray.class, 0),
        partition.createScratchArray(IntArray.class, 0));
  }

  /** Returns the smallest id by the number of its key in {@code keys}. */
  private static LongArray reduceIds(
      GraphPartition partition, LongMessages messages, int recordLength, KeyTable keys) {
    LongArray ids = partition.createScratchArray(LongArray.class, 0);
    for (int index = 0; index < messages.getCount(); index += recordLength) {
      int number = keys.internKey(messages.getLong(index));
      if (number == ids.getLength()) {
        ids.addLong(Long.MAX_VALUE);
      }
      ids.setLong(number, Math.min(ids.getLong(number), messages.getLong(index + 1)));
    }
    return ids;
  }
}
