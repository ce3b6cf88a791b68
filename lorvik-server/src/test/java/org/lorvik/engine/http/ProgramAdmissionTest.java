package org.lorvik.engine.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.lorvik.algorithms.PageRank;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.master.InProcessMaster;
import org.lorvik.engine.program.JobMaster;
import org.lorvik.engine.proto.GraphRequirements;
import org.lorvik.engine.proto.PreparedGraph;
import org.lorvik.engine.proto.ProgramSpec;
import org.lorvik.engine.proto.ShardReport;
import org.lorvik.engine.proto.SuperstepRecord;
import org.lorvik.storage.InMemoryStorage;

@Timeout(60)
final class ProgramAdmissionTest {
  private static final Duration LONG_TIMEOUT = Duration.ofHours(1);
  private static final ProgramSpec PROGRAM =
      ProgramSpec.newBuilder()
          .setClassName(PageRank.class.getName())
          .putParameters("iterations", "3")
          .build();

  /** Blocks in loadProgram until {@code failure} is set, and throws it. */
  private static final class BlockedMaster implements JobMaster {
    final CompletableFuture<Exception> failure = new CompletableFuture<>();
    final CompletableFuture<Boolean> closed = new CompletableFuture<>();
    final AtomicInteger loadCount = new AtomicInteger();

    @Override
    public GraphRequirements loadProgram() throws IOException {
      loadCount.incrementAndGet();
      if (failure.join() instanceof IOException exception) {
        throw exception;
      }
      throw (JobFailedException) failure.join();
    }

    @Override
    public SuperstepRecord buildRecord(
        PreparedGraph graph, @Nullable SuperstepRecord previous, List<ShardReport> reports) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void close() {
      failure.complete(new JobFailedException("the master is closed"));
      closed.complete(true);
    }
  }

  private final BlockedMaster master = new BlockedMaster();

  @Test
  void reportsMisspelledParameter() throws Exception {
    var admission =
        new ProgramAdmission(
            program -> new InProcessMaster(program, new InMemoryStorage()), LONG_TIMEOUT);
    ProgramSpec misspelled = PROGRAM.toBuilder().putParameters("dampng", "0.5").build();
    assertThat(admission.checkProgram(PROGRAM).get()).isEmpty();
    assertThat(admission.checkProgram(misspelled).get().orElseThrow()).contains("dampng");
  }

  @Test
  void sharesRunningCheckWithRetry() throws Exception {
    var admission = new ProgramAdmission(_ -> master, LONG_TIMEOUT);
    var first = admission.checkProgram(PROGRAM);
    var retry = admission.checkProgram(PROGRAM);
    master.failure.complete(new JobFailedException("invalid"));
    assertThat(first.get()).contains("invalid");
    assertThat(retry.get()).contains("invalid");
    assertThat(master.loadCount).hasValue(1);
    assertThat(master.closed.get()).isTrue();
  }

  @Test
  void acceptsProgramAndClosesMasterAfterTimeout() throws Exception {
    var admission = new ProgramAdmission(_ -> master, Duration.ofMillis(50));
    // A check that times out before its thread starts creates no master.
    while (master.loadCount.get() == 0) {
      assertThat(admission.checkProgram(PROGRAM).get()).isEmpty();
    }
    assertThat(master.closed.get()).isTrue();
  }

  @Test
  void acceptsProgramDuringStorageOutage() throws Exception {
    master.failure.complete(new IOException("connection refused"));
    assertThat(new ProgramAdmission(_ -> master, LONG_TIMEOUT).checkProgram(PROGRAM).get())
        .isEmpty();
  }

  @Test
  void hungChecksBlockNoLaterCheck() throws Exception {
    CompletableFuture<JobMaster> blockedMaster = new CompletableFuture<>();
    AtomicInteger startCount = new AtomicInteger();
    var admission =
        new ProgramAdmission(
            _ -> {
              startCount.incrementAndGet();
              return blockedMaster.join();
            },
            Duration.ofMillis(50));
    while (startCount.get() < 5) {
      assertThat(admission.checkProgram(PROGRAM).get()).isEmpty();
    }
    blockedMaster.complete(master);
    assertThat(master.closed.get()).isTrue();
  }
}
