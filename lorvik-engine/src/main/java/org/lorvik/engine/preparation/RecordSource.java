package org.lorvik.engine.preparation;

import java.io.IOException;

/** A sequence of records that can be scanned repeatedly. */
interface RecordSource {
  void scanRecords(RecordSink sink) throws IOException;
}
