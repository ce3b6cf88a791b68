package org.lorvik.engine.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lorvik.engine.process.RuntimeFixtures.SECRET;
import static org.lorvik.engine.process.RuntimeFixtures.takeNext;

import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.engine.proto.WorkerInfo;
import org.lorvik.engine.proto.WorkerMessage;

class LinkProberTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reachesOnlyTheExpectedProcess(boolean usesTls) throws Exception {
    var secret = new ClusterSecret(SECRET, usesTls);
    try (var sender = new TestWorker(secret);
        var receiver = new TestWorker(secret)) {
      var registration = WorkerMessage.newBuilder();
      registration.getRegisterBuilder().setInfo(receiver.info);
      receiver.endpoint.sendToCoordinator(registration.build());
      WorkerInfo otherWorker = receiver.info.toBuilder().setIncarnation(-1).build();

      assertThat(probeLink(sender, receiver.info)).isTrue();
      assertThat(probeLink(sender, otherWorker)).isFalse();

      sender.endpoint.sendFrame(otherWorker, sender.createFrame(10));
      assertThat(takeNext(sender.unreachableIncarnations)).isEqualTo(-1);
    }
  }

  private static boolean probeLink(TestWorker sender, WorkerInfo peer) throws Exception {
    var results = new LinkedBlockingQueue<Boolean>();
    sender.endpoint.probeLink(peer, results::add);
    return takeNext(results);
  }
}
