package org.lorvik.engine.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.client.ClusterFile;
import org.lorvik.engine.process.RuntimeFixtures;
import org.lorvik.engine.proto.JobEvent;
import org.lorvik.engine.proto.JobState;
import org.lorvik.engine.proto.JobStatus;
import org.lorvik.engine.proto.WorkerStatus;
import org.openqa.selenium.By;

/** Runs the dashboard in Chromium against fake coordinators. Screenshots go to target. */
final class DashboardTest {
  private static final String READ_TOKEN = ClusterFile.deriveReadToken(FakeCoordinators.SECRET);
  private static final long START_MILLIS = System.currentTimeMillis() - 3_600_000;

  @TempDir private static Path profileDirectory;
  private static Browser browser;

  @AutoClose private FakeCoordinators coordinators;

  @BeforeAll
  static void startBrowser() {
    browser = new Browser(profileDirectory);
  }

  @AfterAll
  static void stopBrowser() {
    if (browser != null) {
      browser.close();
    }
  }

  @Test
  void showsNothingWithoutTheToken() throws Exception {
    coordinators = new FakeCoordinators();
    coordinators.putJob(JobStatus.newBuilder().setId("job-1").build());
    openDashboard(0, "wrong");
    browser.waitForText("connection", "lorvik cluster dashboard");
    assertThat(browser.getText("jobs")).isEmpty();

    openDashboard(0, READ_TOKEN);
    browser.waitForText("jobs", "job-1");
    assertThat(browser.driver.getCurrentUrl()).doesNotContain(READ_TOKEN);
    browser.driver.navigate().refresh();
    browser.waitForText("jobs", "job-1");
  }

