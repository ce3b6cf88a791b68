package org.lorvik.engine.channel.vector;

import static org.lorvik.engine.graph.SlicedRows.LANE_COUNT;
import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.getLongAtOffset;

import org.lorvik.engine.graph.SlicedRows;
import org.lorvik.engine.memory.NativeMemory;

/** Decodes the steps of {@link SlicedRows} into one list of present vectors per lane. */
final class LaneLists {
  /** The distance between two lanes' lists. One element is for the lane's earlier result. */
  static final int STRIDE = SlicedRows.MAX_SHORT_ROW_LENGTH + 2;

  final long[] addresses = new long[LANE_COUNT * STRIDE];
  final long[] weightBits;
  final int[] ends = new int[LANE_COUNT];

  private final int[] lastIndexes = new int[LANE_COUNT];
  private final int lastWord;

  // Keeps the compiler from removing the loads of a prefetch.
  @SuppressWarnings("UnusedVariable")
  private long prefetchSum;

  private long table;
  private long widthAddress;
  private long stepAddress;
  private long weightAddress;

  LaneLists(VectorChannel channel) {
    weightBits = new long[channel.hasEdgeFunction() ? addresses.length : 0];
    lastWord = channel.wordCount - 1;
  }

  void startRows(SlicedRows rows, long addressTable) {
    table = addressTable;
    widthAddress = rows.getWidthsAddress();
    stepAddress = rows.getStepsAddress();
    weightAddress = rows.getWeightsAddress();
  }

  /** Empties a lane's list. */
  void clearList(int lane) {
    ends[lane] = lane * STRIDE;
  }

  /** Appends a vector to which no edge function applies. */
  void addResult(int lane, long address) {
    addVector(lane, address, SlicedRows.NO_WEIGHT_BITS);
  }

  void addVector(int lane, long address, long weight) {
    if (weightBits.length > 0) {
      weightBits[ends[lane]] = weight;
    }
    addresses[ends[lane]++] = address;
  }

  /** Appends the next steps, at most a short row's worth. Returns whether the slice has ended. */
  boolean decodeSteps() {
    int code;
    int stepCount = 0;
    do {
      code = NativeMemory.getByte(widthAddress++, 0);
      int width = code & (Long.SIZE - 1);
      if (weightBits.length > 0) {
        appendWeights();
      }
      appendStep(stepAddress, width);
      stepAddress += width;
    } while (code >= 0 && ++stepCount < SlicedRows.MAX_SHORT_ROW_LENGTH);
    for (int lane = 0; code < 0 && lane < LANE_COUNT; lane++) {
      lastIndexes[lane] = 0;
    }
    prefetchVectors();
    return code < 0;
  }

  /** The cache misses of these loops overlap. Those of a reduction wait behind its arithmetic. */
  private void prefetchVectors() {
    long sum = 0;
    long[] lists = addresses;
    for (int lane = 0; lane < LANE_COUNT; lane++) {
      for (int entry = lane * STRIDE, end = ends[lane]; entry < end; entry++) {
        sum += getLong(lists[entry], 0) + getLong(lists[entry], lastWord);
      }
    }
    prefetchSum = sum;
  }

  private void appendWeights() {
    for (int lane = 0; lane < LANE_COUNT; lane++) {
      weightBits[ends[lane]] = getLong(weightAddress, lane);
    }
    weightAddress += LANE_COUNT * Double.BYTES;
  }

  /** Absent vectors are too frequent and too irregular for a branch. */
  private void appendStep(long step, int width) {
    long mask = (1L << width) - 1;
    long[] lists = addresses;
    int[] listEnds = ends;
    int[] indexes = lastIndexes;
    for (int lane = 0; lane < LANE_COUNT; lane++) {
      int bit = lane * width;
      int index = indexes[lane] + (int) (getLongAtOffset(step, bit >>> 3) >>> (bit & 7) & mask);
      long address = getLong(table, index);
      int end = listEnds[lane];
      indexes[lane] = index;
      lists[end] = address;
      listEnds[lane] = end + (int) (-address >>> 63);
    }
  }
}
