package org.lorvik.engine.worker;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.protocol.Frame;

/** Collects the frames of one round, which arrive in any order and possibly more than once. */
final class RoundInput implements AutoCloseable {
  private record FrameKey(int sourceShard, int targetShard, int chunkIndex) {}

  private final Set<FrameKey> receivedFrames = new HashSet<>();
  private List<BundleEntry> entries = new ArrayList<>();
  private int coveredShardCount;
  // Either is negative while frames have overtaken their announcement.
  private int missingBundleFrameCount;
  private int missingChunkCount;

  /** Takes the frame's payload. */
  void addFrame(Frame frame) {
    if (!receivedFrames.add(
        new FrameKey(frame.sourceShard(), frame.targetShard(), frame.chunkIndex()))) {
      frame.payload().close();
    } else if (frame.kind() == Frame.Kind.CHUNK) {
      missingChunkCount--;
      entries.add(
          new BundleEntry(
              frame.sourceShard(), frame.targetShard(), frame.chunkIndex(), frame.payload()));
    } else {
      addBundleFrame(frame);
    }
  }

  /** Returns whether every chunk of {@code senderCount} shards has arrived. */
  boolean isComplete(int senderCount) {
    return coveredShardCount == senderCount
        && missingBundleFrameCount == 0
        && missingChunkCount == 0;
  }

  /** Removes the entries. The caller closes their payloads. */
  List<BundleEntry> takeEntries() {
    List<BundleEntry> taken = entries;
    entries = new ArrayList<>();
    return taken;
  }

  @Override
  public void close() {
    BundleEntry.closeEntries(entries);
  }

  private void addBundleFrame(Frame frame) {
    coveredShardCount += frame.shardCount();
    missingBundleFrameCount += frame.shardCount() > 0 ? frame.chunkIndex() : -1;
    addBundle(frame.payload(), /* isRelayed= */ frame.kind() != Frame.Kind.BUNDLE);
  }

  /** Takes {@code bundle}. A relay forwards its announcements, and never sees their chunks. */
  void addBundle(NativeBuffer bundle, boolean isRelayed) {
    int start = entries.size();
    try (bundle) {
      BundleEntry.readEntries(bundle, entries);
    }
    if (!isRelayed) {
      for (int index = start; index < entries.size(); index++) {
        missingChunkCount += entries.get(index).payload() == null ? 1 : 0;
      }
    }
  }
}
