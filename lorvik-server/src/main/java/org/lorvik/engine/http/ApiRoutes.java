package org.lorvik.engine.http;

import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.lorvik.client.ClusterFile;
import org.lorvik.client.EventPage;
import org.lorvik.client.LorvikClient;
import org.lorvik.engine.coordinator.ClientRequests;
import org.lorvik.engine.coordinator.CoordinatorService;
import org.lorvik.engine.coordinator.SubmissionConflictException;
import org.lorvik.engine.coordinator.history.EventRange;
import org.lorvik.engine.job.Failures;
import org.lorvik.engine.proto.ErrorCode;
import org.lorvik.engine.proto.Failure;
import org.lorvik.engine.proto.JobEvent;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.engine.proto.JobState;
import org.lorvik.engine.proto.JobStatus;
import org.lorvik.engine.protocol.NotLeaderException;
import org.lorvik.storage.Storage;
import org.lorvik.storage.StorageExceptions.BackendCall;

/** Maps each path of the API to a request to the leader. */
final class ApiRoutes {
  private static final Pattern PATH = Pattern.compile("/api/v1/(\\w+)(?:/([^/]+)(/\\w+)?)?");
  private static final int MAX_REQUEST_KEY_LENGTH = 64;
  private static final int MAX_SPEC_BYTES = 256 << 10;
  private static final int MAX_PAGE_EVENT_COUNT = 10_000;
  private static final int MAX_WAIT_MILLIS = 30_000;
  private static final int LEADER_TIMEOUT_SECONDS = 30;
  private static final String UNMARKED_SUBMISSION =
      "the job may be queued, but storage has not recorded it; repeat the submission with the"
          + " same submission_key: ";
  private static final String UNMARKED_CANCELLATION =
      "the job is cancelled, but storage has not recorded that; repeat the cancellation: ";

  /** Events and the signal of their successor, read in one step so that no wake-up is missed. */
  private record EventPoll(EventRange events, boolean ended, CompletableFuture<Void> nextEvent) {}

  /** Returns the response's document. {@code id} is the path's variable, or empty. */
  private interface Handler {
    Object handleRequest(HttpExchange exchange, String id) throws IOException, InterruptedException;
  }

  private final CoordinatorService service;
  private final JobAdmission jobAdmission;
  private final JarStore jarStore;
  private final ClusterFile cluster;
  private final ProgramAdmission programAdmission;
  private final StorageExecutor storageExecutor = new StorageExecutor("http-storage");

  /** An upload holds its thread while it waits for the client too. */
  private final StorageExecutor uploadExecutor = new StorageExecutor("jar-upload");

  /** The parser reads the file system for a local path with a {@code ..} component. */
  private final StorageExecutor parserExecutor = new StorageExecutor("spec-parser");

  private final Map<String, Handler> handlersByRoute = new HashMap<>();

  ApiRoutes(CoordinatorService service, Storage storage, ClusterFile cluster) {
    this.jobAdmission = new JobAdmission(storage);
    this.cluster = cluster;
    this.service = service;
    this.jarStore = new JarStore(storage, cluster);
    this.programAdmission = new ProgramAdmission(service::createMaster, ProgramAdmission.TIMEOUT);
    // Each route is also described in docs/openapi.yaml.
    addRoute("GET leader", (_, _) -> confirmLeader());
    addRoute("GET coordinators", (_, _) -> listCoordinators());
    addRoute("GET cluster", (_, _) -> getClusterStatus());
    addRoute("POST hold", (_, _) -> Map.of("is_saved", readLeader(ClientRequests::holdJobs)));
    addRoute("POST workers/{id}/drain", (_, id) -> drainWorker(id));
    addRoute("GET jobs", (_, _) -> listJobs());
    addRoute("POST jobs", (exchange, _) -> submitJob(exchange));
    addRoute("GET submissions/{id}", (_, key) -> findSubmission(key));
    addRoute("GET jobs/{id}", this::getJob);
    addRoute("GET jobs/{id}/partition_ranges", (_, id) -> listPartitionRanges(id));
    addRoute("GET jobs/{id}/events", this::pollEvents);
    addRoute("POST jobs/{id}/cancel", (_, id) -> cancelJob(id));
    addRoute(
        "POST jobs/{id}/suspend",
        (exchange, id) -> setSuspended(exchange, id, /* isSuspended= */ true));
    addRoute(
        "POST jobs/{id}/resume",
        (exchange, id) -> setSuspended(exchange, id, /* isSuspended= */ false));
    addRoute("PUT jars/{id}", this::storeJar);
  }

  Set<String> listRoutes() {
    return Set.copyOf(handlersByRoute.keySet());
  }

