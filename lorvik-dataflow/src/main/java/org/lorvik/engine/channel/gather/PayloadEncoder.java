package org.lorvik.engine.channel.gather;

/** Writes the data of one payload at a time, from the columns of a {@link SlotCodec}. */
public interface PayloadEncoder {
  /** Returns the capacity that the data of {@code count} slots needs. */
  long getMaxEncodedSize(int count);

  /**
   * Starts the data of {@code count} slots at {@code target}, which every later call needs pinned.
   */
  void startPayload(long target, int count);

  /**
   * Appends the slots of {@code column} that the positions {@code [start, end)} select.
   *
   * @param positions per slot of the payload, a uint16: {@code firstPosition} plus its column index
   */
  void appendSelection(
      long column, int slotCount, long positions, int firstPosition, int start, int end);

  /** Ends the data and returns its size. */
  long finishPayload();
}
