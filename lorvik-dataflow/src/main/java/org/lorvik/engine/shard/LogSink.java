package org.lorvik.engine.shard;

import org.lorvik.engine.log.LogSegment;

/** Receives, in order, the segments to write to disk and the segments to release. */
public interface LogSink {
  /** Leaves the segments in memory. */
  LogSink IN_MEMORY =
      new LogSink() {
        @Override
        public void appendSegment(LogSegment segment) {}

        @Override
        public void releaseSegment(LogSegment segment) {
          segment.releaseSegment();
        }
      };

  void appendSegment(LogSegment segment);

  void releaseSegment(LogSegment segment);
}
