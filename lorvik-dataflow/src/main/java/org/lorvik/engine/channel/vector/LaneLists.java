package org.lorvik.engine.channel.vector;

import static org.lorvik.engine.graph.SlicedRows.LANE_COUNT;
import static org.lorvik.engine.memory.NativeMemory.getLong;
import static org.lorvik.engine.memory.NativeMemory.getLongAtOffset;

import java.util.Arrays;
import org.lorvik.engine.graph.SlicedRows;
import org.lorvik.engine.memory.NativeMemory;

/** Decodes the steps of {@link SlicedRows} into one list of present vectors per lane. */
final class LaneLists {
  /** The distance between two lanes' lists. One element is for the lane's earlier result. */
  static final int STRIDE = SlicedRows.MAX_SHORT_ROW_LENGTH + 2;

  final long[] addresses = new long[LANE_COUNT * STRIDE];
  final long[] weightBits;
  final int[] ends = new int[LANE_COUNT];

  private final int[] indexes = new int[LANE_COUNT * SlicedRows.MAX_SHORT_ROW_LENGTH];
  private final int[] lastIndexes = new int[LANE_COUNT];
  private final long table;
  private long widthAddress;
  private long stepAddress;
  private long weightAddress;

  LaneLists(SlicedRows rows, long table, boolean isWeighted) {
    this.table = table;
    this.weightBits = new long[isWeighted ? addresses.length : 0];
    this.widthAddress = rows.getWidthsAddress();
    this.stepAddress = rows.getStepsAddress();
    this.weightAddress = rows.getWeightsAddress();
  }

  /** Empties a lane's list. */
  void clearList(int lane) {
    ends[lane] = lane * STRIDE;
  }

  /** Appends a vector to which no edge function applies. */
  void addResult(int lane, long address) {
    if (weightBits.length > 0) {
      weightBits[ends[lane]] = SlicedRows.NO_WEIGHT_BITS;
    }
    addresses[ends[lane]++] = address;
  }

  /** Appends the next steps, at most a short row's worth. Returns whether the slice has ended. */
  boolean decodeSteps() {
    int length = 0;
    int code;
    long step = stepAddress;
    do {
      code = NativeMemory.getByte(widthAddress++, 0);
      int width = code & (Long.SIZE - 1);
      decodeStep(step, width, length);
      step += width;
      length += LANE_COUNT;
    } while (code >= 0 && length < indexes.length);
    stepAddress = step;
    for (int lane = 0; lane < LANE_COUNT; lane++) {
      appendLane(lane, length);
    }
    weightAddress += (long) length * Double.BYTES;
    if (code < 0) {
      Arrays.fill(lastIndexes, 0);
    }
    return code < 0;
  }

  private void decodeStep(long step, int width, int offset) {
    long mask = (1L << width) - 1;
    for (int lane = 0; lane < LANE_COUNT; lane++) {
      int bit = lane * width;
      indexes[offset + lane] = (int) (getLongAtOffset(step, bit >>> 3) >>> (bit & 7) & mask);
    }
  }

  /** Absent vectors are too frequent and too irregular for a branch. */
  private void appendLane(int lane, int length) {
    int index = lastIndexes[lane];
    int end = ends[lane];
    for (int entry = lane; entry < length; entry += LANE_COUNT) {
      index += indexes[entry];
      long address = getLong(table, index);
      addresses[end] = address;
      if (weightBits.length > 0) {
        weightBits[end] = getLong(weightAddress, entry);
      }
      end += (int) (-address >>> 63);
    }
    lastIndexes[lane] = index;
    ends[lane] = end;
  }
}
