package org.lorvik.storage.hdfs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.lorvik.storage.StorageExceptions.callBackend;
import static org.lorvik.storage.StorageExceptions.createEndOfFileException;
import static org.lorvik.storage.StorageExceptions.createMissingFileException;

import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.lang.foreign.MemorySegment;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.net.URI;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.file.AccessDeniedException;
import java.nio.file.NotDirectoryException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import javax.security.auth.login.LoginException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.crypto.CryptoInputStream;
import org.apache.hadoop.fs.BlockLocation;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DFSStripedInputStream;
import org.apache.hadoop.hdfs.DFSUtilClient;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.HAUtilClient;
import org.apache.hadoop.hdfs.client.HdfsDataInputStream;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.net.NetUtils;
import org.apache.hadoop.security.AccessControlException;
import org.apache.hadoop.security.SecurityUtil;
import org.jspecify.annotations.Nullable;
import org.lorvik.storage.BlockingCall;
import org.lorvik.storage.Durability;
import org.lorvik.storage.FencedDirectories;
import org.lorvik.storage.FileStatus;
import org.lorvik.storage.Locations;
import org.lorvik.storage.PermanentStorageException;
import org.lorvik.storage.RemoteStorage;
import org.lorvik.storage.ReplicatedStorage;
import org.lorvik.storage.Segments;
import org.lorvik.storage.StorageOutput;
import org.lorvik.storage.TemporaryNames;

/** HDFS, configured by {@link HadoopConfiguration}. */
public final class HdfsStorage extends RemoteStorage implements ReplicatedStorage {
  // An open file reads one replica, and each open draws another. Large reads open their file again,
  // which spreads a reload over all replicas (journal/recovery-path.md).
  private static final long MIN_REOPENING_BYTES = 512 << 10;

  private static final int MAX_STRIPED_READ_BYTES = 1 << 20;

  private static final String IDENTITY_ATTRIBUTE = "user.lorvik.identity";

  private static final List<String> TRANSIENT_EXCEPTION_NAMES =
      List.of(
          "org.apache.hadoop.hdfs.server.namenode.SafeModeException",
          "org.apache.hadoop.ipc.ObserverRetryOnActiveException",
          "org.apache.hadoop.ipc.RetriableException",
          "org.apache.hadoop.ipc.StandbyException");

  private final Configuration configuration;
  private final Map<FileSystemKey, DistributedFileSystem> fileSystemsByAuthority = new HashMap<>();
  private final Map<FileSystemKey, FilteredClient> filteredClientsByAuthority = new HashMap<>();

  private volatile OpenFileCache openFiles = new OpenFileCache(this::openFile);
  private volatile Set<String> unreachableHosts = Set.of();

  public HdfsStorage() throws IOException {
    configuration = HadoopConfiguration.loadConfiguration();
    // The default is an MD5 that depends on the block size, and so differs from any of ours.
    configuration.set("dfs.checksum.combine.mode", "COMPOSITE_CRC");
  }

  @Override
  protected Optional<FileStatus> fetchStatus(String location) throws IOException {
    try {
      var status = getFileSystem(location).getFileStatus(toPath(location));
      return Optional.of(convertStatus(location, status));
    } catch (FileNotFoundException exception) {
      return Optional.empty();
    } catch (IOException exception) {
      throw translateFailure(location, exception);
    }
  }

  @Override
  public String resolveLocation(String location) throws IOException {
    String authority = callBackend("resolve", location, () -> resolveAuthority(location));
    return Locations.normalizeLocation(
        "hdfs://" + authority + "/" + Locations.getRelativePath(location));
  }

  /** Returns the NameNode's HA name service if it has one, and otherwise its address and port. */
  private String resolveAuthority(String location) throws IOException {
    DistributedFileSystem fileSystem = getFileSystem(location);
    if (HAUtilClient.isLogicalUri(configuration, fileSystem.getUri())) {
      return fileSystem.getUri().getHost();
    }
    InetSocketAddress address = DFSUtilClient.getNNAddress(fileSystem.getUri());
    for (var nameNode : configuration.getPropsWithPrefix("dfs.namenode.rpc-address.").entrySet()) {
      int serviceEnd = nameNode.getKey().lastIndexOf('.');
      if (serviceEnd > 0
          && nameNode.getValue().endsWith(":" + address.getPort())
          && NetUtils.createSocketAddr(nameNode.getValue()).equals(address)) {
        return nameNode.getKey().substring(0, serviceEnd);
      }
    }
    return SecurityUtil.buildTokenService(address).toString();
  }

