package org.lorvik.engine.checkpoint;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.compute.PartitionCodec;
import org.lorvik.engine.graph.PartitionRange;
import org.lorvik.engine.job.Failures;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.proto.CheckpointBlock;
import org.lorvik.engine.proto.CheckpointManifest;
import org.lorvik.engine.proto.Failure;
import org.lorvik.storage.CorruptFileException;
import org.lorvik.storage.Storage;

/** Restores partitions from a committed checkpoint with ranged reads. Thread-safe. */
public final class CheckpointReader implements StateSource {
  private static final long MAX_PREFETCHED_BYTES = 8 << 20;

  /** A partition's entry in the index of {@code block}. */
  private record StoredState(
      String location, CheckpointBlock block, long offset, long size, int checksum) {}

  private final Storage storage;
  private final CheckpointManifest manifest;
  private final @Nullable CheckpointReader base;
  private final Map<CheckpointBlock, ByteBuffer> prefixes = new HashMap<>();
  private final Map<Integer, NativeBuffer> prefetchedStates = new HashMap<>();

  public CheckpointReader(Storage storage, CheckpointManifest manifest) {
    this.storage = storage;
    this.manifest = manifest;
    this.base = manifest.hasBase() ? new CheckpointReader(storage, manifest.getBase()) : null;
  }

  @Override
  public int getSuperstep() {
    return manifest.getSuperstep();
  }

  /** A damaged file gives a failure of the kind DAMAGED_CHECKPOINT. */
  @Override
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

  /**
   * Reads the first states of {@code range} with one request per block. Every adopter needs the
   * same file, whose few servers are slow to answer a request per partition.
   */
  public synchronized void prefetchStates(PartitionRange range) throws IOException {
    if (base != null) {
      base.prefetchStates(range);
    }
    long remainingBytes = MAX_PREFETCHED_BYTES;
    for (int first = range.first(); first < range.end(); ) {
      StoredState start = findState(first);
      int end =
          Math.min(range.end(), start.block.getFirstPartition() + start.block.getPartitionCount());
      StoredState last = findState(end - 1);
      long size = last.offset + last.size - start.offset;
      remainingBytes -= size;
      if (size <= 0 || remainingBytes < 0) {
        return;
      }
      try (NativeBuffer states = readBytes(start, size)) {
        for (; first < end; first++) {
          StoredState state = findState(first);
          prefetchedStates.put(first, states.createSlice(state.offset - start.offset, state.size));
        }
      }
    }
  }

  /** Frees the prefetched states that were not restored. */
  public synchronized void freeStates() {
    prefetchedStates.values().forEach(NativeBuffer::close);
    prefetchedStates.clear();
    if (base != null) {
      base.freeStates();
    }
  }

  private synchronized @Nullable NativeBuffer takePrefetchedState(int id) {
    return prefetchedStates.remove(id);
  }

  private void readState(Partition partition) throws IOException {
    int id = partition.getTopology().getPartition();
    StoredState stored = findState(id);
    PartitionCodec codec = partition.createCodec();
    try (NativeBuffer state = readVerifiedBytes(id, stored)) {
      if (stored.block.getNeedsBase() && PartitionCodec.isDifferential(state)) {
        Objects.requireNonNull(base).readProperties(id, codec);
      }
      codec.decodeState(state, CheckpointFormat.getVersion(stored.block));
    }
  }

  private void readProperties(int id, PartitionCodec codec) throws IOException {
    StoredState stored = findState(id);
    try (NativeBuffer state = readVerifiedBytes(id, stored)) {
      codec.decodeProperties(state, CheckpointFormat.getVersion(stored.block));
    }
  }

  private NativeBuffer readVerifiedBytes(int id, StoredState stored) throws IOException {
    NativeBuffer prefetched = takePrefetchedState(id);
    NativeBuffer state = prefetched != null ? prefetched : readBytes(stored, stored.size);
    if (NativeMemory.computeChecksum(state.getSegment()) != stored.checksum) {
      state.close();
      throw new CorruptFileException(stored.location, "wrong checksum of partition " + id);
    }
    return state;
  }

  private NativeBuffer readBytes(StoredState start, long size) throws IOException {
    try (NativeBuffer bytes = NativeBuffer.allocate(size)) {
      storage.readImmutableRange(
          start.location, start.block.getOffset() + start.offset, bytes.getSegment());
      return bytes.createSlice(0, size);
    }
  }

  private StoredState findState(int id) throws IOException {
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
    return new StoredState(location, block, offset, size, prefix.getInt(entry + 2 * Long.BYTES));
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
