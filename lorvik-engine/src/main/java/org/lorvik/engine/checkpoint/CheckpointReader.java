package org.lorvik.engine.checkpoint;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.job.Failures;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.proto.CheckpointBlock;
import org.lorvik.engine.proto.CheckpointManifest;
import org.lorvik.engine.proto.Failure;
import org.lorvik.storage.CorruptFileException;
import org.lorvik.storage.Storage;

/** Restores partitions from a committed checkpoint with ranged reads. Thread-safe. */
public final class CheckpointReader {
  private final Storage storage;
  private final CheckpointManifest manifest;
  private final Map<CheckpointBlock, ByteBuffer> prefixes = new HashMap<>();

  public CheckpointReader(Storage storage, CheckpointManifest manifest) {
    this.storage = storage;
    this.manifest = manifest;
  }

  /** Restores a new partition. A damaged file gives a failure of the kind DAMAGED_CHECKPOINT. */
  public void restorePartition(Partition partition) throws IOException {
    try {
      readState(partition);
    } catch (IOException exception) {
      Failure failure = Failures.classifyFailure(exception);
      if (failure.getKind() == Failure.Kind.DAMAGED_FILE) {
        throw Failures.reclassifyFailure(failure, Failure.Kind.DAMAGED_CHECKPOINT);
      }
      throw exception;
    }
  }

  private void readState(Partition partition) throws IOException {
    int id = partition.getTopology().getPartition();
    CheckpointBlock block =
        manifest.getBlocksList().stream()
            .filter(entry -> id >= entry.getFirstPartition())
            .filter(entry -> id < entry.getFirstPartition() + entry.getPartitionCount())
            .findFirst()
            .orElseThrow();
    String location = CheckpointFormat.getLocation(manifest.getDirectory(), block.getFileNumber());
    ByteBuffer prefix = readPrefix(location, block);
    int entry =
        CheckpointFormat.HEADER_BYTES
            + (id - block.getFirstPartition()) * CheckpointFormat.INDEX_ENTRY_BYTES;
    long offset = prefix.getLong(entry);
    long size = prefix.getLong(entry + Long.BYTES);
    if (offset < 0 || size <= 0 || size > block.getSize() - offset) {
      throw new CorruptFileException(location, "wrong index entry of partition " + id);
    }
    try (NativeBuffer state = NativeBuffer.allocate(size)) {
      storage.readImmutableRange(location, block.getOffset() + offset, state.getSegment());
      int checksum = NativeMemory.computeChecksum(state.getSegment());
      if (checksum != prefix.getInt(entry + 2 * Long.BYTES)) {
        throw new CorruptFileException(location, "wrong checksum of partition " + id);
      }
      partition.decodeState(state);
    }
  }

  private synchronized ByteBuffer readPrefix(String location, CheckpointBlock block)
      throws IOException {
    ByteBuffer prefix = prefixes.get(block);
    if (prefix == null) {
      ByteBuffer expected =
          CheckpointFormat.createPrefix(manifest.getDirectory(), manifest.getSuperstep(), block);
      prefix = ByteBuffer.allocate(expected.capacity()).order(expected.order());
      storage.readImmutableRange(location, block.getOffset(), MemorySegment.ofBuffer(prefix));
      if (!expected.flip().equals(prefix.slice(0, CheckpointFormat.HEADER_BYTES))) {
        throw new CorruptFileException(location, "wrong magic number, version or identity");
      }
      prefixes.put(block, prefix);
    }
    return prefix;
  }
}
