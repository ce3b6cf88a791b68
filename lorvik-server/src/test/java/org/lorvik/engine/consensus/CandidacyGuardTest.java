package org.lorvik.engine.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lorvik.engine.process.RuntimeFixtures.waitUntil;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lorvik.storage.FileStorage;
import org.lorvik.storage.InMemoryStorage;
import org.lorvik.storage.Storage;
import org.lorvik.storage.TemporaryNames;

class CandidacyGuardTest {
  private static final long TERM = 7;
  private static final RequestVoteReplyProto GRANTED =
      RequestVoteReplyProto.newBuilder()
          .setServerReply(RaftRpcReplyProto.newBuilder().setSuccess(true))
          .build();

  @TempDir Path root;

  @Test
  void countsVoteThatFollowsTheRecordOfItsTerm() throws IOException {
    try (HighWaterMarks candidacies = createMarks(new InMemoryStorage(), root)) {
      List<Long> recordedTerms = new ArrayList<>();
      new CandidacyGuard(3, candidacies)
          .requestVote(
              createRequest("c1"),
              () -> {
                recordedTerms.add(candidacies.readHighestMark(Assertions::fail).getTerm());
                return GRANTED;
              });
      assertThat(recordedTerms).containsExactly(0L, TERM);
    }
  }

  @Test
  void recordsTermDuringPreVoteWithoutRepeatingIt() throws IOException {
    try (HighWaterMarks candidacies = createMarks(new InMemoryStorage(), root)) {
      var request = createRequest("c1").toBuilder().setPreVote(true).build();
      var singleReply = List.of(GRANTED).iterator();
      new CandidacyGuard(3, candidacies).requestVote(request, singleReply::next);
      assertThat(candidacies.readHighestMark(Assertions::fail).getTerm()).isEqualTo(TERM + 1);
    }
  }

  @Test
  void countsOnlyUnanimousVotesWithoutStorage() throws IOException {
    try (HighWaterMarks candidacies =
        createMarks(new FileStorage(), Files.createFile(root.resolve("no-directory")))) {
      var guard = new CandidacyGuard(3, candidacies);
      assertThatThrownBy(() -> guard.requestVote(createRequest("c1"), () -> GRANTED))
          .hasMessage("term 7 is not yet recorded in storage");
      assertThat(guard.requestVote(createRequest("c2"), () -> GRANTED)).isEqualTo(GRANTED);
    }
  }

  @Test
  void deletesOnlyOwnInterruptedWritesBeforeEachAttempt() throws Exception {
    Path ownFile = Files.createDirectory(root.resolve("c0")).resolve(TemporaryNames.createName());
    Path otherFile = Files.createDirectory(root.resolve("c1")).resolve(TemporaryNames.createName());
    Files.createFile(ownFile);
    Files.createFile(otherFile);
    Storage delegate = new FileStorage();
    List<Boolean> wasDeletedByAttempt = new CopyOnWriteArrayList<>();
    InvocationHandler failFirstWrite =
        (_, method, arguments) -> {
          if (method.getName().equals("replaceFile")) {
            wasDeletedByAttempt.add(Files.notExists(ownFile));
            if (wasDeletedByAttempt.size() == 1) {
              Files.write(ownFile, new byte[0]);
              throw new IOException("the rename timed out");
            }
          }
          return method.invoke(delegate, arguments);
        };
    var storage =
        (Storage)
            Proxy.newProxyInstance(
                Storage.class.getClassLoader(), new Class<?>[] {Storage.class}, failFirstWrite);
    try (HighWaterMarks marks = createMarks(storage, root)) {
      marks.startWriter(() -> {});
      marks.requestWrite(TermIndex.valueOf(TERM, 0), true);
      waitUntil("the mark is written", () -> marks.getWrittenMark().getTerm() == TERM);
    }
    assertThat(wasDeletedByAttempt).containsExactly(true, true);
    assertThat(otherFile).exists();
  }

  private HighWaterMarks createMarks(Storage storage, Path directory) {
    var address = InetSocketAddress.createUnresolved("localhost", 1);
    var options =
        new ConsensusOptions(
            "c0", Map.of("c0", address), address, root, "boot", "file:" + root, "id", 1);
    return new HighWaterMarks(options, storage, "file:" + directory, () -> {}, () -> {});
  }

  private static RequestVoteRequestProto createRequest(String voterId) {
    return RequestVoteRequestProto.newBuilder()
        .setCandidateTerm(TERM)
        .setServerRequest(
            RaftRpcRequestProto.newBuilder().setReplyId(RaftPeerId.valueOf(voterId).toByteString()))
        .build();
  }
}
