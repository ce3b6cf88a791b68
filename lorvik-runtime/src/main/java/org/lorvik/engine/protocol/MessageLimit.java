package org.lorvik.engine.protocol;

/** The size limit of a control message. A receiver closes its connection on a larger one. */
public final class MessageLimit {
  /** A 64 MiB message, plus the overhead of the Raft request that may contain it. */
  public static final int MAX_BYTES = 72 << 20;

  private MessageLimit() {}

  /** Returns the reason of the job that fails because {@code sender} cannot send a message. */
  public static String describeExcess(String sender, Enum<?> type, int byteCount) {
    return "a %s message of %s has %d bytes, and the limit is %d; use fewer partitions or aggregators"
        .formatted(type, sender, byteCount, MAX_BYTES);
  }
}
