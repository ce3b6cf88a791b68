package org.lorvik.engine.preparation.sort;

import java.io.IOException;

/** Receives records, which are ordered by key, then value, then weight bits, all signed. */
public interface RecordSink {
  /** The bits of the weight 1, which records without a weight have. */
  long UNIT_WEIGHT = 0x3ff0_0000_0000_0000L;

  void addRecord(long key, long value, long weightBits) throws IOException;
}
