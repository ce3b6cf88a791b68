package org.lorvik.engine.channel.histogram;

import org.lorvik.engine.memory.NativeMemory;

/**
 * The modes of one partition's rows.
 *
 * @param modes the address of one int64 per row, which is the absent bits if the row has no value
 * @param margins the address of one uint16 per row: at least this many of its entries must change
 *     before its mode can. It is 0 if the row is empty or its mode is unknown.
 */
record ModeColumn(long modes, long margins) {
  /** Sets a mode that occurs at least {@code lead} times more often than any other value. */
  void setMode(int row, long mode, long lead) {
    NativeMemory.setLong(modes, row, mode);
    int margin = (int) Math.min(Character.MAX_VALUE, (lead + 1) >> 1);
    NativeMemory.setUnsignedShort(margins, row, Math.max(1, margin));
  }

  /**
   * Notes an entry's new value, and adds its row to {@code unknownRows} if the margin is used up.
   */
  void changeEntry(int row, long value, RowList unknownRows) {
    int margin = NativeMemory.getUnsignedShort(margins, row);
    int cost = -margin >>> 31 & ~ModeGather.countMatch(value, NativeMemory.getLong(modes, row));
    NativeMemory.setUnsignedShort(margins, row, margin - cost);
    if (margin * cost == 1) {
      unknownRows.addRow(row);
    }
  }
}
