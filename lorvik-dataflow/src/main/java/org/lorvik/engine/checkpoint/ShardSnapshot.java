package org.lorvik.engine.checkpoint;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.lorvik.engine.compute.PackedState;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.compute.PartitionCodec;
import org.lorvik.engine.job.ParallelExecutor;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.proto.CheckpointBlock;
import org.lorvik.engine.proto.TakeCheckpoint;
import org.lorvik.storage.Durability;
import org.lorvik.storage.Storage;
import org.lorvik.storage.StorageOutput;

/**
 * A shard's packed state. It is normally a copy, which is uploaded while later supersteps run.
 * Without a copy, each use streams the partitions again, so they must not change meanwhile. That
 * needs hardly more memory and spill file than a superstep, so a nearly full worker can be saved.
 */
public final class ShardSnapshot implements AutoCloseable {
  private static final long MAX_WRITE_BYTES = 4 << 20;

  private final int firstPartition;
  private final int baseSuperstep;
  private final Partition[] partitions;
  private final boolean hasCopy;
  // Without parts unless hasCopy. Their sizes and checksums precede all bytes in the file.
  private final PackedState[] states;

  /** Packs {@code partitions}, which are consecutive. See {@link PartitionCodec#encodeState}. */
  public ShardSnapshot(
      Partition[] partitions, int baseSuperstep, boolean hasCopy, ParallelExecutor executor) {
    this.firstPartition = partitions[0].getTopology().getPartition();
    this.baseSuperstep = baseSuperstep;
    this.partitions = hasCopy ? new Partition[0] : partitions;
    this.hasCopy = hasCopy;
    this.states = new PackedState[partitions.length];
    try {
      executor.runLoop(
          partitions.length,
          (_, index) -> {
            PartitionCodec codec = partitions[index].createCodec();
            states[index] =
                hasCopy
                    ? codec.encodeState(baseSuperstep)
                    : codec.streamState(baseSuperstep, _ -> {});
          });
    } catch (RuntimeException exception) {
      close();
      throw exception;
    }
  }

  /** Writes all {@code snapshots} to a durable file and its replica, and returns their blocks. */
  public static List<CheckpointBlock> writeFile(
      List<ShardSnapshot> snapshots, Storage storage, TakeCheckpoint request) throws IOException {
    return writeFile(snapshots, storage, request, _ -> {});
  }

  /** Also passes the fraction that is written to {@code onProgress}, which may block. */
  public static List<CheckpointBlock> writeFile(
      List<ShardSnapshot> snapshots,
      Storage storage,
      TakeCheckpoint request,
      DoubleConsumer onProgress)
      throws IOException {
    String directory = request.getDirectory();
    writeCopy(snapshots, storage, request, directory, fraction -> onProgress.accept(fraction / 2));
    return writeCopy(
        snapshots,
        storage,
        request,
        CheckpointFormat.getReplicaDirectory(directory),
        fraction -> onProgress.accept((1 + fraction) / 2));
  }

  private static List<CheckpointBlock> writeCopy(
      List<ShardSnapshot> snapshots,
      Storage storage,
      TakeCheckpoint request,
      String directory,
      DoubleConsumer onProgress)
      throws IOException {
    double totalBytes =
        snapshots.stream()
            .flatMap(snapshot -> Stream.of(snapshot.states))
            .mapToDouble(state -> (double) state.getSize())
            .sum();
    int fileNumber = snapshots.getFirst().firstPartition;
    String location = CheckpointFormat.getLocation(directory, fileNumber);
    List<CheckpointBlock> blocks = new ArrayList<>();
    try (StorageOutput output = storage.createFile(location, Durability.DURABLE)) {
      long offset = 0;
      for (ShardSnapshot snapshot : snapshots) {
        long blockOffset = offset;
        CheckpointBlock.Builder block =
            snapshot.writeBlock(
                output,
                request,
                byteCount -> onProgress.accept((double) (blockOffset + byteCount) / totalBytes));
        blocks.add(block.setFileNumber(fileNumber).setOffset(offset).build());
        offset += block.getSize();
      }
      output.commit();
    }
    return blocks;
  }

  private CheckpointBlock.Builder writeBlock(
      StorageOutput output, TakeCheckpoint request, LongConsumer onProgress) throws IOException {
    CheckpointBlock.Builder block =
        CheckpointBlock.newBuilder()
            .setFirstPartition(firstPartition)
            .setPartitionCount(states.length)
            .setVersion(PartitionCodec.VERSION)
            .setHasReplica(true)
            .setNeedsBase(Stream.of(states).anyMatch(PackedState::isDifferential));
    ByteBuffer prefix =
        CheckpointFormat.createPrefix(
            request.getDirectory(), request.getSuperstep(), block.build());
    long offset = prefix.capacity();
    for (int index = 0; index < states.length; index++) {
      prefix.putLong(offset).putLong(states[index].getSize()).putInt(states[index].getChecksum());
      offset += states[index].getSize();
    }
    output.write(MemorySegment.ofBuffer(prefix.flip()));
    long writtenBytes = 0;
    for (int index = 0; index < states.length; index++) {
      onProgress.accept(writtenBytes);
      if (hasCopy) {
        for (NativeBuffer part : states[index].getParts()) {
          writePart(output, part);
        }
      } else {
        streamPartition(output, index);
      }
      writtenBytes += states[index].getSize();
    }
    return block.setSize(offset);
  }

  private void streamPartition(StorageOutput output, int index) throws IOException {
    Consumer<MemorySegment> sink =
        bytes -> {
          try {
            output.write(bytes);
          } catch (IOException exception) {
            throw new UncheckedIOException(exception);
          }
        };
    try (PackedState state = partitions[index].createCodec().streamState(baseSuperstep, sink)) {
      if (state.getChecksum() != states[index].getChecksum()) {
        throw new IllegalStateException(
            "partition " + (firstPartition + index) + " has changed during its checkpoint");
      }
    } catch (UncheckedIOException exception) {
      throw exception.getCause();
    }
  }

  /** Writes through a copy, so that {@code part} is not pinned while storage is slow. */
  private static void writePart(StorageOutput output, NativeBuffer part) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment copy = arena.allocate(Math.min(MAX_WRITE_BYTES, part.getSize()));
      for (long offset = 0; offset < part.getSize(); offset += copy.byteSize()) {
        MemorySegment bytes = copy.asSlice(0, Math.min(copy.byteSize(), part.getSize() - offset));
        part.readBytes(offset, bytes);
        output.write(bytes);
      }
    }
  }

  @Override
  public void close() {
    for (PackedState state : states) {
      if (state != null) {
        state.close();
      }
    }
  }
}
