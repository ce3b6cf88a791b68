package org.lorvik.engine.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class PeerFaultsTest {
  private static final long PEER = 100;

  private final PeerFaults faults = new PeerFaults();

  @Test
  void backsOffUntilTheJobMakesProgress() {
    List<Long> delays = new ArrayList<>();
    for (long epoch = 1; epoch <= 5; epoch++) {
      long reporter = PEER + epoch;
      faults.addReport(reporter, PEER, epoch, 0);
      delays.add(faults.getRedeliveryDelayMillis());
      assertEquals(Optional.empty(), faults.startRedelivery(_ -> true));
    }
    assertEquals(List.of(200L, 800L, 3200L, 10_000L, 10_000L), delays);

    faults.addReport(1, PEER, 6, 1);
    assertEquals(200, faults.getRedeliveryDelayMillis());
  }

  @Test
  void evictsTheWorkerOnMostFailingLinksAndResetsTheDelay() {
    for (long epoch = 1; epoch <= 2; epoch++) {
      faults.addReport(1, PEER, epoch, 0);
      faults.addReport(2, PEER, epoch, 0);
      assertEquals(
          epoch == 1 ? Optional.empty() : Optional.of(PEER), faults.startRedelivery(_ -> true));
    }
    assertEquals(200, faults.getRedeliveryDelayMillis());
  }
}