  /** Does not block. */
  boolean isReady() {
    return service.isReady();
  }

  /** Returns the response's document. */
  Object routeRequest(HttpExchange exchange) throws IOException, InterruptedException {
    String method = exchange.getRequestMethod();
    URI uri = exchange.getRequestURI();
    Matcher path = PATH.matcher(uri.getRawPath());
    String route = "";
    String id = "";
    if (path.matches()) {
      route = method + " " + path.group(1);
      if (path.group(2) != null) {
        // URLDecoder is for forms, in which a plus sign stands for a space.
        id = URLDecoder.decode(path.group(2).replace("+", "%2B"), UTF_8);
        route += "/{id}" + Objects.requireNonNullElse(path.group(3), "");
      }
    }
    Handler handler = handlersByRoute.get(route);
    if (handler == null) {
      throw new HttpStatusException(
          HTTP_NOT_FOUND, "no route for " + method + " " + uri.getRawPath());
    }
    try {
      return handler.handleRequest(exchange, id);
    } catch (NotLeaderException exception) {
      checkCommitFailure();
      throw exception;
    }
  }

  String formatMetrics() throws InterruptedException {
    try {
      return PrometheusMetrics.formatLeader(
          readLeader(PrometheusMetrics.Snapshot::readSnapshot), service.listMembers());
    } catch (NotLeaderException exception) {
      return PrometheusMetrics.formatFollower();
    }
  }

  void sweepJars() throws IOException, InterruptedException {
    try {
      List<String> usedJars = listUsedJars();
      storageExecutor.callStorage(
          () -> {
            jarStore.deleteUnusedJars(usedJars);
            return true;
          });
    } catch (NotLeaderException exception) {
      jarStore.restartGracePeriods();
    }
  }

  private void addRoute(String route, Handler handler) {
    handlersByRoute.put(route, handler);
  }

  private Object listCoordinators() {
    return cluster.coordinators().stream()
        .map(member -> Map.of("id", member.id(), "url", cluster.getUrl(member)))
        .toList();
  }

  private Object getClusterStatus() throws InterruptedException {
    return StatusDocuments.convertCluster(
        readLeader(ClientRequests::listWorkers), service.listMembers());
  }

  private Object listJobs() throws InterruptedException {
    return readLeader(ClientRequests::listJobs).stream()
        .map(this::addCommitFailure)
        .map(StatusDocuments::convertJob)
        .toList();
  }

  private Object getJob(HttpExchange exchange, String jobId) throws InterruptedException {
    String partitions = getQueryValue(exchange.getRequestURI(), "partitions", "true");
    return StatusDocuments.convertJob(getJobStatus(jobId, !partitions.equals("false")));
  }

  private Object listPartitionRanges(String jobId) throws InterruptedException {
    return StatusDocuments.convertRanges(getJobStatus(jobId, true).getPartitionsList());
  }

  private Object storeJar(HttpExchange exchange, String hash)
      throws IOException, InterruptedException {
    try (InputStream content = new RequestBody(exchange, LorvikClient.MAX_JAR_BYTES)) {
      long term = readLeader(ClientRequests::getTerm);
      List<String> usedJars = listUsedJars();
      return Map.of(
          "location",
          uploadExecutor.callStorage(() -> jarStore.storeJar(hash, content, term, usedJars)));
    }
  }

  private List<String> listUsedJars() throws InterruptedException {
    return readLeader(ClientRequests::listJobs).stream()
        .map(job -> job.getSpec().getRun().getProgram().getJarLocation())
        .toList();
  }

  private Object confirmLeader() throws InterruptedException {
    return readLeader(requests -> Map.of());
  }

  private Object submitJob(HttpExchange exchange) throws IOException, InterruptedException {
    String body = new String(new RequestBody(exchange, MAX_SPEC_BYTES).readAllBytes(), UTF_8);
    JobSpec spec = parserExecutor.callStorage(() -> JobSpecParser.parseSpec(body));
    Optional<String> conflict = jobAdmission.findOutputConflict(spec.getOutputLocation());
    // A repeated submission finds its own job's files, so the jobs are read after the output.
    Optional<JobSpec> existingSpec = findJobByKey(spec.getSubmissionKey()).map(JobStatus::getSpec);
    if (existingSpec.isEmpty()) {
      if (conflict.isPresent()) {
        throw new HttpStatusException(HTTP_CONFLICT, conflict.get());
      }
      if (spec.hasRun()) {
        Optional<String> error = programAdmission.checkProgram(spec.getRun().getProgram()).join();
        if (error.isPresent()) {
          throw new IllegalArgumentException(error.get());
        }
      }
    }
    JobSpec submittedSpec = existingSpec.map(other -> reuseJarLocation(spec, other)).orElse(spec);
    try {
      checkMark(UNMARKED_SUBMISSION, /* acceptsAnyMarkOfTerm= */ false);
      String id = writeLeader(requests -> requests.submitJob(submittedSpec));
      // On slow storage, a repetition that needed its own mark would fail as its original did.
      checkMark(UNMARKED_SUBMISSION, /* acceptsAnyMarkOfTerm= */ existingSpec.isPresent());
      return Map.of("id", id);
    } catch (SubmissionConflictException exception) {
      throw new HttpStatusException(HTTP_CONFLICT, String.valueOf(exception.getMessage()));
    }
  }

