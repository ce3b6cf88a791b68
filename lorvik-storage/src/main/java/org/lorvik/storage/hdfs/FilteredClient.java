package org.lorvik.storage.hdfs;

import java.io.Closeable;
import java.io.IOException;
import java.util.EnumSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;

/** Opens the files of one file system through a {@link DataNodeFilter}. */
final class FilteredClient implements Closeable {
  private final DistributedFileSystem fileSystem;
  private final DFSClient client;

  FilteredClient(
      DistributedFileSystem fileSystem, Supplier<Predicate<DatanodeInfo>> matcherSupplier)
      throws IOException {
    this.fileSystem = fileSystem;
    var nameNode =
        DataNodeFilter.decorateNameNode(fileSystem.getClient().getNamenode(), matcherSupplier);
    client = new DFSClient(null, nameNode, fileSystem.getConf(), null);
  }

  FSDataInputStream openFile(Path path) throws IOException {
    // Only the file system's own client can find the key provider of an encrypted file.
    return fileSystem.getClient().createWrappedInputStream(client.open(path.toUri().getPath()));
  }

  /** Creates a replicated file whose blocks are synced. */
  FSDataOutputStream createFile(Path path, short replicaCount, boolean createsParents)
      throws IOException {
    var stream =
        client.create(
            path.toUri().getPath(),
            FsPermission.getFileDefault(),
            EnumSet.of(CreateFlag.CREATE, CreateFlag.SYNC_BLOCK, CreateFlag.SHOULD_REPLICATE),
            createsParents,
            replicaCount,
            fileSystem.getDefaultBlockSize(path),
            /* progress= */ null,
            client.getConf().getIoBufferSize(),
            /* checksumOpt= */ null);
    return fileSystem.getClient().createWrappedOutputStream(stream, null);
  }

  @Override
  public void close() throws IOException {
    client.close();
  }
}
