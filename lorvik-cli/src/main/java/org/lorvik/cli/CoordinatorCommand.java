package org.lorvik.cli;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.lorvik.cli.cluster.JavaCommands;
import org.lorvik.client.ClusterFile;
import org.lorvik.engine.http.HttpApiServer;
import org.lorvik.engine.process.ClusterAddresses;
import org.lorvik.engine.process.CoordinatorOptions;
import org.lorvik.engine.process.CoordinatorProcess;
import org.lorvik.storage.Locations;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "coordinator",
    description = "Runs one coordinator in the foreground, for systemd, Kubernetes or Slurm.",
    footer =
        "%nExample:%n  lorvik coordinator --cluster cluster.json --id c0 --data-directory"
            + " /var/lib/lorvik")
final class CoordinatorCommand implements Callable<Integer> {
  static final String HEARTBEAT_HELP =
      "The silence after which a worker counts as lost. Default: "
          + CoordinatorOptions.DEFAULT_HEARTBEAT_TIMEOUT_MILLIS
          + ".";

  @Mixin ConfigOption config = new ConfigOption();

  @Mixin private ClusterOption cluster = new ClusterOption();

  @Option(
      names = "--id",
      required = true,
      paramLabel = "ID",
      description = "This coordinator's id in the cluster file, such as c0.")
  private String id = "";

  @Option(
      names = "--data-directory",
      required = true,
      paramLabel = "DIRECTORY",
      description = "A local directory for the replicated state.")
  private Path dataDirectory = Path.of("");

  @Option(
      names = "--bind-host",
      paramLabel = "HOST",
      converter = Converters.Host.class,
      description = "The address to listen on. Default: its host in the cluster file.")
  private @Nullable String bindHost;

  @Option(
      names = "--heartbeat-timeout-ms",
      paramLabel = "MS",
      converter = Converters.PositiveLong.class,
      description = HEARTBEAT_HELP + " Without this option, a dead machine is detected within 1 s.")
  private @Nullable Long heartbeatTimeoutMillis;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterFile file = ClusterFile.readFile(cluster.path);
    ClusterAddresses addresses = ClusterAddresses.fromFile(file);
    UsageException.checkChoice(
        "--id", id, file.coordinators().stream().map(ClusterFile.Coordinator::id).toList());
    ClusterFile.Coordinator address = addresses.getCoordinator(id);
    String host = Objects.requireNonNullElse(bindHost, address.host());
    String storage = Locations.normalizeWritableLocation(file.storage());
    Long localTimeoutMillis = Long.getLong(JavaCommands.LOCAL_TIMEOUT_PROPERTY);
    long defaultTimeoutMillis =
        Objects.requireNonNullElse(
            localTimeoutMillis, CoordinatorOptions.DEFAULT_HEARTBEAT_TIMEOUT_MILLIS);
    var options =
        new CoordinatorOptions(
            id,
            addresses,
            host,
            dataDirectory.toAbsolutePath(),
            storage,
            file.secret(),
            file.id(),
            Objects.requireNonNullElse(heartbeatTimeoutMillis, defaultTimeoutMillis),
            /* probesHosts= */ heartbeatTimeoutMillis == null && localTimeoutMillis == null,
            /* probesProcesses= */ heartbeatTimeoutMillis == null,
            JavaCommands.createMasterCommand(dataDirectory.toAbsolutePath()));
    try (CoordinatorProcess process = CoordinatorProcess.startCoordinator(options);
        var _ =
            HttpApiServer.startServer(
                new InetSocketAddress(host, address.httpPort()),
                file,
                process.getService(),
                process.getStorage())) {
      Thread.currentThread().join();
    }
    return 0;
  }
}