  private Object findSubmission(String key) throws InterruptedException {
    return findJobByKey(key).map(job -> Map.of("id", job.getId())).orElse(Map.of());
  }

  private Optional<JobStatus> findJobByKey(String submissionKey) throws InterruptedException {
    return readLeader(requests -> requests.findSubmission(submissionKey));
  }

  private JobSpec reuseJarLocation(JobSpec spec, JobSpec existingSpec) {
    String location = existingSpec.getRun().getProgram().getJarLocation();
    JobSpec.Builder builder = spec.toBuilder();
    if (jarStore.isSameJar(location, spec.getRun().getProgram().getJarLocation())) {
      builder.getRunBuilder().getProgramBuilder().setJarLocation(location);
    }
    return builder.build();
  }

  private JobStatus getJobStatus(String jobId, boolean includesPartitions)
      throws InterruptedException {
    Optional<JobStatus> status =
        readLeader(
            requests ->
                includesPartitions
                    ? requests.getJobStatus(jobId)
                    : requests.findJobOverview(jobId));
    return addCommitFailure(status.orElseThrow(() -> createNotFound("job", jobId)));
  }

  /** Shows a started job as paused while the leader can commit nothing, not even that state. */
  private JobStatus addCommitFailure(JobStatus job) {
    if (job.getState() == JobState.QUEUED
        || StatusDocuments.convertState(job.getState()).isTerminal()) {
      return job;
    }
    return service
        .findCommitFailure()
        .map(
            cause ->
                job.toBuilder()
                    .setState(JobState.PAUSED)
                    .setErrorCode(ErrorCode.COORDINATOR_UNAVAILABLE)
                    .setReason(cause)
                    .build())
        .orElse(job);
  }

  private Object cancelJob(String jobId) throws InterruptedException {
    boolean isRepeated = getJobStatus(jobId, false).getState() == JobState.CANCELLED;
    if (isRepeated) {
      checkMark(UNMARKED_CANCELLATION, /* acceptsAnyMarkOfTerm= */ false);
    }
    writeLeader(requests -> requests.cancelJob(jobId));
    if (isRepeated || getJobStatus(jobId, false).getState() == JobState.CANCELLED) {
      checkMark(UNMARKED_CANCELLATION, /* acceptsAnyMarkOfTerm= */ isRepeated);
    }
    return Map.of();
  }

  private Object setSuspended(HttpExchange exchange, String jobId, boolean isSuspended)
      throws InterruptedException {
    String key = getQueryValue(exchange.getRequestURI(), "request_key", "");
    if (key.length() > MAX_REQUEST_KEY_LENGTH) {
      throw new IllegalArgumentException(
          "request_key must have at most %d characters, but has %d"
              .formatted(MAX_REQUEST_KEY_LENGTH, key.length()));
    }
    // A request that changes nothing records its key too, since its duplicate may arrive later.
    if (getJobStatus(jobId, false).getIsSuspended() != isSuspended || !key.isEmpty()) {
      writeLeader(requests -> requests.setSuspended(jobId, isSuspended, key));
    }
    return StatusDocuments.convertJob(getJobStatus(jobId, false));
  }

  private Object drainWorker(String workerId) throws InterruptedException {
    if (readLeader(ClientRequests::listWorkers).stream()
        .noneMatch(worker -> worker.getAlive() && worker.getInfo().getId().equals(workerId))) {
      throw createNotFound("live worker", workerId);
    }
    writeLeader(requests -> requests.drainWorker(workerId));
    return Map.of();
  }

