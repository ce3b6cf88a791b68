package org.lorvik.storage.hdfs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Path;
import java.security.PrivilegedExceptionAction;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DFSOutputStream;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.apache.hadoop.hdfs.client.HdfsDataInputStream;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.server.namenode.AuditLogger;
import org.apache.hadoop.ipc.RetriableException;
import org.apache.hadoop.ipc.StandbyException;
import org.apache.hadoop.security.AccessControlException;
import org.apache.hadoop.security.UserGroupInformation;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.lorvik.storage.Durability;
import org.lorvik.storage.PermanentStorageException;
import org.lorvik.storage.RoutingStorage;
import org.lorvik.storage.StorageContract;
import org.lorvik.storage.StorageOutput;

@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class HdfsStorageTest extends StorageContract {
  private final RoutingStorage routingStorage = new RoutingStorage();
  private MiniDFSCluster cluster;

  @BeforeAll
  void startCluster(@TempDir Path root) throws IOException {
    Configuration configuration = new HdfsConfiguration();
    // Every pipeline has all three DataNodes, whatever their load.
    configuration.setBoolean("dfs.namenode.redundancy.considerLoad", false);
    configuration.set("dfs.namenode.audit.loggers", AttributeFault.class.getName());
    cluster = new MiniDFSCluster.Builder(configuration, root.toFile()).numDataNodes(3).build();
    cluster.waitActive();
    storage = routingStorage;
    rootDirectory = "hdfs://127.0.0.1:" + cluster.getNameNodePort() + "/root";
  }

  @AfterAll
  void stopCluster() {
    routingStorage.close();
    if (cluster != null) {
      cluster.shutdown();
    }
  }

  @Test
  void broadcastFileRequestsNoMoreReplicasThanThereAreDataNodes() throws IOException {
    String location = rootDirectory + "/broadcast";
    try (StorageOutput output = storage.createFile(location, Durability.BROADCAST)) {
      output.write(new byte[] {1, 2});
      output.commit();
    }

    assertThat(storage.readFile(location)).containsExactly(1, 2);
    assertThat(
            cluster
                .getFileSystem()
                .getFileStatus(new org.apache.hadoop.fs.Path(location))
                .getReplication())
        .isEqualTo((short) 3);
  }

  @Test
  void resolvesAliasesOfNameNode() throws IOException {
    assertThat(storage.resolveLocation(file.replace("127.0.0.1", "localhost"))).isEqualTo(file);
    // Resolving sends no request.
    assertThat(storage.resolveLocation("hdfs://localhost/a")).isEqualTo("hdfs://127.0.0.1:8020/a");
  }

  @Test
  void siteConfigurationApplies() throws IOException {
    storage.writeFile(file, createContent(1));
    var status = cluster.getFileSystem().getFileStatus(new org.apache.hadoop.fs.Path(file));
    assertThat(status.getBlockSize()).isEqualTo(4 << 20);
  }

  @Test
  void errorOmitsStackTraceOfServer() throws IOException {
    storage.writeFile(file, createContent(1));
    cluster.getFileSystem().setQuota(new org.apache.hadoop.fs.Path(directory), 1, Long.MAX_VALUE);

    assertThatThrownBy(() -> storage.writeFile(file + "-2", createContent(1)))
        .hasMessageContaining("quota")
        .hasMessageNotContaining("\tat ");
  }

  @Test
  void deniedAccessIsNotAnOutage() throws Exception {
    storage.writeFile(file, createContent(1));
    cluster
        .getFileSystem()
        .setPermission(new org.apache.hadoop.fs.Path(directory), new FsPermission("700"));
    try (HdfsStorage otherStorage = new HdfsStorage()) {
      for (PrivilegedExceptionAction<?> action :
          List.<PrivilegedExceptionAction<?>>of(
              () -> otherStorage.getStatus(file),
              () -> otherStorage.listDirectory(directory),
              () -> otherStorage.readFile(file))) {
        assertThatThrownBy(() -> UserGroupInformation.createRemoteUser("other").doAs(action))
            .hasCauseInstanceOf(AccessDeniedException.class);
      }
    }
  }

  @Test
  void markerReportsOnlyTransientAttributeFailures() throws IOException {
    try {
      for (Function<String, IOException> factory :
          List.<Function<String, IOException>>of(StandbyException::new, RetriableException::new)) {
        AttributeFault.failureFactory = factory;
        assertThatThrownBy(() -> storage.writeMarker(file, "identity"))
            .isExactlyInstanceOf(IOException.class)
            .hasMessageContaining("injected");
        assertThatThrownBy(() -> storage.readIdentity(file))
            .isExactlyInstanceOf(IOException.class)
            .hasMessageContaining("injected");
      }
      // A NameNode with disabled extended attributes throws a plain IOException.
      AttributeFault.failureFactory = IOException::new;
      storage.writeMarker(file, "identity");
      assertThat(storage.readIdentity(file)).contains("inode");
    } finally {
      AttributeFault.failureFactory = null;
    }
  }

  /** Makes the NameNode answer requests for extended attributes with an exception. */
  public static final class AttributeFault implements AuditLogger {
    private static volatile Function<String, IOException> failureFactory;

    @Override
    public void initialize(Configuration configuration) {}

    @Override
    public void logAuditEvent(
        boolean isAllowed,
        String user,
        InetAddress address,
        String command,
        String source,
        String target,
        FileStatus status) {
      if (failureFactory != null && command.contains("XAttr")) {
        AttributeFault.<RuntimeException>throwFailure();
      }
    }

    @SuppressWarnings("unchecked") // The interface declares no checked exception.
    private static <T extends Exception> void throwFailure() throws T {
      throw (T) failureFactory.apply("injected");
    }
  }

  @Test
  void skipsUncommittedFileOfAnotherUser() throws Exception {
    try (StorageOutput output = storage.createFile(file, Durability.DURABLE);
        HdfsStorage otherStorage = new HdfsStorage()) {
      cluster
          .getFileSystem()
          .setPermission(new org.apache.hadoop.fs.Path(directory), new FsPermission("1777"));
      PrivilegedExceptionAction<?> deletion =
          () -> {
            otherStorage.deleteUncommittedFiles(directory);
            return true;
          };
      UserGroupInformation.createRemoteUser("other").doAs(deletion);
      output.commit();
    }
    assertThat(storage.getStatus(file)).isPresent();
  }

  @Test
  void erasureCodedFileIsReadAndCommitIsReplicated() throws IOException {
    var fileSystem = cluster.getFileSystem();
    var path = new org.apache.hadoop.fs.Path(file);
    byte[] content = createContent(LARGE_SIZE);
    writeErasureCodedFile(file, content);

    assertThat(storage.readFile(file)).isEqualTo(content);
    assertThat(readRange(file, 3, 5 << 20))
        .isEqualTo(Arrays.copyOfRange(content, 3, 3 + (5 << 20)));
    byte[] range = new byte[100];
    storage.readImmutableRange(file, LARGE_SIZE - 100, MemorySegment.ofArray(range));
    assertThat(range).isEqualTo(Arrays.copyOfRange(content, LARGE_SIZE - 100, LARGE_SIZE));

    // DataNodes sync only replicated blocks.
    storage.writeFile(file, createContent(100));
    assertThat(fileSystem.getFileStatus(path).isErasureCoded()).isFalse();
    assertThat(fileSystem.getFileStatus(path).getReplication()).isEqualTo((short) 3);
  }

  /** With Hadoop's defaults, the write blocks for minutes. */
  @Test
  @Timeout(60)
  void nameserviceWithoutNameNodeIsAnOutage() throws IOException {
    // A socket that is bound but does not listen refuses connections.
    try (Socket first = new Socket();
        Socket second = new Socket()) {
      first.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      second.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      System.setProperty("test.first.port", String.valueOf(first.getLocalPort()));
      System.setProperty("test.second.port", String.valueOf(second.getLocalPort()));

      assertThatThrownBy(() -> storage.writeFile("hdfs://stopped/file", createContent(1)))
          .isExactlyInstanceOf(IOException.class)
          .hasMessageContainingAll("hdfs://stopped/file", "Connection refused");
    }
  }

  @Test
  void filteredClientUsesUnreachableDataNodeOnlyAsLastResort() throws IOException {
    var fileSystem = cluster.getFileSystem();
    var path = new org.apache.hadoop.fs.Path(file);
    int port = cluster.getDataNodes().getFirst().getXferPort();
    byte[] content = createContent(100);
    storage.writeFile(file, content);
    try (var withoutOne = new FilteredClient(fileSystem, () -> node -> node.getXferPort() == port);
        var withoutTwo = new FilteredClient(fileSystem, () -> node -> node.getXferPort() != port);
        var withoutAll = new FilteredClient(fileSystem, () -> _ -> true)) {
      // The NameNode shuffles the replicas for each open.
      for (int attempt = 0; attempt < 10; attempt++) {
        try (var input = (HdfsDataInputStream) withoutTwo.openFile(path)) {
          assertThat(input.readAllBytes()).isEqualTo(content);
          assertThat(input.getCurrentDatanode().getXferPort()).isEqualTo(port);
        }
      }
      assertThat(writeBlock(withoutOne, path.suffix("1")))
          .hasSize(2)
          .doesNotContain("127.0.0.1:" + port);
      assertThat(writeBlock(withoutTwo, path.suffix("2"))).hasSize(3).contains("127.0.0.1:" + port);
      assertThat(writeBlock(withoutAll, path.suffix("3"))).hasSize(3);
    }
  }

  /** Returns the addresses of the block's pipeline. */
  private static List<String> writeBlock(FilteredClient client, org.apache.hadoop.fs.Path path)
      throws IOException {
    try (var output = client.createFile(path, (short) 3, /* createsParents= */ false)) {
      output.write(1);
      output.hflush();
      return Arrays.stream(((DFSOutputStream) output.getWrappedStream()).getPipeline())
          .map(DatanodeInfo::getXferAddr)
          .toList();
    }
  }

  @Test
  void kerberosFailureIsNamed() {
    assertThat(
            HdfsStorage.translateDenial(
                file,
                new AccessControlException(
                    "SIMPLE authentication is not enabled.  Available:[TOKEN, KERBEROS]")))
        .isInstanceOf(PermanentStorageException.class)
        .hasMessageContaining("requires Kerberos");
    assertThat(
            HdfsStorage.translateDenial(
                file,
                new AccessControlException("Client cannot authenticate via:[TOKEN, KERBEROS]")))
        .isExactlyInstanceOf(IOException.class)
        .hasMessageContaining("no valid ticket");
  }

  /** Runs last, since it removes a DataNode that is in every pipeline. */
  @Test
  @Order(Integer.MAX_VALUE)
  void writerAndReaderSurviveDataNodeFailure() throws IOException {
    byte[] content = createContent(LARGE_SIZE);
    String stripedFile = directory + "/striped/file";
    writeErasureCodedFile(stripedFile, content);
    InetSocketAddress address = cluster.getDataNodes().getFirst().getXferAddress();
    try (StorageOutput output = storage.createFile(file, Durability.DURABLE)) {
      // More than the client can queue, so the pipeline is open when the DataNode stops.
      output.write(content, 0, 15 << 20);
      cluster.stopDataNode(0);
      output.write(content, 15 << 20, LARGE_SIZE - (15 << 20));
      output.commit();
    }
    assertThat(storage.readFile(file)).isEqualTo(content);
    assertThat(storage.readFile(stripedFile)).isEqualTo(content);
    assertThat(readRange(stripedFile, 0, LARGE_SIZE)).isEqualTo(content);

    // Connections to this socket are established and never answered.
    try (ServerSocket silentDataNode = new ServerSocket()) {
      silentDataNode.setReuseAddress(true);
      silentDataNode.bind(address, 1000);
      silentDataNode.setSoTimeout(1);
      // The NameNode shuffles the replicas, so read until the silent one was tried.
      do {
        assertThat(readRange(file, 0, 100)).isEqualTo(Arrays.copyOf(content, 100));
      } while (!hasPendingConnection(silentDataNode));
    }
  }

  private void writeErasureCodedFile(String location, byte[] content) throws IOException {
    var fileSystem = cluster.getFileSystem();
    var path = new org.apache.hadoop.fs.Path(location);
    fileSystem.mkdirs(path.getParent());
    fileSystem.enableErasureCodingPolicy("XOR-2-1-1024k");
    fileSystem.setErasureCodingPolicy(path.getParent(), "XOR-2-1-1024k");
    try (var output = fileSystem.create(path)) {
      output.write(content);
    }
    assertThat(fileSystem.getFileStatus(path).isErasureCoded()).isTrue();
  }

  private static boolean hasPendingConnection(ServerSocket listener) throws IOException {
    try {
      listener.accept().close();
      return true;
    } catch (SocketTimeoutException exception) {
      return false;
    }
  }
}
