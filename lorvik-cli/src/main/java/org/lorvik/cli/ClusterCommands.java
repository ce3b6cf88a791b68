package org.lorvik.cli;

import static org.lorvik.cli.UsageException.checkUsage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lorvik.cli.cluster.ClusterDirectory;
import org.lorvik.cli.cluster.ClusterSettings;
import org.lorvik.cli.cluster.FinalCheckpoint;
import org.lorvik.cli.cluster.LocalCluster;
import org.lorvik.cli.cluster.TemporaryCluster;
import org.lorvik.client.ClusterStatus;
import org.lorvik.client.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "cluster",
    description = "Starts, inspects, resizes and stops clusters.",
    subcommands = {
      ClusterInitCommand.class,
      AccessCommands.Dashboard.class,
      AccessCommands.Token.class,
      AccessCommands.Certificate.class
    },
    synopsisSubcommandLabel = "COMMAND")
final class ClusterCommands {
  static final String TLS_HELP = "Encrypt every connection, including the HTTP API.";

  @Command(
      name = "start",
      description = {
        "Starts a cluster on this machine, and returns when every process is ready.",
        "On an existing directory, starts the processes that are not running, and the jobs resume."
            + " Omitted options keep their values."
      },
      footer = "%nExample:%n  lorvik cluster start --directory cluster --workers 4")
  void startCluster(
      @Option(
              names = "--directory",
              required = true,
              paramLabel = "C",
              description = "The directory for the cluster's secret, logs and data.")
          Path directory,
      @Option(
              names = "--workers",
              paramLabel = "N",
              converter = Converters.PositiveInteger.class,
              description = "The worker count. Default: a few that use all cores.")
          int workerCount,
      @Option(
              names = "--coordinators",
              paramLabel = "N",
              converter = Converters.PositiveInteger.class,
              description = "1 (default), 3 or 5.")
          int coordinatorCount,
      @Option(
              names = "--storage",
              paramLabel = "URI",
              converter = Converters.WritableLocation.class,
              description = "Durable storage for checkpoints. Default: C/storage.")
          @Nullable String storage,
      @Mixin ResourceOptions resources,
      @Option(
              names = "--heartbeat-timeout-ms",
              paramLabel = "MS",
              converter = Converters.PositiveLong.class,
              description = CoordinatorCommand.HEARTBEAT_HELP)
          long heartbeatTimeoutMillis,
      @Option(names = "--tls", description = TLS_HELP) boolean usesTls)
      throws IOException, InterruptedException {
    checkUsage(
        Set.of(0, 1, 3, 5).contains(coordinatorCount),
        "--coordinators must be 1, 3 or 5, but is " + coordinatorCount);
    new LocalCluster(new ClusterDirectory(directory))
        .startCluster(
            new ClusterSettings(
                workerCount,
                coordinatorCount,
                storage,
                resources.getResources(),
                heartbeatTimeoutMillis,
                usesTls));
    System.err.println("The cluster in " + directory + " is ready");
  }

  @Command(name = "status", description = "Shows the coordinators and workers.")
  void showStatus(
      @Mixin ClusterOption cluster,
      @Option(names = "--json", description = "Print JSON.") boolean isJson)
      throws InterruptedException {
    ClusterStatus status = cluster.createClient().getClusterStatus();
    System.out.println(isJson ? Json.GSON.toJson(status) : StatusText.formatCluster(status));
  }

  @Command(
      name = "add-workers",
      description = "Starts more workers, with new ids, in a cluster on this machine.")
  void addWorkers(
      @Mixin ClusterOption cluster,
      @Option(
              names = "--count",
              required = true,
              paramLabel = "N",
              converter = Converters.PositiveInteger.class,
              description = "How many workers to add.")
          int count,
      @Mixin ResourceOptions resources)
      throws IOException, InterruptedException {
    List<String> ids =
        new LocalCluster(ClusterDirectory.findExisting(cluster.path))
            .addWorkers(count, resources.getResources());
    System.err.println("Added " + String.join(", ", ids));
  }

  @Command(
      name = "drain",
      description = "Moves a worker's partitions to other workers, and assigns it no more work.")
  void drainWorker(
      @Parameters(paramLabel = "WORKER", description = "The worker id.") String workerId,
      @Mixin ClusterOption cluster)
      throws InterruptedException {
    cluster.createClient().drainWorker(workerId);
    System.err.println(
        "Draining "
            + workerId
            + "; it can be stopped once 'cluster status' shows no partitions on it");
  }

  @Command(
      name = "stop",
      description =
          "Stops a cluster on this machine after a checkpoint of each job. Its jobs resume"
              + " at the next 'cluster start'.")
  void stopCluster(@Mixin ClusterOption cluster) throws IOException, InterruptedException {
    ClusterDirectory directory = ClusterDirectory.findExisting(cluster.path);
    FinalCheckpoint.awaitCheckpoint(
            directory, () -> System.err.println("Waiting for the checkpoints of the jobs"))
        .ifPresent(cause -> System.err.println("A job may repeat supersteps: " + cause));
    int count = new LocalCluster(directory).stopCluster();
    System.err.println(
        count == 0 ? "The cluster is not running" : "Stopped " + count + " processes");
  }

  @Command(
      name = "dispose",
      hidden = true,
      description = "Removes a temporary cluster whose command has died.")
  void disposeCluster(@Parameters(paramLabel = "C", description = "Its directory.") Path directory)
      throws IOException, InterruptedException {
    TemporaryCluster.disposeCluster(directory);
  }
}
