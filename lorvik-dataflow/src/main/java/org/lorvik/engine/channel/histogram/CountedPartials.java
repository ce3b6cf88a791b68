package org.lorvik.engine.channel.histogram;

import static org.lorvik.engine.channel.histogram.ModeGather.ABSENT_BITS;
import static org.lorvik.engine.memory.NativeMemory.getLong;

import java.util.Objects;
import org.lorvik.engine.compute.message.MessageList;
import org.lorvik.engine.graph.PartitionLayout;
import org.lorvik.engine.graph.PlainRows;
import org.lorvik.engine.memory.ScratchBuffer;

/**
 * Counts, at the source partition, the values that a histogram channel sends to its hubs.
 *
 * <p>A partial travels as point-to-point words: the absent bits, a word count and a {@link
 * CountedRun}. A program's own message with the absent bits is sent twice.
 */
final class CountedPartials {
  private CountedPartials() {}

  /** Adds the partials of the column at {@code values} to {@code messages}. */
  static void addPartials(
      PartitionLayout layout,
      long values,
      boolean skipsAbsent,
      ScratchBuffer scratch,
      MessageList messages) {
    PlainRows rows = layout.getCountedRows();
    // Entry 1 is the first vertex.
    ModeGather gather = new ModeGather(rows, values - Long.BYTES, skipsAbsent);
    long[] buffer = new long[0];
    for (int row = 0; row < rows.getRowCount(); row++) {
      long target = getLong(layout.getCountedTargetsAddress(), row);
      int rowEnd = gather.getRowStart(row + 1);
      for (int start = gather.getRowStart(row); start < rowEnd; ) {
        int length = Math.min(rowEnd - start, CountedRun.MAX_LENGTH);
        if (buffer.length < length) {
          buffer = new long[length];
        }
        long words = scratch.reserveLongs(CountedRun.getMaxWordCount(length));
        int wordCount = CountedRun.encodeEntries(gather, start, start + length, buffer, words);
        start += length;
        if (wordCount > 0) {
          messages.addMessage(target, ABSENT_BITS);
          messages.addMessage(target, wordCount);
          for (int word = 0; word < wordCount; word++) {
            messages.addMessage(target, getLong(words, word));
          }
        }
      }
    }
  }

  /** Adds the partials and the single messages among one vertex's words to {@code merger}. */
  static void readWords(long words, int wordCount, ModeMerger merger) {
    for (int index = 0; index < wordCount; ) {
      long value = getLong(words, index++);
      long runWordCount =
          value == ABSENT_BITS
              ? getLong(words, Objects.checkIndex(index++, wordCount))
              : ABSENT_BITS;
      if (runWordCount == ABSENT_BITS) {
        merger.addValue(value);
      } else {
        Objects.checkFromIndexSize(index, runWordCount, wordCount);
        merger.addRun(words + (long) index * Long.BYTES, runWordCount * Long.BYTES);
        index += (int) runWordCount;
      }
    }
  }
}
