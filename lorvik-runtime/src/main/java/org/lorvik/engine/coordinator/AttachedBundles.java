package org.lorvik.engine.coordinator;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.lorvik.engine.proto.AttachedBundle;
import org.lorvik.engine.proto.Progress;

/**
 * The bundles in the reports of one superstep, which the next command carries to their targets. See
 * journal/attached-bundles.md.
 */
final class AttachedBundles {
  private final BitSet sourceShardIds = new BitSet();
  private final Map<Long, ByteString> entriesByTarget = new HashMap<>();

  void addBundles(Progress report) {
    report.getAttachedShardsList().forEach(sourceShardIds::set);
    for (AttachedBundle bundle : report.getAttachedBundlesList()) {
      entriesByTarget.merge(bundle.getTargetIncarnation(), bundle.getEntries(), ByteString::concat);
    }
  }

  /** Returns whether the shard has attached all its bundles, so that no worker waits for it. */
  boolean hasSource(int shardId) {
    return sourceShardIds.get(shardId);
  }

  /** Returns the entries for each incarnation that has any. */
  Map<Long, ByteString> getEntriesByTarget() {
    return entriesByTarget;
  }
}