  @Override
  protected List<FileStatus> fetchChildren(String location, String namePrefix) throws IOException {
    List<FileStatus> children = new ArrayList<>();
    Path directory = toPath(location);
    try {
      for (var child : getFileSystem(location).listStatus(directory)) {
        if (child.getPath().depth() == directory.depth()) {
          throw new NotDirectoryException(location);
        }
        String name = child.getPath().getName();
        if (name.startsWith(namePrefix)) {
          String childLocation = location + "/" + name;
          children.add(
              child.isSymlink()
                  ? fetchLinkStatus(childLocation)
                  : convertStatus(childLocation, child));
        }
      }
    } catch (FileNotFoundException exception) {
      return List.of();
    } catch (IOException exception) {
      throw translateFailure(location, exception);
    }
    return children;
  }

  @Override
  public boolean isOpenForWriting(String location) throws IOException {
    return callBackend(
        "access",
        location,
        () -> {
          try (var _ = BlockingCall.startRead(location, 0, 0)) {
            DistributedFileSystem fileSystem = getFileSystem(location);
            // For a snapshot, isFileClosed describes the live file, which may have been reopened.
            return !fileSystem.isFileClosed(toPath(location))
                && (!location.contains("/.snapshot/")
                    || mayNeverHaveBeenClosed(fileSystem.getFileStatus(toPath(location))));
          } catch (FileNotFoundException _) {
            return false;
          }
        });
  }

  /** Until its first close, a file has the times of its creation, and a length of whole blocks. */
  private static boolean mayNeverHaveBeenClosed(org.apache.hadoop.fs.FileStatus status) {
    return status.getModificationTime() == status.getAccessTime()
        || status.getLen() % status.getBlockSize() == 0;
  }

  @Override
  public Map<String, Long> countBytesByHost(String location, long offset, long length)
      throws IOException {
    Map<String, Long> bytesByHost = new TreeMap<>();
    for (BlockLocation block :
        callBackend(
            "locate",
            location,
            () -> {
              try {
                return getFileSystem(location)
                    .getFileBlockLocations(toPath(location), offset, length);
              } catch (FileNotFoundException _) {
                // The file's reader decides whether it is required.
                return new BlockLocation[0];
              }
            })) {
      long byteCount =
          Math.min(offset + length, block.getOffset() + block.getLength())
              - Math.max(offset, block.getOffset());
      Stream.concat(
              Arrays.stream(block.getHosts()),
              Arrays.stream(block.getNames()).map(name -> name.substring(0, name.lastIndexOf(':'))))
          .distinct()
          .forEach(host -> bytesByHost.merge(host, byteCount, Long::sum));
    }
    return bytesByHost;
  }

  @Override
  protected InputStream openInput(String location, long offset) throws IOException {
    FSDataInputStream input = openFile(location);
    try {
      if (offset > ((HdfsDataInputStream) input).getVisibleLength()) {
        throw createEndOfFileException(location, offset);
      }
      input.seek(offset);
      return input;
    } catch (IOException | RuntimeException exception) {
      input.close();
      throw exception;
    }
  }

  @Override
  protected boolean readRange(String location, long offset, MemorySegment destination)
      throws IOException {
    try (FSDataInputStream input = openFile(location)) {
      return fillSegment(input, offset, destination);
    }
  }

  @Override
  public void readImmutableRange(String location, long offset, MemorySegment destination)
      throws IOException {
    if (destination.byteSize() >= MIN_REOPENING_BYTES) {
      readFully(location, offset, destination);
    } else if (!callBackend(
        "read", location, () -> openFiles.readRange(location, offset, destination))) {
      throw createEndOfFileException(location, offset + destination.byteSize());
    }
  }

  @Override
  public Optional<String> findChecksum(String location) throws IOException {
    return callBackend(
        "read the checksum of",
        location,
        () ->
            Optional.ofNullable(getFileSystem(location).getFileChecksum(toPath(location)))
                .map(Object::toString));
  }

  @Override
  protected StorageOutput openOutput(String location, Durability durability) throws IOException {
    DistributedFileSystem fileSystem = getFileSystem(location);
    Optional<String> fence = FencedDirectories.findFence(location);
    try {
      return new HdfsOutput(
          location,
          fileSystem,
          findFilteredClient(location),
          toPath(location),
          durability,
          fence.isEmpty());
    } catch (FileNotFoundException exception) {
      for (String parent :
          FencedDirectories.listParents(fence.orElseThrow(() -> exception), location)) {
        // Unlike mkdirs, this requires the parent's parent to exist.
        fileSystem.mkdir(toPath(parent), FsPermission.getDirDefault());
      }
      return new HdfsOutput(
          location,
          fileSystem,
          findFilteredClient(location),
          toPath(location),
          durability,
          /* createsParents= */ false);
    }
  }

