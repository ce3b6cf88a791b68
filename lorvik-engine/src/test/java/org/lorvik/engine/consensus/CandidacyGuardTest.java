package org.lorvik.engine.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lorvik.engine.process.RuntimeFixtures.waitUntil;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.protocol.TermIndex;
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
                recordedTerms.add(candidacies.readHighestMark().getTerm());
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
      assertThat(candidacies.readHighestMark().getTerm()).isEqualTo(TERM + 1);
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
  void markOfNewTermDeletesInterruptedWrite() throws Exception {
    Path uncommittedFile = Files.createFile(root.resolve(TemporaryNames.createName()));
    try (HighWaterMarks marks = createMarks(new FileStorage(), root)) {
      marks.startWriter(() -> {});
      marks.requestWrite(TermIndex.valueOf(TERM, 0), true);
      waitUntil("the uncommitted file is deleted", () -> Files.notExists(uncommittedFile));
      assertThat(marks.readHighestMark().getTerm()).isEqualTo(TERM);
    }
  }

  private HighWaterMarks createMarks(Storage storage, Path directory) {
    var address = InetSocketAddress.createUnresolved("localhost", 1);
    var options =
        new ConsensusOptions("c0", Map.of("c0", address), address, root, "file:" + directory, 1);
    return new HighWaterMarks(options, storage, options.markLocation());
  }

  private static RequestVoteRequestProto createRequest(String voterId) {
    return RequestVoteRequestProto.newBuilder()
        .setCandidateTerm(TERM)
        .setServerRequest(
            RaftRpcRequestProto.newBuilder().setReplyId(RaftPeerId.valueOf(voterId).toByteString()))
        .build();
  }
}
