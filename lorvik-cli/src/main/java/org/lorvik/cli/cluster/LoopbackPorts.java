package org.lorvik.cli.cluster;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.lorvik.client.ClusterFile.Coordinator;
import org.lorvik.client.LorvikException;

/**
 * Chooses coordinator ports at random below Linux's ephemeral range, so that no outgoing connection
 * or worker takes one between the choice and the bind, or while the coordinator is down.
 */
public final class LoopbackPorts {
  static final String HOST = "127.0.0.1";

  private static final int FIRST_PORT = 12_000;
  private static final int END_PORT = 32_000;
  private static final int MAX_ATTEMPT_COUNT = 1000;

  private final Set<Integer> assignedPorts = new HashSet<>();

  /** Returns a coordinator with free ports. */
  public Coordinator createCoordinator(String id) {
    return new Coordinator(id, HOST, choosePort(), choosePort(), choosePort());
  }

  /** Replaces those of a coordinator's ports that another process has taken. */
  Coordinator replaceTakenPorts(Coordinator old) {
    return new Coordinator(
        old.id(),
        HOST,
        keepIfFree(old.workerPort()),
        keepIfFree(old.raftPort()),
        keepIfFree(old.httpPort()));
  }

  static boolean hasFreePorts(Coordinator coordinator) {
    return isFree(coordinator.workerPort())
        && isFree(coordinator.raftPort())
        && isFree(coordinator.httpPort());
  }

  private int keepIfFree(int port) {
    return isFree(port) && assignedPorts.add(port) ? port : choosePort();
  }

  private int choosePort() {
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      int port = ThreadLocalRandom.current().nextInt(FIRST_PORT, END_PORT);
      if (isFree(port) && assignedPorts.add(port)) {
        return port;
      }
    }
    throw new LorvikException(
        "no port from " + FIRST_PORT + " to " + END_PORT + " is free on " + HOST);
  }

  private static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(new InetSocketAddress(HOST, port));
      return true;
    } catch (IOException exception) {
      return false;
    }
  }
}
