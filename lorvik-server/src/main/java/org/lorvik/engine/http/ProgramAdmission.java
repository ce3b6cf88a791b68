package org.lorvik.engine.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.program.JobMaster;
import org.lorvik.engine.proto.ProgramSpec;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Constructs a submitted program in a temporary master, which detects invalid parameters. The job
 * repeats the check when it starts, so a check without a result accepts the job. Thread-safe.
 */
final class ProgramAdmission {
  static final Duration TIMEOUT = Duration.ofSeconds(10);

  private static final Logger LOGGER = LoggerFactory.getLogger(ProgramAdmission.class);

  /** Each check of a jar starts a JVM and holds the jar on the heap. */
  private static final int MAX_CONCURRENT_CHECKS = 2;

  private final Function<ProgramSpec, JobMaster> masterFactory;
  private final Duration timeout;
  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_CHECKS, /* fair= */ true);
  private final Map<ProgramSpec, CompletableFuture<Optional<String>>> runningChecks =
      new ConcurrentHashMap<>();

  ProgramAdmission(Function<ProgramSpec, JobMaster> masterFactory, Duration timeout) {
    this.masterFactory = masterFactory;
    this.timeout = timeout;
  }

  /**
   * Completes with the error of {@code program}, or empty if none is found within the timeout. A
   * client's retry joins the running check.
   */
  CompletableFuture<Optional<String>> checkProgram(ProgramSpec program) {
    CompletableFuture<Optional<String>> result = new CompletableFuture<>();
    var runningCheck = runningChecks.putIfAbsent(program, result);
    if (runningCheck != null) {
      return runningCheck;
    }
    Thread.ofPlatform().name("program-check").daemon().start(() -> runCheck(program, result));
    return result
        .completeOnTimeout(Optional.empty(), timeout.toMillis(), MILLISECONDS)
        .whenComplete((_, _) -> runningChecks.remove(program, result));
  }

  private void runCheck(ProgramSpec program, CompletableFuture<Optional<String>> result) {
    permits.acquireUninterruptibly();
    // A read of the jar may hang, so the timeout releases the permit too.
    var _ = result.thenRun(permits::release);
    try {
      if (!result.isDone()) {
        JobMaster master = masterFactory.apply(program);
        var _ = result.thenRun(master::close);
        master.loadProgram();
      }
    } catch (JobFailedException exception) {
      result.complete(Optional.ofNullable(exception.getMessage()));
    } catch (IOException | UncheckedIOException exception) {
      LOGGER.warn("cannot check program {}: {}", program.getClassName(), exception.toString());
    } finally {
      result.complete(Optional.empty());
    }
  }
}
