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
import org.lorvik.engine.proto.CheckpointFile;
import org.lorvik.engine.proto.CheckpointManifest;
import org.lorvik.engine.proto.Failure;
import org.lorvik.storage.CorruptFileException;
import org.lorvik.storage.Storage;

/** Restores partitions from a committed checkpoint with ranged reads. Thread-safe. */
public final class CheckpointReader {
  private final Storage storage;
  private final CheckpointManifest manifest;
  private final Map<String, ByteBuffer> prefixes = new HashMap<>();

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
    CheckpointFile file =
        manifest.getFilesList().stream()
            .filter(entry -> id >= entry.getFirstPartition())
            .filter(entry -> id < entry.getFirstPartition() + entry.getPartitionCount())
            .findFirst()
            .orElseThrow();
    ByteBuffer prefix = readPrefix(file);
    int entry =
        CheckpointFormat.HEADER_BYTES
            + (id - file.getFirstPartition()) * CheckpointFormat.INDEX_ENTRY_BYTES;
    long offset = prefix.getLong(entry);
    long size = prefix.getLong(entry + Long.BYTES);
    if (offset < 0 || size <= 0 || size > file.getSize() - offset) {
      throw new CorruptFileException(file.getLocation(), "wrong index entry of partition " + id);
    }
    try (NativeBuffer state = NativeBuffer.allocate(size)) {
      storage.readFully(file.getLocation(), offset, state.getSegment());
      int checksum = NativeMemory.computeChecksum(state.getSegment());
      if (checksum != prefix.getInt(entry + 2 * Long.BYTES)) {
        throw new CorruptFileException(file.getLocation(), "wrong checksum of partition " + id);
      }
      partition.decodeState(state);
    }
  }

  private synchronized ByteBuffer readPrefix(CheckpointFile file) throws IOException {
    ByteBuffer prefix = prefixes.get(file.getLocation());
    if (prefix == null) {
      ByteBuffer expected =
          CheckpointFormat.createPrefix(manifest.getDirectory(), manifest.getSuperstep(), file);
      prefix = ByteBuffer.allocate(expected.capacity()).order(expected.order());
      storage.readFully(file.getLocation(), 0, MemorySegment.ofBuffer(prefix));
      if (!expected.flip().equals(prefix.slice(0, CheckpointFormat.HEADER_BYTES))) {
        throw new CorruptFileException(
            file.getLocation(), "wrong magic number, version or identity");
      }
      prefixes.put(file.getLocation(), prefix);
    }
    return prefix;
  }
}
