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

  /**
   * Frees the memory of {@code segment} before it returns, if the disk accepts it. The segment must
   * still be appended or released.
   */
  default void writeSegment(LogSegment segment) {}

  void appendSegment(LogSegment segment);

  void releaseSegment(LogSegment segment);
}
