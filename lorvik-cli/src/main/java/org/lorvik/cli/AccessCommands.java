package org.lorvik.cli;

import java.security.cert.CertificateEncodingException;
import java.util.Base64;
import java.util.Comparator;
import java.util.concurrent.Callable;
import org.lorvik.client.ClusterFile;
import org.lorvik.client.LorvikException;
import org.lorvik.engine.process.ClusterAddresses;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The subcommands of {@code cluster} that give browsers and monitoring read access. */
final class AccessCommands {
  private AccessCommands() {}

  @Command(
      name = "dashboard",
      description = "Prints a read-only link to each coordinator's dashboard, live ones first.")
  static final class Dashboard implements Callable<Integer> {
    @Mixin private ClusterOption cluster = new ClusterOption();

    @Override
    public Integer call() throws InterruptedException {
      ClusterFile file = ClusterFile.readFile(cluster.path);
      // A browser never sends the fragment, so the token reaches no server's or proxy's log.
      String fragment = "/#token=" + ClusterFile.deriveReadToken(file.secret());
      cluster.createClient().getClusterStatus().coordinators().stream()
          .sorted(
              Comparator.comparingInt(
                  member -> member.role().equals("leader") ? 0 : member.alive() ? 1 : 2))
          .map(member -> ClusterAddresses.fromFile(file).getCoordinator(member.id()))
          .forEach(coordinator -> System.out.println(file.getUrl(coordinator) + fragment));

      return 0;
    }
  }

  @Command(name = "token", description = "Prints the read-only token, such as for Prometheus.")
  static final class Token implements Runnable {
    @Mixin private ClusterOption cluster = new ClusterOption();

    @Override
    public void run() {
      System.out.println(ClusterFile.deriveReadToken(ClusterFile.readFile(cluster.path).secret()));
    }
  }

  @Command(name = "certificate", description = "Prints the HTTP API's TLS certificate as PEM.")
  static final class Certificate implements Callable<Integer> {
    @Mixin private ClusterOption cluster = new ClusterOption();

    @Override
    public Integer call() throws CertificateEncodingException {
      ClusterFile file = ClusterFile.readFile(cluster.path);
      if (!file.tls()) {
        throw new LorvikException("the cluster " + cluster.path + " was created without --tls");
      }
      System.out.printf(
          "-----BEGIN CERTIFICATE-----%n%s%n-----END CERTIFICATE-----%n",
          Base64.getMimeEncoder(64, new byte[] {'\n'})
              .encodeToString(file.deriveHttpTls().certificate().getEncoded()));
      return 0;
    }
  }
}