  private EventPage pollEvents(HttpExchange exchange, String jobId) throws InterruptedException {
    int firstIndex = getQueryInteger(exchange.getRequestURI(), "from");
    int waitMillis = getQueryInteger(exchange.getRequestURI(), "wait_ms");
    long deadlineNanos =
        System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(Math.min(waitMillis, MAX_WAIT_MILLIS));
    while (true) {
      EventPoll poll =
          readLeader(requests -> readEvents(requests, jobId, firstIndex))
              .orElseThrow(() -> createNotFound("job", jobId));
      List<JobEvent> events = readPage(poll.events());
      if (poll.ended() || !events.isEmpty() || !awaitSignal(poll.nextEvent(), deadlineNanos)) {
        int count = Math.min(events.size(), MAX_PAGE_EVENT_COUNT);
        boolean hasMore = events.size() > count;
        return new EventPage(
            events.stream().limit(count).map(EventDocuments::convertEvent).toList(),
            firstIndex + count,
            poll.ended() && !hasMore,
            hasMore);
      }
    }
  }

  /** Returns one page, and the next event if there is one. */
  private List<JobEvent> readPage(EventRange events) throws InterruptedException {
    try {
      BackendCall<List<JobEvent>> read = () -> events.readEvents(MAX_PAGE_EVENT_COUNT + 1);
      return events.readsStorage() ? storageExecutor.callStorage(read) : read.call();
    } catch (IOException exception) {
      Failure failure = Failures.classifyFailure(exception);
      String message = "cannot read the job's archived events: " + failure.getMessage();
      throw failure.getKind() == Failure.Kind.STORAGE_UNAVAILABLE
          ? new HttpStatusException(HTTP_UNAVAILABLE, message)
          : new UncheckedIOException(message, exception);
    }
  }

  private static Optional<EventPoll> readEvents(
      ClientRequests requests, String jobId, int firstIndex) {
    return requests
        .findJobOverview(jobId)
        .map(
            job ->
                new EventPoll(
                    requests.getJobEvents(jobId, firstIndex),
                    StatusDocuments.convertState(job.getState()).isTerminal(),
                    requests.awaitNextEvent(jobId)));
  }

  /** Returns false if {@code deadlineNanos} passes first. */
  private static boolean awaitSignal(CompletableFuture<Void> signal, long deadlineNanos)
      throws InterruptedException {
    long remainingNanos = deadlineNanos - System.nanoTime();
    try {
      signal.get(remainingNanos, TimeUnit.NANOSECONDS);
      return remainingNanos > 0;
    } catch (TimeoutException exception) {
      return false;
    } catch (ExecutionException exception) {
      throw unwrapFailure(exception);
    }
  }

  private <T> T readLeader(Function<ClientRequests, T> query) throws InterruptedException {
    return awaitResult(service.callLeader(requests -> completedFuture(query.apply(requests))));
  }

  private <T> T writeLeader(Function<ClientRequests, CompletableFuture<T>> request)
      throws InterruptedException {
    checkCommitFailure();
    return awaitResult(service.callLeader(request));
  }

  /** Without the mark, an old or copied directory would lose a confirmed request unnoticed. */
  private void checkMark(String messagePrefix, boolean acceptsAnyMarkOfTerm) {
    Optional<String> cause = service.findMarkFailure(acceptsAnyMarkOfTerm);
    if (cause.isPresent()) {
      throw new HttpStatusException(HTTP_UNAVAILABLE, messagePrefix + cause.get());
    }
  }

  private void checkCommitFailure() {
    Optional<String> cause = service.findCommitFailure();
    if (cause.isPresent()) {
      throw new HttpStatusException(HTTP_UNAVAILABLE, cause.get());
    }
  }

  private <T> T awaitResult(CompletableFuture<T> future) throws InterruptedException {
    try {
      return future.get(LEADER_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (TimeoutException exception) {
      checkCommitFailure();
      throw new HttpStatusException(
          HTTP_UNAVAILABLE, "no quorum answered within " + LEADER_TIMEOUT_SECONDS + " s");
    } catch (ExecutionException exception) {
      throw unwrapFailure(exception);
    }
  }

  private static RuntimeException unwrapFailure(ExecutionException exception) {
    return exception.getCause() instanceof RuntimeException cause
        ? cause
        : new IllegalStateException(exception.getCause());
  }

  private static int getQueryInteger(URI uri, String name) {
    String text = getQueryValue(uri, name, "0");
    if (!text.matches("\\d{1,9}")) {
      throw new IllegalArgumentException(
          name + " must be an integer from 0 to 999999999, but is '" + text + "'");
    }
    return Integer.parseInt(text);
  }

  private static String getQueryValue(URI uri, String name, String defaultValue) {
    return Stream.of(Objects.requireNonNullElse(uri.getQuery(), "").split("&"))
        .filter(pair -> pair.startsWith(name + "="))
        .map(pair -> pair.substring(name.length() + 1))
        .findFirst()
        .orElse(defaultValue);
  }

  private static HttpStatusException createNotFound(String kind, String id) {
    return new HttpStatusException(HTTP_NOT_FOUND, "the cluster has no " + kind + " '" + id + "'");
  }
}
