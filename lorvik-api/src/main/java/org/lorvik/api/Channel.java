package org.lorvik.api;

/** A handle of a message channel. */
public sealed interface Channel
    permits ByteVectorChannel,
        BytesChannel,
        DoubleChannel,
        DoubleVectorChannel,
        LongChannel,
        LongVectorChannel {
  /** Returns the declaration order among the program's channels. */
  int index();
}
