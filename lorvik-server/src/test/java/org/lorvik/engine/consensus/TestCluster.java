package org.lorvik.engine.consensus;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.engine.process.RuntimeFixtures.SECRET;
import static org.lorvik.engine.process.RuntimeFixtures.TIMEOUT_SECONDS;
import static org.lorvik.engine.process.RuntimeFixtures.encodeTexts;
import static org.lorvik.engine.process.RuntimeFixtures.findFreeAddress;
import static org.lorvik.engine.process.RuntimeFixtures.waitUntil;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.StringReader;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.lorvik.engine.eventloop.EventThread;
import org.lorvik.engine.process.RecordingCoordinator;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.protocol.MemberStatus;
import org.lorvik.engine.transport.ClusterSecret;
import org.lorvik.engine.transport.Transport;
import org.lorvik.storage.InMemoryStorage;
import org.lorvik.storage.Storage;

/** Members with real disks and sockets in this process. */
final class TestCluster implements AutoCloseable {
  record Member(
      String id,
      EventThread eventThread,
      Transport transport,
      ReplicatedLog log,
      RecordingCoordinator state) {

    /** Proposes the texts in one turn, and returns a future for the last of them. */
    CompletableFuture<Void> proposeTexts(List<String> texts) {
      CompletableFuture<Void> applied = new CompletableFuture<>();
      eventThread.execute(
          () -> {
            for (String text : texts) {
              log.proposeCommand(
                  Command.newBuilder().setUnknownFields(encodeTexts(List.of(text))).build(),
                  () -> {
                    assertThat(state.getTexts().getLast()).isEqualTo(text);
                    if (text.equals(texts.getLast())) {
                      applied.complete(null);
                    }
                  });
            }
          });
      return applied;
    }

    CompletableFuture<Void> confirmLeadership() {
      CompletableFuture<Void> confirmation = new CompletableFuture<>();
      log.confirmLeadership(confirmation);
      return confirmation.orTimeout(TIMEOUT_SECONDS, SECONDS);
    }
  }

  record Vote(String voterId, long term) {}

  /** The texts that were confirmed as applied. */
  final List<String> committedTexts = new ArrayList<>();

  final AtomicInteger readCount = new AtomicInteger();
  final AtomicInteger failedReadCount = new AtomicInteger();
  private final List<String> failedWriterIds = new CopyOnWriteArrayList<>();
  volatile boolean isStorageDown;
  volatile long storageDelayMillis;
  volatile Predicate<String> isUnwritable = _ -> false;
  int snapshotInterval = 1000;
  String clusterId = "own";

  /** Blocks the write of a claim until its deletion, so that a slow owner keeps its lock. */
  volatile boolean awaitsClaimDeletion;

  /** While set, the members see {@link #mountPoint} instead of {@link #volume}. */
  volatile boolean isUnmounted;

  final AtomicInteger unmountedCallCount = new AtomicInteger();
  final Storage volume;
  final Storage mountPoint = new InMemoryStorage();

  private final Path root;
  final Map<String, InetSocketAddress> addressesById = new TreeMap<>();
  private final Map<String, Member> membersById = new TreeMap<>();
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();

  TestCluster(Path root) {
    this(root, new InMemoryStorage());
  }

  TestCluster(Path root, Storage volume) {
    this.volume = volume;
    this.root = root;
  }

  void assignAddresses(int memberCount) throws IOException {
    for (int index = 0; index < memberCount; index++) {
      addressesById.putIfAbsent("c" + index, findFreeAddress());
    }
  }

  void startMembers(int memberCount) throws IOException {
    assignAddresses(memberCount);
    for (String id : addressesById.keySet()) {
      startMember(id);
    }
  }

  Member startMember(String id) throws IOException {
    var eventThread = new EventThread(1, failures::add);
    var transport = new Transport(new ClusterSecret(SECRET), 1);
    var options =
        new ConsensusOptions(
            id,
            addressesById,
            addressesById.get(id),
            getDirectory(id),
            "boot",
            "file:/m",
            clusterId,
            snapshotInterval);
    var log = new ReplicatedLog(options, transport, createFailingStorage(id), eventThread);
    var member = new Member(id, eventThread, transport, log, new RecordingCoordinator());
    membersById.put(id, member);
    log.joinCluster(member.state(), () -> {});
    return member;
  }

  /** Starts c0 and c1 of three members, and returns the leader. */
  Member startQuorum() throws IOException, InterruptedException {
    assignAddresses(3);
    startMember("c0");
    startMember("c1");
    return awaitLeader();
  }

  /** Lets a member with an empty directory join without a majority. */
  void writeMarker() throws IOException {
    volume.writeFile("file:/m/identities/" + clusterId, new byte[0]);
  }

  Member getMember(String id) {
    return membersById.get(id);
  }

  /** Returns the first failure that would halt a process, and stops the member {@code id}. */
  Throwable awaitFailure(String id) throws InterruptedException {
    waitUntil("a member fails", () -> !failures.isEmpty());
    stopMember(id);
    Throwable failure = failures.getFirst();
    failures.clear();
    return failure;
  }

  void stopMember(String id) {
    stopMembers(List.of(id));
  }

