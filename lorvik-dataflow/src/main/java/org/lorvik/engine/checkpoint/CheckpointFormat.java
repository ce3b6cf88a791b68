package org.lorvik.engine.checkpoint;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.lorvik.engine.proto.CheckpointBlock;

/**
 * A checkpoint file has one block per shard of a worker. A block is little-endian: a header, an
 * index, and each partition's state.
 *
 * <p>The header has six int32: magic number, version, a hash of the checkpoint directory's last two
 * names (the job and the attempt), superstep, first partition and partition count. The index has
 * the offset in the block (int64), size (int64) and CRC32C (int32) of each partition's state. The
 * version is that of the {@code PartitionCodec} that packed the states.
 *
 * <p>Each file has an identical <i>replica</i> in a sibling of the checkpoint's directory.
 */
public final class CheckpointFormat {
  static final int HEADER_BYTES = 24;
  static final int INDEX_ENTRY_BYTES = 20;
  private static final int MAGIC = 0x434B564C;

  private CheckpointFormat() {}

  public static String getReplicaDirectory(String directory) {
    return directory + "-replica";
  }

  static String getLocation(String directory, int fileNumber) {
    return directory + "/partitions-" + fileNumber;
  }

  static int getVersion(CheckpointBlock block) {
    return Math.max(1, block.getVersion());
  }

  /** Returns a buffer for the header and the index, positioned after the written header. */
  static ByteBuffer createPrefix(String directory, int superstep, CheckpointBlock block) {
    int identityStart = directory.lastIndexOf('/', directory.lastIndexOf('/') - 1);
    return ByteBuffer.allocate(HEADER_BYTES + block.getPartitionCount() * INDEX_ENTRY_BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(MAGIC)
        .putInt(getVersion(block))
        .putInt(directory.substring(identityStart + 1).hashCode())
        .putInt(superstep)
        .putInt(block.getFirstPartition())
        .putInt(block.getPartitionCount());
  }
}
