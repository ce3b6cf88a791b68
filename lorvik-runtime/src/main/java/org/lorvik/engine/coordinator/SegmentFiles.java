package org.lorvik.engine.coordinator;

import java.io.IOException;
import org.lorvik.engine.graph.Sections;
import org.lorvik.engine.proto.HistorySegment;
import org.lorvik.engine.proto.SectionKind;
import org.lorvik.storage.Durability;
import org.lorvik.storage.Storage;

/**
 * The archived events, or records, of one job. File {@code prefix + N} is a message file with the
 * {@code segmentLength} entries from index N. An ended job's last file has fewer, and large records
 * are split over more files. A name has only one possible content, so a deposed leader's write is
 * harmless.
 */
record SegmentFiles(Storage storage, String prefix, int segmentLength) {
  void writeSegment(int firstIndex, HistorySegment segment) throws IOException {
    Sections.writeMessageFile(
        storage, prefix + firstIndex, Durability.DURABLE, SectionKind.HISTORY_SEGMENT, segment);
  }

  /** Reads the segment that starts at {@code firstIndex}. */
  HistorySegment readSegment(int firstIndex) throws IOException {
    return Sections.readMessageFile(
        storage, prefix + firstIndex, SectionKind.HISTORY_SEGMENT, HistorySegment.parser());
  }
}
