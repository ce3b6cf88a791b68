package org.lorvik.engine.worker;

import java.util.BitSet;

/**
 * One exchange in an epoch, as one worker sees it: the subscriptions, or a superstep's messages.
 * Every target worker gets batches that cover all sender shards, so it can distinguish a shard that
 * sends nothing from one whose chunks are delayed.
 *
 * @param senderCount the number of shards that send
 * @param rowSenderCount how many of them are in this worker's row of the grid
 * @param firstHops the indexes of the workers that get this worker's own batches
 * @param secondHops the indexes of the workers to which it forwards its row's batches
 */
record Round(int number, int senderCount, int rowSenderCount, BitSet firstHops, BitSet secondHops) {
  Round withNumber(int newNumber) {
    return new Round(newNumber, senderCount, rowSenderCount, firstHops, secondHops);
  }
}
