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
import org.lorvik.engine.proto.LeaderChanged;
import org.lorvik.engine.proto.WorkerStatus;
import org.openqa.selenium.By;
import org.openqa.selenium.WindowType;
import org.openqa.selenium.interactions.Actions;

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
    job.addTopValuesBuilder().setId("9").setValue("0.75");
    job.addTopValuesBuilder().setId("2").setValue(text);
    job.putSummary(text, text)
        .getSpecBuilder()
        .setName("nightly " + text)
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
    assertThat(browser.getText("jobs")).contains("nightly " + text);
    assertThat(browser.getText("details"))
        .containsSubsequence("Largest values", "9", "0.75", "2", text);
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

  @Test
  void showsTimeWithoutLeaderAndNamesErrorOfEvents() throws Exception {
    coordinators = new FakeCoordinators();
    putJob("state: RUNNING time_breakdown_ms { key: 10 value: 4000 }");
    coordinators.appendEvent(
        JobEvent.newBuilder()
            .setLeaderChanged(LeaderChanged.newBuilder().setLeader("c1").setNoLeaderMs(4000))
            .build());
    openDashboard(0, READ_TOKEN);
    browser.waitForText("events", "No leader for 4");
    browser.waitForText("breakdown", "no leader 4");

    coordinators.eventFailureCount.set(Integer.MAX_VALUE);
    browser.waitForText("history-error", "connection refused");
    assertThat(browser.driver.findElement(By.xpath("//*[@id='events']/..")).getCssValue("filter"))
        .isEqualTo("grayscale(1)");
  }

  @Test
  void unreadableEventsAffectOnlyTheirPanels() throws Exception {
    coordinators = new FakeCoordinators();
    putJob("state: RUNNING");
    appendSupersteps(0, 3, 100);
    coordinators.eventFailureCount.set(Integer.MAX_VALUE);
    openDashboard(0, READ_TOKEN);
    browser.waitForText("title", "RUNNING");
    assertThat(browser.getText("history-error")).contains("connection refused");
    assertThat(browser.getText("connection")).isEmpty();
    assertThat(browser.driver.findElement(By.tagName("main")).getCssValue("filter"))
        .isEqualTo("none");
    assertThat(browser.driver.findElement(By.id("timeline")).isDisplayed()).isFalse();

    coordinators.eventFailureCount.set(0);
    browser.waitForText("timeline", "3 supersteps");
    assertThat(browser.getText("history-error")).isEmpty();
    assertThat(browser.driver.findElement(By.id("timeline")).isDisplayed()).isTrue();
  }

  @Test
  void wrongTokenKeepsStoredToken() throws Exception {
    coordinators = new FakeCoordinators();
    putJob("state: RUNNING");
    coordinators.leaderIndex = -1;
    openDashboard(0, READ_TOKEN);
    browser.waitForText("connection", "No leader");
    coordinators.leaderIndex = 0;
    openDashboard(0, "wrong");
    browser.waitForText("connection", "The token is missing or wrong");

    browser.driver.navigate().refresh();
    browser.waitForText("jobs", "job-1");
  }

  @Test
  void longIdKeepsItsValueOnThePage() throws Exception {
    coordinators = new FakeCoordinators();
    putJob("state: COMPLETED top_values { id: '%s' value: '0.75' }".formatted("a".repeat(400)));
    openDashboard(0, READ_TOKEN);
    browser.waitForText("details", "Largest values");
    var value = browser.driver.findElement(By.cssSelector("#details dl:last-child dd")).getRect();
    var panel = browser.driver.findElement(By.id("details")).getRect();
    assertThat(value.x + value.width).isLessThanOrEqualTo(panel.x + panel.width + 1);
    assertThat(value.width).isGreaterThan(value.height);
  }

  @ParameterizedTest
  @ValueSource(strings = {"SUSPENDED", "PREEMPTED"})
  void suspensionAfterRecoveryShowsNoLoss(String errorCode) throws Exception {
    coordinators = new FakeCoordinators();
    putJob("partitions {}");
    appendSupersteps(0, 10, 100);
    appendEvent(1100, "worker_lost { worker: 'w0' shards { partition_count: 1 } }");
    appendRecovery(1100, "w1", 1);
    appendEvent(1600, "state_changed { state: PAUSED error_code: %s }".formatted(errorCode));
    openDashboard(0, READ_TOKEN);
    browser.waitForText("events", "PAUSED");
    assertThat(browser.getText("map")).isEqualTo("No partitions");
    assertThat(browser.getText("faults")).contains("Cost 600 ms:").doesNotContain("so far");

    putJob("partitions { worker: 'w1' }");
    appendEvent(60_000, "partitions_moved { assignments { worker_id: 'w1' partition_count: 1 } }");
    appendEvent(60_000, "state_changed { state: RUNNING }");
    appendSuperstep(60_100, 10);
    browser.waitForText("timeline", "11 supersteps");
    assertThat(browser.getText("map")).isEqualTo("1 worker; partitions: 1 moved");
    assertThat(browser.getText("faults")).contains("Cost 600 ms:");
  }

  @Test
  void clusterRestartShowsNoLiveWorkerAsLost() throws Exception {
    coordinators = new FakeCoordinators();
    putJob("partitions [{ worker: 'w0' }, { id: 1 worker: 'w0' }]");
    for (String id : List.of("w0", "w1")) {
      WorkerStatus.Builder worker = WorkerStatus.newBuilder().setAlive(true);
      worker.getInfoBuilder().setId(id);
      coordinators.workers.add(worker.build());
    }
    appendSupersteps(0, 10, 100);
    appendEvent(31_000, "leader_changed { leader: 'c0' no_leader_ms: 30000 }");
    appendEvent(31_100, "worker_lost { worker: 'w0' shards { partition_count: 1 } }");
    appendEvent(
        31_100, "worker_lost { worker: 'w1' shards { first_partition: 1 partition_count: 1 } }");
    appendRecovery(31_100, "w0", 2);
    appendSuperstep(31_600, 10);
    openDashboard(0, READ_TOKEN);
    browser.waitForText("timeline", "11 supersteps");
    assertThat(browser.getText("map")).isEqualTo("1 worker; partitions: 2 recovered");
    assertThat(browser.getText("faults"))
        .contains(
            "Cost 500 ms: reload 100 ms, redo 300 ms, detection and other 100 ms. Not counted: no"
                + " leader 30.0 s");

    putJob("partitions [{}, { id: 1 }]");
    appendEvent(32_000, "state_changed { state: PAUSED error_code: SUSPENDED }");
    browser.waitForText("events", "PAUSED");
    browser.waitForText("map", "No partitions");
  }

  @Test
  void suspensionBeforeRecoveryIsNoPartOfItsCost() throws Exception {
    coordinators = new FakeCoordinators();
    putJob("partitions { worker: 'w1' }");
    appendSupersteps(0, 10, 100);
    appendEvent(1100, "worker_lost { worker: 'w0' shards { partition_count: 1 } }");
    appendEvent(1100, "state_changed { state: PAUSED error_code: INSUFFICIENT_WORKERS }");
    appendEvent(3100, "state_changed { state: PAUSED error_code: SUSPENDED }");
    appendEvent(50_000, "leader_changed { leader: 'c0' no_leader_ms: 30000 }");
    appendRecovery(63_100, "w1", 1);
    appendSuperstep(63_600, 10);
    openDashboard(0, READ_TOKEN);
    browser.waitForText("timeline", "11 supersteps");
    assertThat(browser.getText("faults"))
        .contains(
            "Cost 2.5 s: paused 2.0 s, reload 100 ms, redo 300 ms, detection and other 100 ms. Not"
                + " counted: suspended 60.0 s\n");
  }

  @Test
  void timeWithoutLeaderHasItsOwnColor() throws Exception {
    coordinators = new FakeCoordinators();
    putJob("time_breakdown_ms { key: 10 value: 30000 }");
    appendSupersteps(0, 10, 100);
    appendEvent(31_000, "leader_changed { leader: 'c0' no_leader_ms: 30000 }");
    appendEvent(31_000, "state_changed { state: CANCELLED }");
    openDashboard(0, READ_TOKEN);
    browser.waitForText("events", "CANCELLED");
    String lostColor = getAccentColor(".legend .lost");
    assertThat(getAccentColor("#breakdown .fill")).isNotEmpty().isNotEqualTo(lostColor);
    assertThat(getAccentColor("#events li:last-child")).isNotEmpty().isNotEqualTo(lostColor);
    assertThat(
            browser.driver.executeScript(
                """
                const canvas = document.getElementById('timeline');
                const [red, , blue] =
                    canvas.getContext('2d').getImageData(canvas.width / 2, 40, 1, 1).data;
                return blue > red;
                """))
        .isEqualTo(true);
  }

  private static String getAccentColor(String selector) {
    return (String)
        browser.driver.executeScript(
            "return"
                + " getComputedStyle(document.querySelector(arguments[0])).getPropertyValue('--accent')",
            selector);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void warningStaysVisibleAndNamesItsCause(boolean usesTls) throws Exception {
    coordinators = new FakeCoordinators(usesTls);
    putJob("state: RUNNING summary { key: 'long' value: '%s' }".formatted("text ".repeat(9000)));
    openDashboard(0, READ_TOKEN);
    browser.waitForText("title", "RUNNING");
    assertThat(browser.driver.executeScript("scrollTo(0, 9999); return scrollY > 500"))
        .isEqualTo(true);

    coordinators.close();
    browser.waitForText("connection", "No leader answers");
    assertThat(browser.getText("connection"))
        .containsPattern(
            "^The data is [0-9.]+ m?s old. No leader answers. Retrying.($| If the secret)");
    assertThat(
            browser.driver.executeScript(
                "return document.elementFromPoint(600, 15).closest('#connection') !== null"))
        .isEqualTo(true);
    assertThat(browser.driver.findElement(By.tagName("main")).getCssValue("filter"))
        .isEqualTo("grayscale(1)");
    browser.saveScreenshot("stale");

    coordinators.changeSecret("another-secret");
    browser.waitForText("connection", "The token is missing or wrong");
  }

  @Test
  void opensLinksToJobsOverTls() throws Exception {
    coordinators = new FakeCoordinators(true);
    putJob("state: COMPLETED");
    coordinators.putJob(JobStatus.newBuilder().setId("job-2").build());
    openDashboard(0, READ_TOKEN + "&job=job-9");
    browser.waitForText("missing", "Not found: the cluster has no job 'job-9'");
    assertThat(browser.driver.findElement(By.id("title")).isDisplayed()).isFalse();

    String link = browser.driver.findElement(By.partialLinkText("job-1")).getDomProperty("href");
    assertThat(link).doesNotContain(READ_TOKEN);
    String firstTab = browser.driver.getWindowHandle();
    browser.driver.switchTo().newWindow(WindowType.TAB);
    try {
      browser.driver.get(link);
      browser.waitForText("title", "job-1");
    } finally {
      browser.driver.close();
      browser.driver.switchTo().window(firstTab);
    }
  }

  @Test
  void showsTimesParametersAndOptionsOfFinishedJob() throws Exception {
    coordinators = new FakeCoordinators();
    putJob(
        """
        state: COMPLETED summary { key: 'iterations' value: '9' }
        time_breakdown_ms [{ key: 1 value: 2000 }, { key: 4 value: 6000 }, { key: 7 value: 2000 }]
        spec { output_location: 'file:/ranks' run {
          checkpoint_interval: -1
          input { location: 'file:/crawl' options { key: 'filter' value: 'a=1' } }
          program { parameters { key: 'iterations' value: '100' } } } }
        """);
    openDashboard(0, READ_TOKEN);
    browser.waitForText("figures", "Total time\n10.0 s");
    assertThat(browser.getText("breakdown"))
        .contains("queued 2.0 s", "supersteps 6.0 s", "recovery 2.0 s", "Goodput 75.0%");
    assertThat(browser.getText("details"))
        .containsSubsequence(
            "started",
            "ended",
            "Parameters\niterations\n100",
            "checkpoint_interval\nauto",
            "input.options.filter\na=1",
            "Summary\niterations\n9");
    assertThat(browser.getText("jobs"))
        .containsPattern(":\\d\\d, 10.0 s\nfrom file:/crawl\nto file:/ranks");
    var status = StatusDocuments.convertJob(coordinators.listJobs().getFirst());
    assertThat(status.startTimeMs()).isEqualTo(START_MILLIS + 2000);
    assertThat(status.endTimeMs()).isEqualTo(START_MILLIS + 10_000);

    putJob(
        "state: COMPLETED spec { import_graph {} } summary { key: 'vertex_count' value: '1234' }");
    browser.waitForText("figures", "Vertices\n1,234");
  }

  @Test
  void jobSuspendedInQueueHasNoStartTime() throws Exception {
    coordinators = new FakeCoordinators();
    putJob("state: PAUSED error_code: SUSPENDED time_breakdown_ms { key: 1 value: 2000 }");
    openDashboard(0, READ_TOKEN);
    browser.waitForText("details", "submitted");
    assertThat(browser.getText("details")).doesNotContain("started");
  }

  @Test
  void keepsCostAndAssignmentsOfCrashWithPause() throws Exception {
    coordinators = new FakeCoordinators();
    String job =
        "superstep: 9 spec { run { min_workers: 1 program { parameters { key: 'iterations' value:"
            + " '109' } } } }";
    putJob(job + " state: RUNNING");
    appendSupersteps(0, 10, 100);
    openDashboard(0, READ_TOKEN);
    String progress = "9 / 109\nSupersteps/s\n10.00\nETA\n10.0 s, at ";
    browser.waitForText("figures", progress);

    putJob(
        job
            + " reason: 'too few workers' partitions [{ worker: 'w3' }, { id: 1 worker: 'w1' }, {"
            + " id: 2 worker: 'w2' }]");
    appendEvent(1500, "worker_lost { worker: 'w0' shards { partition_count: 3 } }");
    appendEvent(1500, "state_changed { state: PAUSED }");
    browser.waitForText("reason", "resumes by itself with 1 more worker");
    browser.waitForText("figures", "Paused for");
    browser.waitForText("faults", "so far: paused");

    appendEvent(18_500, "state_changed { state: RECOVERING }");
    appendEvent(
        18_500,
        "recovery_started { epoch: 2 assignments [{ worker_id: 'w1' partition_count: 2 }, {"
            + " worker_id: 'w2' first_partition: 2 partition_count: 1 }] }");
    appendEvent(
        21_800,
        "superstep_completed { superstep: 10 duration_ms: 20800 time_ms: %d }"
            .formatted(START_MILLIS + 21_800));
    appendEvent(
        21_800,
        "recovery_completed { reload_ms: 200 redo_ms: 3000 recomputed { partition_count: 3 } }");
    appendEvent(21_800, "state_changed { state: RUNNING }");

    appendEvent(21_800, "partitions_moved { assignments { worker_id: 'w3' partition_count: 1 } }");
    for (int superstep = 0; superstep <= 300; superstep++) {
      appendEvent(21_800, "checkpoint_committed { superstep: %d }".formatted(superstep));
    }
    browser.waitForText("events", "Checkpoint of superstep 300");
    assertThat(browser.getText("events")).contains("Lost w0").doesNotContain("superstep 295");
    assertThat(browser.getText("faults"))
        .contains(
            "Cost 20.7 s: paused 17.0 s, reload 200 ms, redo 3.0 s, detection and other 500 ms",
            "redo on w1 (0–1), w2 (2)")
        .doesNotContain("w3");
    assertThat(browser.getText("map")).contains("2 recovered, 1 moved");
    assertThat(browser.getText("timeline")).isEqualTo("11 supersteps, 1 pause");
    browser.waitForText("figures", progress);

    appendEvent(21_800, "state_changed { state: COMPLETED }");
    browser.waitForText("events", "COMPLETED");
    browser.waitForText("title", "COMPLETED");
    assertThat(getTimelineTooltip(0.5)).startsWith("Paused for 17.0 s");
    assertThat(getTimelineTooltip(0.92)).contains("recomputing 3 partitions");
  }

  private static String getTimelineTooltip(double widthFraction) {
    var timeline = browser.driver.findElement(By.id("timeline"));
    int offset = (int) ((widthFraction - 0.5) * timeline.getSize().getWidth());
    new Actions(browser.driver).moveToElement(timeline, offset, 0).perform();
    return browser.getText("tooltip");
  }

  @Test
  void cancellationEndsRecovery() throws Exception {
    coordinators = new FakeCoordinators();
    putJob("state: RECOVERING partitions { worker: 'w1' }");
    appendEvent(1000, "worker_lost { worker: 'w0' shards { partition_count: 1 } }");
    appendEvent(1000, "recovery_started { assignments { worker_id: 'w1' partition_count: 1 } }");
    openDashboard(0, READ_TOKEN);
    browser.waitForText("map", "1 recomputing");

    appendEvent(3000, "state_changed { state: CANCELLED }");
    browser.waitForText("map", "partitions: 1 unrecovered");
    assertThat(browser.getText("faults")).contains("Cost 2.0 s").doesNotContain("so far");
    assertThat(browser.getText("figures")).doesNotContain("Redo");
  }

  @Test
  void retriesStalledBodyButReadsSlowBody() throws Exception {
    coordinators = new FakeCoordinators();
    putJob("state: RUNNING");
    ClusterFile cluster = coordinators.cluster;
    try (var proxy = new SlowBodyProxy(cluster.getUrl(cluster.coordinators().getFirst()))) {
      browser.driver.get(proxy.getUrl() + "/#token=" + READ_TOKEN);
      browser.waitForText("title", "RUNNING");

      proxy.mode = SlowBodyProxy.Mode.STALLED;
      browser.waitForText("connection", "old. No leader answers");

      putJob("state: CANCELLED");
      proxy.mode = SlowBodyProxy.Mode.SLOW;
      browser.waitForText("title", "CANCELLED");
    }
  }

  @Test
  void showsSuspensionPriorityAndOnlyTheJobsOwnWorkers() throws Exception {
    coordinators = new FakeCoordinators();
    String spec = " spec { priority: 3 max_workers: 2 run {} }";
    putJob("state: RUNNING partitions { worker: 'w0' }" + spec);
    for (int index = 0; index < 3; index++) {
      WorkerStatus.Builder worker = WorkerStatus.newBuilder().setAlive(true);
      worker.setJobId(index == 0 ? "job-1" : "job-2").getInfoBuilder().setId("w" + index);
      coordinators.workers.add(worker.build());
    }
    openDashboard(0, READ_TOKEN);
    browser.waitForText("figures", "Priority\n3\nWorkers\n1 of at most 2");
    assertThat(browser.getText("jobs")).contains("job-1, priority 3, at most 2 workers");
    assertThat(browser.getText("map")).startsWith("1 worker;");

    putJob(
        "state: PAUSED error_code: SUSPENDED reason: 'suspended' is_suspended: true partitions {}"
            + spec);
    browser.waitForText("reason", "lorvik job resume job-1");
    browser.waitForText("map", "No partitions");
  }

  @Test
  void drainingWorkerCountsTowardsMinWorkers() throws Exception {
    coordinators = new FakeCoordinators();
    putJob("state: PAUSED reason: 'too few workers' spec { run { min_workers: 4 } }");
    for (int index = 0; index < 4; index++) {
      WorkerStatus.Builder worker = WorkerStatus.newBuilder();
      worker.setAlive(index != 0).setDraining(index == 1).getInfoBuilder().setId("w" + index);
      coordinators.workers.add(worker.build());
    }
    openDashboard(0, READ_TOKEN);
    browser.waitForText("reason", "resumes by itself");
    assertThat(browser.getText("reason")).contains("with 1 more worker.");
  }

  @Test
  void panelsAgreeOnRedoThatIncludesInterruptedSuperstep() throws Exception {
    coordinators = new FakeCoordinators();
    putJob("state: RUNNING");
    appendSupersteps(0, 2, 500);
    appendEvent(1010, "worker_lost { worker: 'w0' shards { partition_count: 1 } }");
    appendEvent(1010, "recovery_started { assignments { worker_id: 'w1' partition_count: 1 } }");
    appendEvent(
        1600, "superstep_completed { superstep: 2 time_ms: %d }".formatted(START_MILLIS + 1600));
    appendEvent(
        1600,
        "recovery_completed { reload_ms: 31 redo_ms: 506 recomputed { partition_count: 1 } }");
    openDashboard(0, READ_TOKEN);
    browser.waitForText("events", "reload 31 ms, redo 506 ms");
    assertThat(browser.getText("faults"))
        .contains("Cost 100 ms: reload 31 ms, redo 506 ms, less 437 ms of normal superstep time");
  }

  @Test
  void showsNoEtaWithTolerance() throws Exception {
    coordinators = new FakeCoordinators();
    putJob(
        """
        state: RUNNING superstep: 9 spec { run { program {
          parameters [{ key: 'iterations' value: '300' }, { key: 'tolerance' value: '0.001' }] } } }
        """);
    appendSupersteps(0, 10, 100);
    openDashboard(0, READ_TOKEN);
    browser.waitForText("figures", "Supersteps/s");
    assertThat(browser.getText("figures")).doesNotContain("ETA");
  }

  @Test
  void securityPolicyHasNoIpv6Literal() {
    var members =
        List.of(
            new ClusterFile.Coordinator("c0", "::1", 7000, 7000, 7000),
            new ClusterFile.Coordinator("c1", "127.0.0.1", 7001, 7001, 7001),
            new ClusterFile.Coordinator("c2", "localhost", 7002, 7002, 7002));
    var cluster =
        new ClusterFile(
            1, FakeCoordinators.SECRET, FakeCoordinators.STORAGE_LOCATION, members, true);
    assertThat(HttpApiServer.createSecurityPolicy(cluster))
        .endsWith(
            "connect-src 'self' https://*:7000 https://127.0.0.1:7001 https://localhost:7002");
  }

  private void putJob(String text) throws TextFormat.ParseException {
    coordinators.putJob(
        TextFormat.parse(
            "id: 'job-1' submit_time_ms: " + START_MILLIS + " " + text, JobStatus.class));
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

  private void appendSuperstep(long offsetMillis, int superstep) throws TextFormat.ParseException {
    appendEvent(
        offsetMillis,
        "superstep_completed { superstep: %d duration_ms: 100 time_ms: %d }"
            .formatted(superstep, START_MILLIS + offsetMillis));
  }

  /** Appends the events of a recovery that takes 400 ms. */
  private void appendRecovery(long offsetMillis, String workerId, int partitionCount)
      throws TextFormat.ParseException {
    appendEvent(offsetMillis, "state_changed { state: RECOVERING }");
    appendEvent(
        offsetMillis,
        "recovery_started { assignments { worker_id: '%s' partition_count: %d } }"
            .formatted(workerId, partitionCount));
    appendEvent(
        offsetMillis + 400,
        "recovery_completed { reload_ms: 100 redo_ms: 300 recomputed { partition_count: %d } }"
            .formatted(partitionCount));
    appendEvent(offsetMillis + 400, "state_changed { state: RUNNING }");
  }

  private void appendEvent(String text) throws TextFormat.ParseException {
    appendEvent(3_500_000, text);
  }

  private void appendEvent(long offsetMillis, String text) throws TextFormat.ParseException {
    coordinators.appendEvent(
        TextFormat.parse("time_ms: " + (START_MILLIS + offsetMillis) + " " + text, JobEvent.class));
  }
}
