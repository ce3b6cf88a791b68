package org.lorvik.engine.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.engine.process.RuntimeFixtures.decodeTexts;
import static org.lorvik.engine.process.RuntimeFixtures.encodeTexts;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.lorvik.engine.proto.ClusterSnapshot;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.WorkerMessage;
import org.lorvik.engine.protocol.CoordinatorEvents;

/** A state machine whose replicated state is the list of its commands' texts. */
public final class RecordingCoordinator implements CoordinatorEvents {
  /** A message, or the text "heartbeat" or "closed". */
  public record ConnectionEvent(long connectionId, String text) {}

  public final BlockingQueue<ConnectionEvent> connectionEvents = new LinkedBlockingQueue<>();
  public volatile boolean isLeader;
  public volatile long lastTerm;
  public volatile boolean hasRestoredSnapshot;
  private final List<String> texts = Collections.synchronizedList(new ArrayList<>());

  public List<String> getTexts() {
    return List.copyOf(texts);
  }

  @Override
  public void applyCommand(Command command) {
    texts.addAll(decodeTexts(command));
  }

  @Override
  public ClusterSnapshot takeSnapshot() {
    return ClusterSnapshot.newBuilder().setUnknownFields(encodeTexts(getTexts())).build();
  }

  @Override
  public void restoreSnapshot(ClusterSnapshot snapshot) {
    assertThat(isLeader).isFalse();
    hasRestoredSnapshot = true;
    texts.clear();
    texts.addAll(decodeTexts(snapshot));
  }

  @Override
  public void onLeadershipAcquired(long term) {
    assertThat(isLeader).isFalse();
    assertThat(term).isGreaterThan(lastTerm);
    lastTerm = term;
    isLeader = true;
  }

  @Override
  public void onLeadershipLost() {
    assertThat(isLeader).isTrue();
    isLeader = false;
  }

  @Override
  public void onWorkerMessage(long connectionId, WorkerMessage message) {
    connectionEvents.add(
        new ConnectionEvent(
            connectionId, message.hasHeartbeat() ? "heartbeat" : decodeTexts(message).getFirst()));
  }

  @Override
  public void onConnectionClosed(long connectionId, boolean isReset) {
    connectionEvents.add(new ConnectionEvent(connectionId, "closed"));
  }
}
