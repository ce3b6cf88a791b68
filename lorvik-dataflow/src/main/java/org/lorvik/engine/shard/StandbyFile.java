package org.lorvik.engine.shard;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Objects;
import java.util.Queue;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.graph.SectionRange;
import org.lorvik.engine.log.LogDisk;

/** A local file that receives the sections of one run of partitions, one chunk at a time. */
final class StandbyFile {
  /** A range in storage that one request reads. It may start and end inside a section. */
  record Chunk(String location, long offset, long size) {}

  private final Queue<SectionRange> missingSections;
  private final long totalBytes;
  private LogDisk.@Nullable LogFile file;
  private long writtenBytes;
  // The written bytes of the first missing section.
  private long partialBytes;

  StandbyFile(Collection<SectionRange> sections) {
    this.missingSections =
        new ArrayDeque<>(
            sections.stream()
                .sorted(
                    Comparator.comparing(SectionRange::location)
                        .thenComparingLong(SectionRange::offset))
                .toList());
    this.totalBytes = sections.stream().mapToLong(SectionRange::size).sum();
  }

  long getTotalBytes() {
    return totalBytes;
  }

  long getWrittenBytes() {
    return writtenBytes;
  }

  boolean isComplete() {
    return missingSections.isEmpty();
  }

  /** Returns the next adjacent missing bytes, up to {@code maxBytes}. */
  Chunk getNextChunk(long maxBytes) {
    SectionRange first = missingSections.element();
    long start = first.offset() + partialBytes;
    long end = first.offset();
    for (SectionRange section : missingSections) {
      if (end - start >= maxBytes
          || section.offset() != end
          || !section.location().equals(first.location())) {
        break;
      }
      end = section.getEndOffset();
    }
    return new Chunk(first.location(), start, Math.min(maxBytes, end - start));
  }

  /** Writes the next chunk, and passes each section that it completes with its offset here. */
  void appendChunk(MemorySegment content, LogDisk disk, ObjLongConsumer<SectionRange> onSection)
      throws IOException {
    if (file == null) {
      file = disk.acquireFile();
    }
    file.writeBytes(writtenBytes, content);
    writtenBytes += content.byteSize();
    partialBytes += content.byteSize();
    while (!isComplete() && partialBytes >= missingSections.element().size()) {
      onSection.accept(missingSections.element(), writtenBytes - partialBytes);
      partialBytes -= missingSections.remove().size();
    }
  }

  void readBytes(long offset, MemorySegment destination) throws IOException {
    Objects.requireNonNull(file).readBytes(offset, destination);
  }

  void releaseFile() {
    if (file != null) {
      file.releaseFile();
    }
  }
}
