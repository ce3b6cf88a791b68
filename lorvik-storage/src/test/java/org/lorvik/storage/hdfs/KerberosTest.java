package org.lorvik.storage.hdfs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.kerby.kerberos.kerb.server.SimpleKdcServer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lorvik.storage.RoutingStorage;

/** Runs clients in child processes, since Hadoop reads their credentials from the environment. */
final class KerberosTest {
  private static final String PRINCIPAL = "hdfs/localhost@LORVIK.TEST";
  private static final String PASSWORD = "test-password";
  private static final String CONTENT = "authenticated content";

  @TempDir private static Path directory;
  private static SimpleKdcServer kdc;
  private static MiniDFSCluster cluster;

  /** Writes the file at the location in its argument, and prints what it reads from it. */
  static final class ClientMain {
    private ClientMain() {}

    public static void main(String[] arguments) throws IOException {
      try (RoutingStorage storage = new RoutingStorage()) {
        storage.getStatus(arguments[0]);
        storage.writeFile(arguments[0], CONTENT.getBytes(UTF_8));
        // The read uses FilteredClient, which must authenticate too.
        storage.setUnreachableHosts(Set.of("127.0.0.2"));
        System.out.println(new String(storage.readFile(arguments[0]), UTF_8));
      }
    }
  }

  @BeforeAll
  static void startCluster() throws Exception {
    startKdc();
    Configuration site = new Configuration(/* loadDefaults= */ false);
    site.set("hadoop.security.authentication", "kerberos");
    site.set("dfs.namenode.kerberos.principal", PRINCIPAL);
    site.set("dfs.data.transfer.protection", "authentication");
    try (var output = Files.newOutputStream(directory.resolve("core-site.xml"))) {
      site.writeXml(output);
    }
    Configuration configuration = new HdfsConfiguration();
    configuration.addResource(site);
    for (String role : List.of("namenode", "datanode")) {
      configuration.set("dfs." + role + ".kerberos.principal", PRINCIPAL);
      configuration.set("dfs." + role + ".keytab.file", directory + "/keytab");
    }
    configuration.set("dfs.web.authentication.kerberos.principal", PRINCIPAL);
    configuration.set("hadoop.security.auth_to_local", "RULE:[2:$1]");
    configuration.setBoolean("dfs.block.access.token.enable", true);
    configuration.setBoolean("ignore.secure.ports.for.testing", true);
    UserGroupInformation.reset();
    UserGroupInformation.setConfiguration(configuration);

    cluster = new MiniDFSCluster.Builder(configuration, directory.resolve("hdfs").toFile()).build();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    if (cluster != null) {
      cluster.shutdown();
    }
    UserGroupInformation.reset();
    kdc.stop();
    System.clearProperty("java.security.krb5.conf");
  }

  @Test
  void authenticatesWithKeytab() throws Exception {
    assertThat(runClient(Map.of("KRB5PRINCIPAL", PRINCIPAL, "KRB5KEYTAB", directory + "/keytab")))
        .contains(CONTENT);
  }

  @Test
  void authenticatesWithTicketCache() throws Exception {
    Path cache = directory.resolve("tickets");
    kdc.getKrbClient()
        .storeTicket(kdc.getKrbClient().requestTgt(PRINCIPAL, PASSWORD), cache.toFile());
    assertThat(runClient(Map.of("KRB5CCNAME", cache.toString()))).contains(CONTENT);
  }

  @Test
  void reportsMissingTicketAsTransientError() throws Exception {
    assertThat(runClient(Map.of()))
        .contains("the process has no valid ticket")
        .doesNotContain("PermanentStorageException", CONTENT);
  }

  private static void startKdc() throws Exception {
    kdc = new SimpleKdcServer();
    kdc.setWorkDir(directory.toFile());
    kdc.setKdcRealm("LORVIK.TEST");
    kdc.setKdcHost("localhost");
    kdc.setAllowUdp(false);
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      kdc.setKdcTcpPort(socket.getLocalPort());
    }
    // Also writes krb5.conf, and sets the system property java.security.krb5.conf.
    kdc.init();
    kdc.start();
    kdc.createPrincipal(PRINCIPAL, PASSWORD);
    kdc.exportPrincipal(PRINCIPAL, directory.resolve("keytab").toFile());
  }

  /** Returns the stdout and stderr of a ClientMain with these environment variables. */
  private static String runClient(Map<String, String> credentials) throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(
            System.getProperty("java.home") + "/bin/java",
            "-XX:TieredStopAtLevel=1",
            "-Djava.security.krb5.conf=" + System.getProperty("java.security.krb5.conf"),
            "-cp",
            System.getProperty("java.class.path"),
            ClientMain.class.getName(),
            "hdfs://127.0.0.1:" + cluster.getNameNodePort() + "/file");
    builder.environment().put("HADOOP_CONF_DIR", directory.toString());
    builder.environment().put("KRB5CCNAME", directory + "/absent");
    builder.environment().putAll(credentials);
    try (var output = builder.redirectErrorStream(true).start().getInputStream()) {
      return new String(output.readAllBytes(), UTF_8);
    }
  }
}
