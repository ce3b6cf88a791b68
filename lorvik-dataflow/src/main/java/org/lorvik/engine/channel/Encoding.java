package org.lorvik.engine.channel;

import org.lorvik.engine.proto.SuperstepRecord;

/** How one channel's outboxes of one superstep travel. Its kind defines the bytes of each. */
public enum Encoding {
  /** Only a shard with an outbox sends, and only a partition with a message has input. */
  SPARSE,
  /** Any shard may send, and any partition may have input. */
  DENSE,
  /** Like {@link #DENSE}, but chosen only because the previous superstep was dense. */
  EXTENDED_DENSE;

  public static Encoding readFromRecord(SuperstepRecord record, int channel) {
    if ((record.getDenseChannels() >>> channel & 1) == 0) {
      return SPARSE;
    }
    return (record.getExtendedDenseChannels() >>> channel & 1) == 0 ? DENSE : EXTENDED_DENSE;
  }

  public void addToRecord(SuperstepRecord.Builder record, int channel) {
    if (this != SPARSE) {
      record.setDenseChannels(record.getDenseChannels() | 1L << channel);
    }
    if (this == EXTENDED_DENSE) {
      record.setExtendedDenseChannels(record.getExtendedDenseChannels() | 1L << channel);
    }
  }
}
