package org.lorvik.cli;

import static org.lorvik.cli.UsageException.checkUsage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import org.lorvik.cli.cluster.ClusterFiles;
import org.lorvik.client.ClusterFile;
import org.lorvik.client.LorvikException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    description =
        "Writes a cluster file with a new secret, for 'coordinator' and 'worker' on any machines.",
    footer =
        "%nExample:%n  lorvik cluster init --file cluster.json --hosts host1,host2,host3"
            + " --storage /mnt/shared/lorvik")
final class ClusterInitCommand implements Callable<Integer> {
  private static final int PORTS_PER_COORDINATOR = 3;

  @Option(
      names = "--file",
      required = true,
      paramLabel = "FILE",
      description = "The file to create, with mode 600.")
  private Path file = Path.of("");

  @Option(
      names = "--hosts",
      required = true,
      split = ",",
      paramLabel = "HOST",
      converter = Converters.Host.class,
      description = "The hosts of coordinators c0, c1, ...: 1, 3 or 5 of them.")
  private List<String> hosts = new ArrayList<>();

  @Option(
      names = "--storage",
      required = true,
      paramLabel = "URI",
      converter = Converters.WritableLocation.class,
      description = "Durable storage that every machine reaches.")
  private String storage = "";

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      converter = Converters.Port.class,
      description =
          "The first of a coordinator's 3 ports: HTTP, workers, Raft. Default: ${DEFAULT-VALUE}.")
  private int basePort = 7400;

  @Option(names = "--tls", description = "Encrypt every connection. This is the default.")
  private boolean requiresFullTls;

  @Option(
      names = "--plain-frames",
      description =
          "Do not encrypt the data between workers, which saves CPU time. Use it only if nobody can"
              + " alter their traffic.")
  private boolean usesPlainFrames;

  @Override
  public Integer call() throws IOException {
    checkUsage(
        !(requiresFullTls && usesPlainFrames), "--tls and --plain-frames exclude each other");
    checkUsage(
        Set.of(1, 3, 5).contains(hosts.size()),
        "--hosts must name 1, 3 or 5 hosts, but is " + hosts);
    List<ClusterFile.Coordinator> coordinators = new ArrayList<>();
    for (int index = 0; index < hosts.size(); index++) {
      String host = hosts.get(index);
      Optional<String> hostError = ClusterFile.findTlsHostError(host);
      checkUsage(hostError.isEmpty(), "--hosts: " + hostError.orElse(""));
      int maxBasePort =
          ClusterFile.MAX_PORT + 1 - PORTS_PER_COORDINATOR * Collections.frequency(hosts, host);
      checkUsage(
          basePort <= maxBasePort,
          "--base-port must be at most " + maxBasePort + ", but is " + basePort);
      int port =
          basePort + PORTS_PER_COORDINATOR * Collections.frequency(hosts.subList(0, index), host);
      coordinators.add(new ClusterFile.Coordinator("c" + index, host, port + 1, port + 2, port));
    }
    if (Files.exists(file)) {
      throw new LorvikException(file + " exists; replacing it would discard its secret");
    }
    ClusterFiles.writeDocument(
        file,
        ClusterFiles.createCluster(storage, coordinators, /* usesTls= */ true, usesPlainFrames));
    System.err.println("Wrote " + file);
    return 0;
  }
}
