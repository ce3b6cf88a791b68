package org.lorvik.engine.preparation.order;

import java.io.IOException;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.preparation.sort.ShuffleReader;
import org.lorvik.engine.proto.ClusteringState;
import org.lorvik.engine.proto.RunKind;

/**
 * Finds the most frequent neighbor among the links of each key in a task's range, and responds to
 * each requester in the order of its keys.
 */
final class LinkCounting {
  /** This many links are sorted in a core's cache. */
  private static final int LINKS_PER_PASS = 1 << 15;

  private static final int MAX_PASS_COUNT = 1 << 16;
  private static final int BYTES_PER_LINK = 32;

  private static final int SCORES_PER_NEIGHBOR = 8;

  /** The flag of a tag whose link is its requester's first for the key. */
  private static final int FIRST_LINK = 1;

  interface Responder {
    /**
     * Returns the response to the requests for {@code key}. About {@code linkCount} of its links
     * lead to {@code neighborLabel}, and 0 means that it has none.
     */
    long createResponse(long key, long neighborLabel, long linkCount) throws IOException;
  }

  private final LinkTable links;
  private final LongArray responses;
  private final Responder responder;
  private long[] neighbors = new long[RecordBatch.CAPACITY];

  /** A hash table of a key's neighbors: a count followed by the complement of a label, or 0. */
  private long[] scores = new long[SCORES_PER_NEIGHBOR * neighbors.length];

  private int neighborCount;
  private int slot;
  private long key = -1;
  private long minLevel;
  private long previousRequest = -1;

  private LinkCounting(LinkTable links, LongArray responses, Responder responder) {
    this.links = links;
    this.responses = responses;
    this.responder = responder;
  }

  /** Responds with the label that most sources of each key's links have. */
  static void propagateLabels(ClusteringTask task) throws IOException {
    respondToRequests(task, RunKind.RESPONSES, (_, label, _) -> label);
  }

  /** Writes records (requester, response) as runs of {@code kind}. */
  static void respondToRequests(ClusteringTask task, RunKind kind, Responder responder)
      throws IOException {
    long[] firstKeys = choosePassBounds(task);
    int passCount = firstKeys.length - 1;
    try (ShuffleReader reader = task.openRuns(RunKind.REQUESTS, firstKeys, 0, passCount);
        LinkTable links = new LinkTable(task.getBufferManager());
        LongArray responses = new LongArray(task.getBufferManager(), 0);
        CountingShuffle shuffle =
            new CountingShuffle(task.getContext(), task.getState().getRangeCount(), 8)) {
      LinkCounting counting = new LinkCounting(links, responses, responder);
      for (int pass = 0; pass < passCount; pass++) {
        task.getContext().checkCancellation();
        links.clearLinks(firstKeys[pass]);
        reader.readBatches(pass, counting::addRequests);
        counting.countLinks(firstKeys[pass + 1]);
        counting.addResponses(shuffle);
      }
      task.addRuns(kind, shuffle.finishRuns());
    }
  }

  private static long[] choosePassBounds(ClusteringTask task) {
    ClusteringState state = task.getState();
    long passLinkCount =
        Math.clamp(task.getContext().getMemoryBytes(4) / BYTES_PER_LINK, 1, LINKS_PER_PASS);
    int passCount =
        Math.clamp(state.getLinkCount() / state.getRangeCount() / passLinkCount, 1, MAX_PASS_COUNT);
    long keyCount = task.getEndKey() - task.getFirstKey();
    return LongStream.rangeClosed(0, passCount)
        .map(pass -> task.getFirstKey() + keyCount * pass / passCount)
        .toArray();
  }

  /** Adds records (key, link, requester). */
  private void addRequests(RecordBatch batch) {
    links.reserveLinks(batch.count);
    long previous = previousRequest;
    for (int index = 0; index < batch.count; index++) {
      long requester = batch.weights[index];
      long request = requester << VertexKeys.BIT_COUNT | batch.keys[index];
      long difference = request ^ previous;
      previous = request;
      links.addLink(
          batch.keys[index],
          batch.values[index],
          (int) (requester << 1 | (difference | -difference) >>> 63));
    }
    previousRequest = previous;
  }

  private void countLinks(long endKey) throws IOException {
    responses.reserveLength(links.getCount());
    slot = 0;
    links.scanLinks(endKey, this::addSortedLinks);
    finishKey();
  }

  private void addSortedLinks(RecordBatch batch) throws IOException {
    if (neighbors.length < neighborCount + batch.count) {
      neighbors = Arrays.copyOf(neighbors, 2 * neighbors.length);
      scores = new long[SCORES_PER_NEIGHBOR * neighbors.length];
    }
    for (int index = 0; index < batch.count; index++) {
      if (batch.keys[index] != key) {
        finishKey();
        key = batch.keys[index];
        minLevel = batch.weights[index];
      }
      neighbors[neighborCount] = batch.values[index] >>> LinkTable.LEVEL_BITS;
      neighborCount += (int) (-batch.values[index] >>> 63);
    }
  }

  /** The smallest neighbor wins a tie. */
  private void finishKey() throws IOException {
    if (key < 0) {
      return;
    }
    long bestScore = 0;
    for (int index = 0; index < neighborCount; index++) {
      bestScore = Math.max(bestScore, countNeighbor(index));
    }
    for (int index = 0; index < neighborCount; index++) {
      scores[(int) neighbors[index]] = 0;
    }
    long linkCount = bestScore >>> VertexKeys.BIT_COUNT << (minLevel - 1);
    responses.setValue(
        slot++, responder.createResponse(key, ~bestScore & VertexKeys.MASK, linkCount));
    neighborCount = 0;
    key = -1;
  }

  /** Returns a neighbor's new score, and replaces the neighbor by the position of that score. */
  private long countNeighbor(int index) {
    long complement = VertexKeys.MASK - neighbors[index];
    int position = (int) complement & (scores.length - 1);
    // One branch, which is rarely taken, tests for another neighbor's score.
    while (Math.min(scores[position], (scores[position] ^ complement) & VertexKeys.MASK) != 0) {
      position = (position + 1) & (scores.length - 1);
    }
    neighbors[index] = position;
    scores[position] = (scores[position] | complement) + (1L << VertexKeys.BIT_COUNT);
    return scores[position];
  }

  private void addResponses(CountingShuffle shuffle) throws IOException {
    RecordBatch batch = new RecordBatch();
    for (int first = 0; first < links.getCount(); first += RecordBatch.CAPACITY) {
      listResponses(first, Math.min(links.getCount(), first + RecordBatch.CAPACITY), batch);
      batch.flushRecords(shuffle);
    }
  }

  private void listResponses(int start, int end, RecordBatch batch) {
    int count = 0;
    for (int index = start; index < end; index++) {
      long slotAndTag = links.getSlotAndTag(index);
      batch.keys[count] = (slotAndTag & LinkTable.TAG_MASK) >>> 1;
      batch.values[count] = responses.getValue((int) (slotAndTag >>> LinkTable.TAG_BITS));
      count += (int) slotAndTag & FIRST_LINK;
    }
    batch.count = count;
  }
}
