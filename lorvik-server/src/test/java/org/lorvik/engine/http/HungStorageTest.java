package org.lorvik.engine.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.lorvik.client.JobRequest;
import org.lorvik.client.LorvikClient;

@Timeout(120)
final class HungStorageTest {
  /** A file system call on a virtual thread blocks a carrier thread that all requests share. */
  @Test
  void callsStorageOnlyOnPlatformThreads(@TempDir Path directory) throws Exception {
    Set<Thread> threads = ConcurrentHashMap.newKeySet();
    CompletableFuture<Void> hangEnd = new CompletableFuture<>();
    try (FakeCoordinators coordinators = new FakeCoordinators()) {
      LorvikClient client =
          coordinators.createClient(FakeCoordinators.SECRET, Duration.ofSeconds(60));
      coordinators.onStorageCall =
          () -> {
            threads.add(Thread.currentThread());
            hangEnd.join();
          };

      String jobId =
          client.submitJob(JobRequest.createRun("Program", "file:/input", "file:/output"));
      hangEnd.complete(null);
      client.uploadJar(Files.writeString(directory.resolve("a.jar"), "abc"));
      client.getEvents(jobId);
    }

    assertThat(threads).isNotEmpty().noneMatch(Thread::isVirtual);
  }
}