  @Test
  void showsUsersTextAsText() throws Exception {
    coordinators = new FakeCoordinators();
    String text = "<img id=injected src=x onerror=alert(1)>&amp;\"'";
    JobStatus.Builder job =
        JobStatus.newBuilder()
            .setId("job-1")
            .setState(JobState.FAILED)
            .setReason(text + "\n\tat A.b(A.java:1)");
    job.putSummary(text, text)
        .getSpecBuilder()
        .setOutputLocation(text)
        .getRunBuilder()
        .getProgramBuilder()
        .setClassName(text);
    coordinators.putJob(job.build());
    coordinators.putJob(
        JobStatus.newBuilder()
            .setId("job-2")
            .setState(JobState.PAUSED)
            .setReason("1 of 2 required workers are alive")
            .build());
    JobEvent.Builder event = JobEvent.newBuilder();
    event.getWorkerLostBuilder().setWorker(text).setCause(text);
    coordinators.appendEvent(event.build());
    WorkerStatus.Builder worker = WorkerStatus.newBuilder().setAlive(true);
    worker.getInfoBuilder().setId(text);
    coordinators.workers.add(worker.build());
    openDashboard(0, READ_TOKEN);
    browser.waitForText("reason", "1 of 2 required workers");

    browser.driver.findElement(By.partialLinkText("job-1")).click();
    browser.waitForText("reason", job.getReason());
    for (String id : List.of("jobs", "title", "details", "events", "memory")) {
      assertThat(browser.getText(id)).as(id).contains(text);
    }
    assertThat(browser.driver.findElements(By.id("injected"))).isEmpty();
    assertThat(browser.takeConsoleMessages())
        .noneMatch(message -> message.contains("Content Security Policy"));
    assertThat(
            browser.driver.executeScript(
                "try { document.body.innerHTML = '<b>'; } catch (error) { return error.message; }"))
        .asString()
        .contains("TrustedHTML");
    browser.saveScreenshot("failed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followsLeaderWhenItsOwnCoordinatorStops(boolean usesTls) throws Exception {
    coordinators = new FakeCoordinators(usesTls);
    coordinators.putJob(JobStatus.newBuilder().setId("job-1").build());
    appendSupersteps(0, 3, 100);
    openDashboard(1, READ_TOKEN);
    browser.waitForText("timeline", "3 supersteps");

    coordinators.leaderIndex = -1;
    coordinators.servers.get(1).close();
    browser.waitForText("connection", "No leader");
    appendSupersteps(3, 5, 100);
    coordinators.leaderIndex = 2;
    RuntimeFixtures.waitUntil(
        "the warning is hidden", () -> browser.getText("connection").isEmpty());
    assertThat(browser.getText("timeline")).isEqualTo("5 supersteps");
  }

  @Test
  void showsRecoveryOfLargeCluster() throws Exception {
    coordinators = new FakeCoordinators();
    JobStatus.Builder job =
        JobStatus.newBuilder()
            .setId("job-1")
            .setState(JobState.RUNNING)
            .setSuperstep(9999)
            .setSubmitTimeMs(START_MILLIS);
    job.getSpecBuilder().getRunBuilder().getProgramBuilder().setClassName("example.PageRank");
    List<WorkerStatus> workers = new ArrayList<>();
    Random random = new Random(1);
    for (int index = 0; index < 1000; index++) {
      int first = index * 32_768 / 1000;
      int end = (index + 1) * 32_768 / 1000;
      WorkerStatus.Builder worker = WorkerStatus.newBuilder().setAlive(true);
      worker.getInfoBuilder().setId("w" + index).setMemoryBytes(4L << 30);
      worker.addShardsBuilder().setFirstPartition(first).setPartitionCount(end - first);
      worker
          .getMetricsBuilder()
          .setComputeMs(index == 777 ? 900 : 200 + random.nextInt(50))
          .setNativeMemoryBytes(random.nextLong(3L << 30))
          .setLogBytes(random.nextInt(1 << 30));
      workers.add(worker.build());
      for (int id = first; id < end; id++) {
        job.addPartitionsBuilder().setId(id).setWorker("w" + index).setCompletedSuperstep(9999);
      }
    }
    coordinators.workers.addAll(workers);
    coordinators.putJob(job.build());
    appendSupersteps(0, 10_000, 350);
    openDashboard(0, READ_TOKEN);
    browser.waitForText("map", "1,000 workers; partitions: 32768 never lost");
    assertThat(browser.getText("timeline")).isEqualTo("10,000 supersteps");
    assertThat(browser.getText("stragglers")).containsPattern("1 straggler\\s+w777");
    assertThat((Long) browser.driver.executeScript("return document.querySelectorAll('*').length"))
        .isLessThan(300);

    coordinators.workers.set(0, workers.getFirst().toBuilder().setAlive(false).build());
    appendEvent(
        "worker_lost { worker: 'w0' cause: 'its process exited' shards { partition_count: 32 } }");
    browser.waitForText("map", "32736 never lost, 32 lost");

    StringBuilder assignments = new StringBuilder();
    for (int id = 0; id < 32; id++) {
      String worker = "w" + (1 + 31 * id);
      job.getPartitionsBuilder(id).setWorker(worker).setCompletedSuperstep(9995);
      assignments.append(
          "assignments { worker_id: '%s' first_partition: %d partition_count: 1 }"
              .formatted(worker, id));
    }
    coordinators.putJob(job.setState(JobState.RECOVERING).build());
    appendEvent(
        "recovery_started { epoch: 2 checkpoint_superstep: 9990 target_superstep: 9999 "
            + assignments
            + "}");
    browser.waitForText("map", "32736 never lost, 32 recomputing, 32 reassigned");
    browser.saveScreenshot("large");
    System.out.println(
        "Render time in ms: "
            + browser.driver.executeScript(
                "return performance.getEntriesByName('render')[0].duration"));

    appendEvent("recovery_completed { epoch: 2 recomputed { partition_count: 32 } }");
    browser.waitForText("map", "32736 never lost, 32 recovered");
  }

  private void openDashboard(int coordinatorIndex, String token) {
    ClusterFile cluster = coordinators.cluster;
    browser.driver.get(
        cluster.getUrl(cluster.coordinators().get(coordinatorIndex)) + "/#token=" + token);
  }

  private void appendSupersteps(int first, int end, int durationMillis) {
    for (int superstep = first; superstep < end; superstep++) {
      JobEvent.Builder event = JobEvent.newBuilder();
      event
          .getSuperstepCompletedBuilder()
          .setSuperstep(superstep)
          .setDurationMs(durationMillis)
          .setTimeMs(START_MILLIS + (superstep + 1L) * durationMillis);
      coordinators.appendEvent(event.build());
    }
  }

  private void appendEvent(String text) throws TextFormat.ParseException {
    coordinators.appendEvent(
        TextFormat.parse("time_ms: " + (START_MILLIS + 3_500_000) + " " + text, JobEvent.class));
  }
}