  @Override
  public void writeMarker(String location, String identity) throws IOException {
    writeFile(location, new byte[0]);
    callBackend(
        "commit",
        location,
        () -> {
          try (var _ = BlockingCall.startCall(BlockingCall.Operation.WRITE, location, 0)) {
            getFileSystem(location)
                .setXAttr(toPath(location), IDENTITY_ATTRIBUTE, identity.getBytes(UTF_8));
            return true;
          } catch (RemoteException | AccessControlException exception) {
            rethrowTransientFailure(exception);
            // The NameNode has no extended attributes, or refuses this one.
            return false;
          }
        });
  }

  @Override
  public String readIdentity(String location) throws IOException {
    Optional<byte[]> identity =
        callBackend(
            "access",
            location,
            () -> {
              try (var _ = BlockingCall.startRead(location, 0, 0)) {
                return Optional.ofNullable(
                    getFileSystem(location).getXAttrs(toPath(location)).get(IDENTITY_ATTRIBUTE));
              } catch (FileNotFoundException | RemoteException | AccessControlException exception) {
                rethrowTransientFailure(exception);
                return Optional.empty();
              }
            });
    return identity.isPresent() ? new String(identity.get(), UTF_8) : super.readIdentity(location);
  }

  /** Throws {@code failure} if the NameNode may accept a retry of the request. */
  private static void rethrowTransientFailure(IOException failure) throws IOException {
    if (failure instanceof RemoteException remote
        && TRANSIENT_EXCEPTION_NAMES.contains(remote.getClassName())) {
      throw failure;
    }
  }

  @Override
  public void deleteEmptyDirectory(String location) throws IOException {
    if (getStatus(location).map(FileStatus::isDirectory).orElse(false)
        && listDirectory(location).isEmpty()) {
      callBackend(
          "delete",
          location,
          () -> getFileSystem(location).delete(toPath(location), /* recursive= */ false));
    }
  }

  @Override
  protected void prepareMove(String sourceDirectory, String targetDirectory) throws IOException {
    if (!Locations.getAuthority(sourceDirectory).equals(Locations.getAuthority(targetDirectory))) {
      throw new PermanentStorageException(
          "the source " + sourceDirectory + " has a different NameNode");
    }
    // A delayed move out of a deleted child must not recreate its parent.
    if (!sourceDirectory.startsWith(targetDirectory + "/")) {
      getFileSystem(targetDirectory).mkdirs(toPath(targetDirectory));
    }
  }

  @Override
  protected boolean moveFile(String source, String target) throws IOException {
    try {
      getFileSystem(source).rename(toPath(source), toPath(target), Options.Rename.OVERWRITE);
      return true;
    } catch (FileNotFoundException exception) {
      return false;
    }
  }

  @Override
  protected void deleteTree(String location) throws IOException {
    getFileSystem(location).delete(toPath(location), /* recursive= */ true);
  }

  @Override
  protected void discardOutputs(String directory) throws IOException {
    for (FileStatus child : fetchChildren(directory, "")) {
      if (TemporaryNames.isTemporary(child.getName())) {
        try {
          deleteTree(child.location());
        } catch (AccessControlException _) {
          // The file is another user's, in a directory with the sticky bit.
        }
      }
    }
  }

