package org.lorvik.testing.simulator;

import static org.lorvik.testing.simulator.Violation.checkThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.coordinator.Coordinator;
import org.lorvik.engine.proto.ClusterSnapshot;
import org.lorvik.engine.proto.Command;

/**
 * The replicated log as the coordinators see it. A leader that loses its quorum keeps running and
 * proposing for a while, and its successor commits a random prefix of its uncommitted proposals.
 */
final class SimulatedLog {
  private static final long ELECTION_CHECK_INTERVAL = 300 * EventQueue.MILLISECOND;

  private record Proposal(Command command, Runnable onApplied) {}

  private final Cluster cluster;
  private final EventQueue queue;
  private final List<Command> commands = new ArrayList<>();
  private final Queue<Proposal> proposals = new ArrayDeque<>();
  // Applies every command as it commits, and never restores a snapshot.
  private final Coordinator referenceReplica;
  private ClusterSnapshot snapshot = ClusterSnapshot.getDefaultInstance();
  private int snapshotCommandCount;
  private @Nullable CoordinatorNode leader;
  private long term;
  private long lastApplyTime;
  long stepDownDelay = EventQueue.SECOND;
  // How many times a leader that steps down wins the next election, as when its followers are slow.
  int reelectionCount;

  SimulatedLog(Cluster cluster) {
    this.cluster = cluster;
    this.queue = cluster.queue;
    this.referenceReplica = new CoordinatorNode(cluster, 0).coordinator;
    queue.scheduleEvent(0, this::checkLeader);
  }

  /** Returns the member that could confirm its leadership with a quorum now. */
  @Nullable CoordinatorNode findLeader() {
    return leader != null && leader.term == term && hasQuorum(leader) ? leader : null;
  }

  /** Returns the state after all committed commands. */
  ClusterSnapshot takeSnapshot() {
    return referenceReplica.takeSnapshot();
  }

  long getLastEpoch() {
    return referenceReplica.takeSnapshot().getLastEpoch();
  }

  void proposeCommand(CoordinatorNode member, Command command, Runnable onApplied) {
    if (member.term == term && member.equals(leader)) {
      if (command.hasRemoveWorker()) {
        cluster.countEvent("proposed eviction");
        new EvictionChecker(cluster).checkEviction(command.getRemoveWorker());
      }
      proposals.add(new Proposal(command, onApplied));
      queue.scheduleEvent(drawCommitLatency(), this::commitProposal);
    }
  }

  /** Starts a new term, if any member has a quorum. */
  void electLeader() {
    electLeaderAmong(cluster.coordinators.stream());
  }

  void replaceLeader(CoordinatorNode member) {
    if (member.equals(leader)) {
      electLeaderAmong(cluster.coordinators.stream().filter(other -> !other.equals(member)));
    }
  }

  /** Ends {@code endedTerm}, whose leader {@code member} has stepped down, once a quorum exists. */
  void endTerm(CoordinatorNode member, long endedTerm) {
    if (term == endedTerm && cluster.coordinators.size() > 1) {
      queue.scheduleEvent(
          stepDownDelay,
          () -> {
            if (term == endedTerm) {
              boolean isReelected = reelectionCount-- > 0;
              electLeaderAmong(
                  cluster.coordinators.stream().filter(each -> each.equals(member) == isReelected));
              endTerm(member, endedTerm);
            }
          });
    }
  }

  void electLeaderAmong(Stream<CoordinatorNode> members) {
    List<CoordinatorNode> candidates = members.filter(this::hasQuorum).toList();
    if (candidates.isEmpty()) {
      return;
    }
    for (int count = queue.random.nextInt(proposals.size() + 1); count > 0; count--) {
      appendCommand(proposals.remove().command());
    }
    proposals.clear();
    CoordinatorNode deposed = leader;
    long deposedTerm = term++;
    if (deposed != null) {
      cluster.countEvent("leader change");
      deposed.process.scheduleAction(
          queue.drawDuration(EventQueue.MILLISECOND, 6 * EventQueue.SECOND),
          () -> {
            if (deposed.term == deposedTerm) {
              deposed.endLeadership();
            }
          });
    }
    CoordinatorNode elected = queue.drawElement(candidates);
    long electedTerm = term;
    leader = elected;
    elected.process.scheduleAction(
        drawCommitLatency(), () -> startLeadership(elected, electedTerm));
  }

  private void startLeadership(CoordinatorNode member, long electedTerm) {
    if (electedTerm != term) {
      return;
    }
    queue.printTrace(() -> "c" + member.host + " leads term " + term);
    if (member.term != 0) {
      member.endLeadership();
    }
    if (member.appliedCount < snapshotCommandCount && queue.drawBoolean(0.7)) {
      cluster.countEvent("snapshot restore");
      member.coordinator.restoreSnapshot(snapshot);
      member.appliedCount = snapshotCommandCount;
    }
    while (member.appliedCount < commands.size()) {
      member.coordinator.applyCommand(commands.get(member.appliedCount++));
    }
    checkThat(
        member.coordinator.takeSnapshot().equals(referenceReplica.takeSnapshot()),
        Invariant.IDENTICAL_REPLICAS,
        () -> "member " + member.host + " differs after " + commands.size() + " commands");
    member.term = term;
    member.coordinator.onLeadershipAcquired(term);
  }

  private void commitProposal() {
    CoordinatorNode member = findLeader();
    if (member == null || proposals.isEmpty()) {
      return;
    }
    Proposal proposal = proposals.remove();
    appendCommand(proposal.command());
    long commitTerm = term;
    lastApplyTime = Math.max(lastApplyTime, queue.getTime() + cluster.links.drawLatency());
    member.process.scheduleAction(
        lastApplyTime - queue.getTime(),
        () -> {
          if (member.term == commitTerm) {
            member.coordinator.applyCommand(commands.get(member.appliedCount++));
            proposal.onApplied().run();
          }
        });
  }

  private void appendCommand(Command command) {
    queue.printTrace(() -> "commit " + command);
    commands.add(command);
    referenceReplica.applyCommand(command);
    if (queue.drawBoolean(0.1)) {
      snapshot = referenceReplica.takeSnapshot();
      snapshotCommandCount = commands.size();
    }
    if (command.hasSubmitJob()) {
      cluster.jobs.forEach(
          job -> job.observeSubmission(referenceReplica.takeSnapshot().getJobsList()));
    }
    cluster.observeCommand(command);
  }

  private void checkLeader() {
    if (leader == null || (!hasQuorum(leader) && queue.drawBoolean(0.5))) {
      electLeader();
    } else {
      // These waited for a quorum.
      proposals.forEach(_ -> queue.scheduleEvent(drawCommitLatency(), this::commitProposal));
    }
    queue.scheduleEvent(ELECTION_CHECK_INTERVAL, this::checkLeader);
  }

  private long drawCommitLatency() {
    return queue.drawDuration(200, cluster.scenario.maxCommitLatency());
  }

  private boolean hasQuorum(CoordinatorNode member) {
    int voteCount = 0;
    for (CoordinatorNode other : cluster.coordinators) {
      voteCount +=
          other.process.isRunning() && cluster.links.canConnect(member.host, other.host) ? 1 : 0;
    }
    return member.process.isRunning() && voteCount > cluster.coordinators.size() / 2;
  }
}
