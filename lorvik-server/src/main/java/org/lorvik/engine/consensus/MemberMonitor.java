package org.lorvik.engine.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.lorvik.engine.protocol.MemberStatus;
import org.lorvik.engine.protocol.ProductVersion;
import org.lorvik.engine.transport.RpcClient;
import org.lorvik.engine.transport.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls the other members for their pid, role, version and {@link MemberState}, on connections that
 * carry no log entries.
 */
final class MemberMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(MemberMonitor.class);
  private static final long POLL_INTERVAL_MILLIS = 200;
  private static final long POLL_TIMEOUT_MILLIS = 2000;

  private final String localId;
  private final RaftRpc rpc;
  private final BooleanSupplier isLeader;
  private final Map<String, MemberStatus> statusesById = new ConcurrentSkipListMap<>();
  private final Map<String, MemberState> statesById = new ConcurrentHashMap<>();

  MemberMonitor(String localId, RaftRpc rpc, BooleanSupplier isLeader) {
    this.localId = localId;
    this.rpc = rpc;
    this.isLeader = isLeader;
  }

  /** Polls until the threads of {@code executor} are interrupted. */
  void startPolling(
      Map<String, InetSocketAddress> addressesById, Transport transport, Executor executor) {
    for (String memberId : addressesById.keySet()) {
      statusesById.put(memberId, new MemberStatus(memberId, 0, false, false, ""));
      if (!memberId.equals(localId)) {
        RpcClient client = new RpcClient(transport, addressesById.get(memberId));
        executor.execute(() -> pollMember(memberId, client));
        executor.execute(() -> pollState(memberId, client));
      }
    }
  }

  List<MemberStatus> listMembers() {
    MemberStatus local = getLocalStatus();
    // A paused leader's last answer is still cached when its successor is elected.
    return statusesById.values().stream()
        .map(
            status ->
                status.id().equals(localId)
                    ? local
                    : new MemberStatus(
                        status.id(),
                        status.pid(),
                        status.isLeader() && !local.isLeader(),
                        status.isAlive(),
                        status.version()))
        .toList();
  }

  /** Returns the states of the other members that answered their last poll. */
  List<MemberState> listStates() {
    return List.copyOf(statesById.values());
  }

  byte[] encodeLocalStatus() {
    MemberStatus status = getLocalStatus();
    byte[] version = status.version().getBytes(UTF_8);
    return ByteBuffer.allocate(Long.BYTES + 1 + version.length)
        .putLong(status.pid())
        .put((byte) (status.isLeader() ? 1 : 0))
        .put(version)
        .array();
  }

  private MemberStatus getLocalStatus() {
    return new MemberStatus(
        localId,
        ProcessHandle.current().pid(),
        isLeader.getAsBoolean(),
        true,
        ProductVersion.CURRENT);
  }

  private void pollMember(String memberId, RpcClient client) {
    MemberStatus status = new MemberStatus(memberId, 0, false, false, "");
    try {
      while (true) {
        MemberStatus newStatus = fetchStatus(status, client);
        statusesById.put(memberId, newStatus);
        Thread.sleep(POLL_INTERVAL_MILLIS);
        if (newStatus.isAlive() != status.isAlive()) {
          LOGGER.info(
              "coordinator {} is {}", memberId, newStatus.isAlive() ? "reachable" : "unreachable");
        }
        if (!newStatus.version().equals(status.version())
            && !newStatus.version().equals(ProductVersion.CURRENT)) {
          LOGGER.error(
              "refusing a coordinator: {}",
              ProductVersion.describeMismatch(
                  memberId, newStatus.version(), localId, ProductVersion.CURRENT));
        }
        status = newStatus;
      }
    } catch (InterruptedException _) {
      // The member is closed.
    }
  }

  /**
   * Has its own thread, because the reply may wait for the member's log and must delay no
   * heartbeat.
   */
  private void pollState(String memberId, RpcClient client) {
    try {
      while (true) {
        try {
          statesById.put(
              memberId,
              MemberState.decodeState(
                  client.callMethod(
                      RaftRpc.GET_STATE, memberId.getBytes(UTF_8), POLL_TIMEOUT_MILLIS)));
        } catch (IOException _) {
          statesById.remove(memberId);
        }
        Thread.sleep(POLL_INTERVAL_MILLIS);
      }
    } catch (InterruptedException _) {
      // The member is closed.
    }
  }

  private MemberStatus fetchStatus(MemberStatus previous, RpcClient client) {
    try {
      ByteBuffer reply =
          client.callMethod(RaftRpc.GET_STATUS, previous.id().getBytes(UTF_8), POLL_TIMEOUT_MILLIS);
      rpc.sendConcurrentHeartbeat(previous.id(), client, POLL_TIMEOUT_MILLIS);
      return new MemberStatus(
          previous.id(),
          reply.getLong(),
          reply.get() != 0,
          true,
          ProductVersion.resolveVersion(UTF_8.decode(reply).toString()));
    } catch (IOException _) {
      return new MemberStatus(previous.id(), previous.pid(), false, false, previous.version());
    }
  }
}
