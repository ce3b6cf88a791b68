package org.lorvik.engine.shard;

import org.lorvik.engine.log.LogSegment;

/** Receives, in order, the segments to write to disk and the segments to release. */
public interface LogSink {
  void appendSegment(LogSegment segment);

  void releaseSegment(LogSegment segment);
}
