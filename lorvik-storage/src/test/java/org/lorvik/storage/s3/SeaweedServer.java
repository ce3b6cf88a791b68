package org.lorvik.storage.s3;

import java.io.File;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** A SeaweedFS process on loopback. */
final class SeaweedServer implements AutoCloseable {
  static final String ACCESS_KEY = "test-access-key";
  static final String UNAUTHORIZED_ACCESS_KEY = "other-access-key";
  static final String SECRET_KEY = "test-secret-key";

  private final Process process;
  private final int port;

  SeaweedServer(Path directory) throws IOException {
    Path configuration = directory.resolve("s3.json");
    Files.writeString(
        configuration,
        """
        {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
          "credentials": [{"accessKey": "%s", "secretKey": "%s"}]},
          {"name": "other", "actions": ["Read:other-bucket"],
          "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
        """
            .formatted(ACCESS_KEY, SECRET_KEY, UNAUTHORIZED_ACCESS_KEY, SECRET_KEY));
    List<String> command =
        new ArrayList<>(
            List.of(
                "weed",
                "server",
                "-dir=" + directory,
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=256",
                "-volume.max=32",
                "-volume.minFreeSpace=100MiB",
                "-filer",
                "-filer.localSocket=" + directory.resolve("filer.sock"),
                "-s3",
                "-s3.localSocket=" + directory.resolve("s3.sock"),
                "-s3.port.iceberg=0",
                "-s3.config=" + configuration));
    List<ServerSocket> reservations = new ArrayList<>();
    for (String service : List.of("s3", "master", "volume", "filer")) {
      for (String option : List.of(".port=", ".port.grpc=")) {
        reservations.add(reservePort());
        command.add("-" + service + option + reservations.getLast().getLocalPort());
      }
    }
    port = reservations.getFirst().getLocalPort();
    for (ServerSocket reservation : reservations) {
      reservation.close();
    }
    process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(new File("target/seaweedfs.log"))
            .start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
  }

  /** Below the ephemeral range, so that no other test's socket takes it before the server binds. */
  private static ServerSocket reservePort() throws IOException {
    while (true) {
      try {
        return new ServerSocket(
            ThreadLocalRandom.current().nextInt(10_000, 30_000),
            1,
            InetAddress.getLoopbackAddress());
      } catch (BindException _) {
        // The port is in use.
      }
    }
  }

  static boolean isInstalled() {
    return Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
        .anyMatch(directory -> Files.isExecutable(Path.of(directory, "weed")));
  }

  int getPort() {
    return port;
  }

  boolean isAlive() {
    return process.isAlive();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
