package org.lorvik.engine.exchange;

import static org.lorvik.engine.memory.NativeMemory.getInt;
import static org.lorvik.engine.memory.NativeMemory.setInt;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.memory.BufferPool;
import org.lorvik.engine.memory.NativeBuffer;

/** The entries of a shard's inbox that one part fills for the superstep {@code round}. */
public record InboxRange(int round, int channel, int offset, int count) {
  /** The most ranges in one payload. */
  public static final int MAX_ENCODED_COUNT = Part.MAX_VALUE_COUNT / 2;

  private static final int ENCODED_BYTES = 4 * Integer.BYTES;

  /** Returns the range that {@code payload} fills, or null if it holds no slot values. */
  public static @Nullable InboxRange findFilledRange(int round, NativeBuffer payload) {
    Part part = Part.parsePayload(payload);
    return part.type().hasSlotValues()
        ? new InboxRange(round, part.channel(), part.offset(), part.count())
        : null;
  }

  /** Returns a payload with at least one and at most {@link #MAX_ENCODED_COUNT} ranges. */
  public static NativeBuffer encodeRanges(List<InboxRange> ranges, BufferPool pool) {
    long size = (long) ranges.size() * ENCODED_BYTES;
    NativeBuffer payload =
        Part.createPayload(pool, Part.Type.RETAINED_RANGES, 0, 0, ranges.size(), size);
    long target = payload.getAddress() + Part.HEADER_BYTES;
    for (InboxRange range : ranges) {
      setInt(target, 0, range.round);
      setInt(target, 1, range.channel);
      setInt(target, 2, range.offset);
      setInt(target, 3, range.count);
      target += ENCODED_BYTES;
    }
    return payload;
  }

  /** Reverses {@link #encodeRanges}, and returns an empty list for any other payload. */
  public static List<InboxRange> decodeRanges(NativeBuffer payload) {
    Part part = Part.parsePayload(payload);
    List<InboxRange> ranges = new ArrayList<>();
    for (int index = 0; part.type() == Part.Type.RETAINED_RANGES && index < part.count(); index++) {
      long source = part.data() + (long) index * ENCODED_BYTES;
      ranges.add(
          new InboxRange(
              getInt(source, 0), getInt(source, 1), getInt(source, 2), getInt(source, 3)));
    }
    return ranges;
  }

  /**
   * Returns the parts of a subscription without the slots of {@code ranges}. Both lists ascend, and
   * each range lies within one part.
   */
  static List<Part> subtractRanges(List<Part> subscription, List<InboxRange> ranges) {
    List<Part> remainder = new ArrayList<>();
    int next = 0;
    for (Part part : subscription) {
      int start = part.offset();
      int end = start + part.count();
      for (; next < ranges.size() && ranges.get(next).offset < end; next++) {
        addSlots(part, start, ranges.get(next).offset, remainder);
        start = ranges.get(next).offset + ranges.get(next).count;
      }
      addSlots(part, start, end, remainder);
    }
    return remainder;
  }

  private static void addSlots(Part part, int start, int end, List<Part> parts) {
    if (start < end) {
      long slots = part.data() + (long) (start - part.offset()) * Integer.BYTES;
      parts.add(new Part(part.type(), part.channel(), start, end - start, slots));
    }
  }
}