  @Override
  public void setUnreachableHosts(Set<String> hosts) {
    if (!hosts.equals(unreachableHosts)) {
      unreachableHosts = hosts;
      // An open file keeps its order of replicas.
      openFiles = new OpenFileCache(this::openFile);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    for (FilteredClient client : filteredClientsByAuthority.values()) {
      client.close();
    }
    for (FileSystem fileSystem : fileSystemsByAuthority.values()) {
      fileSystem.close();
    }
  }

  /** Returns false if the file ends before {@code destination} is full. */
  static boolean fillSegment(FSDataInputStream input, long offset, MemorySegment destination)
      throws IOException {
    InputStream stream = input.getWrappedStream();
    InputStream blocks =
        stream instanceof CryptoInputStream crypto ? crypto.getWrappedStream() : stream;
    return Segments.fillSegment(
        (buffer, position) ->
            blocks instanceof DFSStripedInputStream
                ? readStripes(input, position, buffer)
                : input.read(position, buffer),
        offset,
        destination);
  }

  /**
   * Reads an erasure-coded file through a new array. Hadoop fills it on other threads, and one
   * whose DataNode is slow may still write to it after the read has returned.
   */
  private static int readStripes(FSDataInputStream input, long offset, ByteBuffer destination)
      throws IOException {
    byte[] bytes = new byte[Math.min(destination.remaining(), MAX_STRIPED_READ_BYTES)];
    int byteCount = input.read(offset, bytes, 0, bytes.length);
    destination.put(bytes, 0, Math.max(0, byteCount));
    return byteCount;
  }

  private FSDataInputStream openFile(String location) throws IOException {
    try {
      FilteredClient client = findFilteredClient(location);
      Path path = toPath(location);
      return client == null ? getFileSystem(location).open(path) : client.openFile(path);
    } catch (FileNotFoundException exception) {
      throw createMissingFileException(location);
    } catch (IOException exception) {
      throw translateFailure(location, exception);
    }
  }

  /** Returns null unless DataNodes should be avoided. */
  private synchronized @Nullable FilteredClient findFilteredClient(String location)
      throws IOException {
    // A second client would not learn that the first has fallen back to simple authentication.
    if (unreachableHosts.isEmpty()
        || configuration.getBoolean("ipc.client.fallback-to-simple-auth-allowed", false)) {
      return null;
    }
    FileSystemKey key = FileSystemKey.createKey(location);
    FilteredClient client = filteredClientsByAuthority.get(key);
    if (client == null) {
      client =
          new FilteredClient(
              getFileSystem(location), () -> DataNodeFilter.matchHosts(unreachableHosts));
      filteredClientsByAuthority.put(key, client);
    }
    return client;
  }

  private synchronized DistributedFileSystem getFileSystem(String location) throws IOException {
    String authority = Locations.getAuthority(location);
    FileSystemKey key = FileSystemKey.createKey(location);
    DistributedFileSystem fileSystem = fileSystemsByAuthority.get(key);
    if (fileSystem == null) {
      URI uri =
          authority.isEmpty()
              ? FileSystem.getDefaultUri(configuration)
              : URI.create("hdfs://" + authority);
      if (!"hdfs".equals(uri.getScheme())) {
        throw new PermanentStorageException(
            "no NameNode: use hdfs://host:port/path, or set fs.defaultFS");
      }
      fileSystem = new DistributedFileSystem();
      try {
        fileSystem.initialize(uri, configuration);
      } catch (IOException exception) {
        throw translateInitializationFailure(exception);
      }
      fileSystemsByAuthority.put(key, fileSystem);
    }
    return fileSystem;
  }

  private static FileStatus convertStatus(String location, org.apache.hadoop.fs.FileStatus status) {
    if (status.isDirectory()) {
      return FileStatus.createDirectory(location, status.getModificationTime());
    }
    String version =
        "inode "
            + ((HdfsFileStatus) status).getFileId()
            + ", mtime "
            + Instant.ofEpochMilli(status.getModificationTime());
    return new FileStatus(
        location, status.getLen(), false, version, "", status.getModificationTime());
  }

  /** Only the network or the credentials can make a failed initialization succeed later. */
  static IOException translateInitializationFailure(IOException failure) {
    Throwable rootCause = failure;
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof SocketException
          || cause instanceof UnknownHostException
          || cause instanceof InterruptedIOException
          || cause instanceof EOFException
          || cause instanceof LoginException) {
        return failure;
      }
      rootCause = cause;
    }
    return new PermanentStorageException(
        "cannot initialize the file system; check HADOOP_CONF_DIR: " + rootCause.getMessage(),
        failure);
  }

  /** Translates a denial among the causes, where the RPC client puts a failed authentication. */
  static IOException translateFailure(String location, IOException failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof AccessControlException denial) {
        return translateDenial(location, denial);
      }
    }
    return failure;
  }

  /** Hadoop has one exception for a denied permission and for a failed authentication. */
  static IOException translateDenial(String location, AccessControlException denial) {
    String reason = String.valueOf(denial.getMessage()).lines().findFirst().orElse("");
    if (reason.contains("SIMPLE authentication is not enabled")) {
      return new PermanentStorageException(
          "the NameNode requires Kerberos; set hadoop.security.authentication to kerberos in"
              + " HADOOP_CONF_DIR/core-site.xml",
          denial);
    }
    // A ticket can be renewed, so the job pauses.
    return reason.contains("Client cannot authenticate")
        ? new IOException(
            "Kerberos authentication failed; the process has no valid ticket: " + reason, denial)
        : new AccessDeniedException(location, null, reason);
  }

  static Path toPath(String location) {
    return new Path(null, null, "/" + Locations.getRelativePath(location));
  }
}
