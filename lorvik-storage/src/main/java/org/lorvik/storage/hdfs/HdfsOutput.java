package org.lorvik.storage.hdfs;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.OptionalInt;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileChecksum;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.client.HdfsDataOutputStream;
import org.jspecify.annotations.Nullable;
import org.lorvik.storage.AtomicOutput;
import org.lorvik.storage.Durability;
import org.lorvik.storage.TemporaryNames;

/** Writes an HDFS file under a temporary name and renames it on commit. */
final class HdfsOutput extends AtomicOutput {
  /** The number that MapReduce uses for the files that every task reads. */
  private static final short BROADCAST_REPLICA_COUNT = 10;

  private final DistributedFileSystem fileSystem;
  private final short defaultReplicaCount;
  private final short replicaCount;
  private final Path path;
  private final Path temporaryPath;
  private final FSDataOutputStream stream;
  private final byte[] buffer = new byte[64 << 10];

  HdfsOutput(
      String location,
      DistributedFileSystem fileSystem,
      @Nullable FilteredClient filteredClient,
      Path path,
      Durability durability,
      boolean createsParents)
      throws IOException {
    super(location);
    this.fileSystem = fileSystem;
    this.path = path;
    temporaryPath = new Path(path.getParent(), TemporaryNames.createName());
    defaultReplicaCount = fileSystem.getDefaultReplication(path);
    replicaCount =
        durability == Durability.BROADCAST
            ? (short) Math.max(defaultReplicaCount, BROADCAST_REPLICA_COUNT)
            : defaultReplicaCount;
    stream =
        filteredClient == null
            ? createTemporaryFile(createsParents)
            : filteredClient.createFile(temporaryPath, replicaCount, createsParents);
  }

  private FSDataOutputStream createTemporaryFile(boolean createsParents) throws IOException {
    // An erasure-coded file is never synced, so the file is replicated in any directory.
    var builder = fileSystem.createFile(temporaryPath).replicate().replication(replicaCount);
    if (createsParents) {
      builder.recursive();
    }
    // Each DataNode syncs a block before it acknowledges the block's end, so close needs no hsync.
    return builder.syncBlock().build();
  }

  @Override
  protected void appendContent(MemorySegment source) throws IOException {
    for (long position = 0; position < source.byteSize(); position += buffer.length) {
      int size = (int) Math.min(buffer.length, source.byteSize() - position);
      MemorySegment.copy(source, ValueLayout.JAVA_BYTE, position, buffer, 0, size);
      stream.write(buffer, 0, size);
    }
  }

  @Override
  protected void publishContent() throws IOException {
    if (replicaCount > defaultReplicaCount) {
      limitReplication();
    }
    // Temporary files are synced too. The NameNode records their blocks durably, and would stay in
    // safe mode after a power loss if the DataNodes had lost them.

    stream.close();
    fileSystem.rename(temporaryPath, path, Options.Rename.OVERWRITE);
  }

  /** Keeps the file from being under-replicated in a cluster with few DataNodes. */
  private void limitReplication() throws IOException {
    stream.hflush();
    int pipelineLength = ((HdfsDataOutputStream) stream).getCurrentBlockReplication();
    if (pipelineLength < replicaCount) {
      fileSystem.setReplication(
          temporaryPath, (short) Math.max(defaultReplicaCount, pipelineLength));
    }
  }

  /** A DataNode combines the checksums that the write pipeline has verified against the data. */
  @Override
  public OptionalInt findStoredChecksum() {
    try {
      FileChecksum checksum = fileSystem.getFileChecksum(path);
      return checksum != null && checksum.getAlgorithmName().equals("COMPOSITE-CRC32C")
          ? OptionalInt.of(ByteBuffer.wrap(checksum.getBytes()).getInt())
          : OptionalInt.empty();
    } catch (IOException _) {
      // Old DataNodes refuse the request. A read of the file reports any other cause.
      return OptionalInt.empty();
    }
  }

  @Override
  protected void discardContent() throws IOException {
    try {
      stream.close();
    } catch (IOException exception) {
      // The stream is released either way, and its content is not needed.
    }
    fileSystem.delete(temporaryPath, /* recursive= */ false);
  }
}
