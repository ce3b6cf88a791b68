package org.lorvik.engine.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lorvik.engine.process.RuntimeFixtures.SECRET;
import static org.lorvik.engine.process.RuntimeFixtures.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lorvik.engine.transport.ClusterSecret;
import org.lorvik.engine.transport.RpcClient;
import org.lorvik.engine.transport.Transport;

/** Requests votes as the candidate c2, so that no election timer decides the term. */
class VoteRequestTest {
  private static final long CALL_TIMEOUT_MILLIS = 30_000;

  @TempDir Path root;

  @Test
  void replacedDiskGrantsNoSecondVoteInSameTerm() throws Exception {
    try (var cluster = new TestCluster(root);
        var transport = new Transport(new ClusterSecret(SECRET), 1)) {
      TestCluster.Vote vote = cluster.electLeaderAndDeleteVote();
      String voterId = vote.voterId();
      long term = vote.term();
      cluster.startMember(voterId);
      var client = new RpcClient(transport, cluster.addressesById.get(voterId));
      var preVote = createRequest(voterId, term).toBuilder().setPreVote(true).build();
      waitUntil("the voter grants a pre-vote", () -> isGranted(client, preVote));

      assertThat(isGranted(client, createRequest(voterId, term))).isFalse();
      assertThat(isGranted(client, createRequest(voterId, term + 100))).isTrue();
    }
  }

  @Test
  void refusesRequestWithoutVersion() throws Exception {
    try (var cluster = new TestCluster(root);
        var transport = new Transport(new ClusterSecret(SECRET), 1)) {
      RpcClient client = startVoter(cluster, transport);

      byte[] request = createRequest("c0", 2).toByteArray();
      assertThatThrownBy(
              () -> client.callMethod(RaftRpc.REQUEST_VOTE, request, CALL_TIMEOUT_MILLIS))
          .hasMessageContaining("only coordinators of its version");
    }
  }

  @Test
  void grantsVoteOfOneTermToOneProcessOfCandidate() throws Exception {
    try (var cluster = new TestCluster(root);
        var transport = new Transport(new ClusterSecret(SECRET), 1)) {
      RpcClient client = startVoter(cluster, transport);
      var request = createRequest("c0", 1).toBuilder();
      request.getServerRequestBuilder().setCallId(7);

      assertThat(isGranted(client, request.build())).isFalse();
      assertThat(isGranted(client, request.setCandidateTerm(2).build())).isTrue();
    }
  }

  @Test
  void refusesRequestsForAnotherMember() throws Exception {
    try (var cluster = new TestCluster(root);
        var transport = new Transport(new ClusterSecret(SECRET), 1)) {
      RpcClient client = startVoter(cluster, transport);

      assertThat(isGranted(client, createRequest("c1", 2))).isFalse();
      for (int method : new int[] {RaftRpc.GET_STATUS, RaftRpc.GET_STATE}) {
        assertThatThrownBy(
                () -> client.callMethod(method, "c1".getBytes(UTF_8), CALL_TIMEOUT_MILLIS))
            .hasMessageContainingAll("c0", "c1");
      }
    }
  }

  /** Returns a client of c0, which has voted for c2 in term 1. */
  private static RpcClient startVoter(TestCluster cluster, Transport transport) throws Exception {
    cluster.assignAddresses(3);
    cluster.writeMarker();
    cluster.startMember("c0");
    var client = new RpcClient(transport, cluster.addressesById.get("c0"));
    waitUntil("c0 grants a vote", () -> isGranted(client, createRequest("c0", 1)));
    return client;
  }

  private static boolean isGranted(RpcClient client, RequestVoteRequestProto request) {
    try {
      return RequestVoteReplyProto.parseFrom(
              client.callMethod(
                  RaftRpc.REQUEST_VOTE, RaftRpc.encodeRequest(request), CALL_TIMEOUT_MILLIS))
          .getServerReply()
          .getSuccess();
    } catch (IOException _) {
      // The guard refuses a vote with an error.
      return false;
    }
  }

  private static RequestVoteRequestProto createRequest(String voterId, long term) {
    return RequestVoteRequestProto.newBuilder()
        .setCandidateTerm(term)
        .setCandidateLastEntry(TermIndex.valueOf(term, 100).toProto())
        .setServerRequest(
            RaftRpcRequestProto.newBuilder()
                .setRequestorId(RaftPeerId.valueOf("c2").toByteString())
                .setReplyId(RaftPeerId.valueOf(voterId).toByteString())
                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(LocalServer.GROUP_ID)))
        .build();
  }
}