  /** Disconnects the members first, so that none of them sees the others stop. */
  void stopMembers(List<String> ids) {
    List<Member> members = ids.stream().map(membersById::remove).toList();
    members.forEach(member -> member.transport().close());
    // Closing a Ratis server takes up to a second.
    try (var executor = Executors.newCachedThreadPool()) {
      for (Member member : members) {
        executor.execute(
            () -> {
              try (var _ = member.eventThread()) {
                member.log().close();
              } catch (IOException exception) {
                failures.add(exception);
              }
            });
      }
    }
  }

  void stopMembers() {
    stopMembers(List.copyOf(membersById.keySet()));
  }

  Member awaitLeader() throws InterruptedException {
    AtomicReference<Member> leader = new AtomicReference<>();
    waitUntil(
        "a leader is elected",
        () -> {
          streamLeaders().forEach(leader::set);
          return leader.get() != null;
        });
    return leader.get();
  }

  /**
   * Lets c0 and c1 elect a leader without c2, stops both, and deletes the voter's directory. The
   * commit marks stay unwritable, so no commit completes, and only the record of the candidacy has
   * the term.
   */
  Vote electLeaderAndDeleteVote() throws IOException, InterruptedException {
    isUnwritable = location -> location.matches(getMarkLocation("c\\d"));
    assignAddresses(3);
    Member first = startMember("c0");
    startMember("c1");
    waitUntil(
        "Ratis has a leader",
        () -> first.log().listMembers().stream().anyMatch(MemberStatus::isLeader));
    String voterId = first.log().listMembers().getFirst().isLeader() ? "c1" : "c0";
    stopMembers();
    Properties metadata = new Properties();
    metadata.load(new StringReader(Files.readString(listFiles(voterId, "raft-meta").getFirst())));
    deleteDirectory(voterId);
    return new Vote(voterId, Long.parseLong(metadata.getProperty("term")));
  }

  Stream<Member> streamLeaders() {
    return membersById.values().stream().filter(member -> member.state().isLeader);
  }

  List<String> listOtherIds(Member member) {
    return addressesById.keySet().stream().filter(id -> !id.equals(member.id())).toList();
  }

  /** Commits {@code entryCount} log entries. */
  void commitEntries(int entryCount) throws Exception {
    Member leader = awaitLeader();
    for (int index = 0; index < entryCount; index++) {
      commitTexts(leader, List.of("command " + committedTexts.size()));
    }
  }

  void commitTexts(Member leader, List<String> texts) throws Exception {
    leader.proposeTexts(texts).get(TIMEOUT_SECONDS, SECONDS);
    committedTexts.addAll(texts);
  }

  void commitCommand(Command command) throws Exception {
    Member leader = awaitLeader();
    CompletableFuture<Void> applied = new CompletableFuture<>();
    leader
        .eventThread()
        .execute(() -> leader.log().proposeCommand(command, () -> applied.complete(null)));
    applied.get(TIMEOUT_SECONDS, SECONDS);
  }

  void awaitConvergence() throws InterruptedException {
    for (Member member : membersById.values()) {
      waitUntil(
          member.id() + " has exactly the committed commands",
          () -> member.state().getTexts().equals(committedTexts));
    }
  }

  String getMarkLocation(String memberId) {
    return "file:/m/consensus/" + clusterId + "/" + memberId + "/mark";
  }

  Path getDirectory(String id) {
    return root.resolve(id);
  }

  List<Path> listFiles(String id, String namePattern) throws IOException {
    try (Stream<Path> paths = Files.walk(getDirectory(id))) {
      return paths
          .filter(path -> path.getFileName().toString().matches(namePattern))
          .sorted()
          .toList();
    }
  }

  void deleteDirectory(String id) throws IOException {
    FileUtils.deleteFully(getDirectory(id));
  }

  void copyDirectory(String sourceName, String targetName) throws IOException {
    deleteDirectory(targetName);
    Path source = getDirectory(sourceName);
    for (Path path : listFiles(sourceName, ".*")) {
      Files.copy(path, getDirectory(targetName).resolve(source.relativize(path)));
    }
  }

  long countFailedWrites(Member member) {
    return failedWriterIds.stream().filter(member.id()::equals).count();
  }

  @Override
  public void close() {
    stopMembers();
    assertThat(failures).isEmpty();
  }

  private Storage createFailingStorage(String memberId) {
    return (Storage)
        Proxy.newProxyInstance(
            Storage.class.getClassLoader(),
            new Class<?>[] {Storage.class},
            (_, method, arguments) -> {
              try {
                Thread.sleep(storageDelayMillis);
              } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException();
              }
              if (method.getName().equals("readFile")
                  && ((String) arguments[0]).endsWith("/mark")) {
                readCount.incrementAndGet();
              }
              if (isStorageDown
                  || (method.getName().equals("replaceFile")
                      && isUnwritable.test((String) arguments[0]))) {
                // A write of a mark starts with a read.
                if (Thread.currentThread().getName().equals("high-water-mark")) {
                  failedWriterIds.add(memberId);
                } else {
                  failedReadCount.incrementAndGet();
                }
                throw new IOException("storage is down");
              }
              try {
                if (isUnmounted) {
                  unmountedCallCount.incrementAndGet();
                  return method.invoke(mountPoint, arguments);
                }
                Object result = method.invoke(volume, arguments);
                while (awaitsClaimDeletion
                    && arguments[0] instanceof String location
                    && location.endsWith("/claim")
                    && volume.getStatus(location).isPresent()) {
                  Thread.sleep(10);
                }
                return result;
              } catch (InvocationTargetException exception) {
                throw exception.getCause();
              }
            });
  }
}
