package org.lorvik.engine.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.client.ClusterFile;
import org.lorvik.client.ClusterUnavailableException;
import org.lorvik.client.JobRequest;
import org.lorvik.client.JobState;
import org.lorvik.client.JobStatus;
import org.lorvik.client.LorvikClient;
import org.lorvik.client.LorvikException;
import org.lorvik.engine.proto.JobEvent;
import org.lorvik.engine.proto.StateChanged;

/** Checks the Java client against real servers whose leader changes, pauses and dies. */
@Timeout(120)
final class ClientFailoverTest {
  @AutoClose private final FakeCoordinators coordinators = new FakeCoordinators();
  private final LorvikClient client =
      coordinators.createClient(FakeCoordinators.SECRET, Duration.ofSeconds(60));
  private final JobRequest request = JobRequest.createRun("Program", "file:/input", "file:/output");

  ClientFailoverTest() throws IOException {}

  @Test
  void repeatedSubmissionMayNameAnotherUploadOfItsJar(@TempDir Path directory) throws Exception {
    String location = client.uploadJar(Files.writeString(directory.resolve("a.jar"), "abc"));
    request.setJarLocation(location.replace("/1-", "/2-"));
    String jobId = client.submitJob(request);
    request.setJarLocation(location);

    assertThat(client.submitJob(request)).isEqualTo(jobId);
  }

  @Test
  void waitsForJobWhoseEventsAreUnreadable() throws Exception {
    String jobId = client.submitJob(request);
    client.cancelJob(jobId);
    coordinators.eventFailureCount.set(Integer.MAX_VALUE);

    assertThat(client.waitForJob(jobId).state()).isEqualTo(JobState.CANCELLED);
  }

  @Test
  void retriesEventsDuringStorageOutage() throws Exception {
    String jobId = client.submitJob(request);
    appendEvent(0, "RUNNING");
    coordinators.eventFailureCount.set(3);

    assertThat(client.getEvents(jobId)).hasSize(1);
  }

  @Test
  void retriedSubmissionCreatesOneJob() throws Exception {
    coordinators.dropsNextResponse = true;
    String jobId = client.submitJob(request);
    assertThat(coordinators.leaderIndex).isEqualTo(1);
    assertThat(client.listJobs()).extracting(JobStatus::id).containsExactly(jobId);
    client.cancelJob(jobId);
    assertThat(client.waitForJob(jobId).state()).isEqualTo(JobState.CANCELLED);
  }

  @Test
  void reportsConflictForReusedSubmissionKey() throws Exception {
    String jobId = client.submitJob(request);
    request.setField("output_location", "/other");
    assertThatThrownBy(() -> client.submitJob(request))
        .isExactlyInstanceOf(LorvikException.class)
        .hasMessageContaining("belongs to job " + jobId + ", which differs in output_location;");
    assertThat(client.listJobs()).extracting(JobStatus::id).containsExactly(jobId);
  }

  @Test
  void followsEventsThroughFailoversWithoutGapsOrRepeats() throws Exception {
    String jobId = client.submitJob(request);
    List<Long> times = new ArrayList<>();
    appendEvent(0, "RUNNING");
    client.followEvents(
        jobId,
        event -> {
          long time = event.getLong("time_ms");
          times.add(time);
          switch ((int) time) {
            case 1 -> coordinators.leaderIndex = 1;
            case 3 -> {
              coordinators.pausedIndex = 1;
              coordinators.leaderIndex = 2;
            }
            case 5 -> {
              coordinators.servers.get(2).close();
              coordinators.leaderIndex = 0;
            }
            default -> {}
          }
          if (time < 7) {
            appendEvent(time + 1, time == 6 ? "COMPLETED" : "RUNNING");
          }
        });
    assertThat(times).containsExactly(0L, 1L, 2L, 3L, 4L, 5L, 6L, 7L);
  }

  @Test
  void longPollReturnsEventThatArrivesLater() throws Exception {
    String jobId = client.submitJob(request);
    assertThat(client.getEventPage(jobId, 0, Duration.ofMillis(10)).events()).isEmpty();
    CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS)
        .execute(() -> appendEvent(1, "RUNNING"));
    assertThat(client.getEventPage(jobId, 0, Duration.ofSeconds(30)).nextIndex()).isEqualTo(1);
  }

  @Test
  void storesJarByContentHash(@TempDir Path directory) throws Exception {
    String location = client.uploadJar(Files.writeString(directory.resolve("a.jar"), "abc"));
    assertThat(location)
        .startsWith("file:/storage/jars/")
        .endsWith("/1-ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad.jar");
    assertThat(coordinators.storage.readFile(location)).asString(UTF_8).isEqualTo("abc");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void uploadsLargeJar(boolean usesTls, @TempDir Path directory) throws Exception {
    byte[] content = new byte[1 << 20];
    new Random(1).nextBytes(content);
    Path jar = Files.write(directory.resolve("a.jar"), content);
    try (FakeCoordinators servers = new FakeCoordinators(usesTls)) {
      String location =
          servers.createClient(FakeCoordinators.SECRET, Duration.ofSeconds(60)).uploadJar(jar);
      assertThat(servers.storage.readFile(location)).isEqualTo(content);
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void uploadEndsIfServerDoesNotRead(@TempDir Path directory) throws Exception {
    Path jar = Files.write(directory.resolve("a.jar"), new byte[32 << 20]);
    try (var listener = new ServerSocket(0, 8, InetAddress.getByName("127.0.0.1"))) {
      assertThatThrownBy(() -> createClient(listener.getLocalPort(), Duration.ZERO).uploadJar(jar))
          .isInstanceOf(ClusterUnavailableException.class);
    }
  }

  @Test
  void retriesRefusedConnectionsUntilTimeout() throws IOException {
    // A bound socket that does not listen reserves its port, and refuses connections.
    try (Socket socket = new Socket()) {
      socket.bind(new InetSocketAddress("127.0.0.1", 0));
      Duration timeout = Duration.ofSeconds(3);
      long startNanos = System.nanoTime();

      assertThatThrownBy(createClient(socket.getLocalPort(), timeout)::listJobs)
          .isInstanceOf(ClusterUnavailableException.class);
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(timeout);
    }
  }

  @Test
  void namesCauseOfEachFailure() {
    assertThatThrownBy(() -> client.getJobStatus("a/b c?"))
        .hasMessage("the cluster has no job 'a/b c?'");
    assertThatThrownBy(coordinators.createClient("wrong", Duration.ofSeconds(60))::listJobs)
        .hasMessageContaining("secret is wrong");
    LorvikClient clientWithoutRetries =
        coordinators.createClient(FakeCoordinators.SECRET, Duration.ZERO);
    coordinators.leaderIndex = -1;
    assertThatThrownBy(clientWithoutRetries::listJobs).hasMessageContaining("no leader");
    coordinators.close();
    assertThatThrownBy(clientWithoutRetries::listJobs)
        .hasMessageContaining("no coordinator answers");
  }

  private static LorvikClient createClient(int httpPort, Duration timeout) {
    var member = new ClusterFile.Coordinator("c0", "127.0.0.1", httpPort, httpPort, httpPort);
    return new LorvikClient(
        new ClusterFile(1, "secret", "file:/storage", List.of(member), false), timeout);
  }

  private void appendEvent(long timeMillis, String state) {
    StateChanged.Builder change =
        StateChanged.newBuilder().setState(org.lorvik.engine.proto.JobState.valueOf(state));
    coordinators.appendEvent(
        JobEvent.newBuilder().setTimeMs(timeMillis).setStateChanged(change).build());
  }
}
