package org.lorvik.engine.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.lorvik.algorithms.ConnectedComponents;
import org.lorvik.client.ClusterFile;
import org.lorvik.client.LorvikClient;
import org.lorvik.engine.coordinator.ClientRequests;
import org.lorvik.engine.coordinator.CoordinatorService;
import org.lorvik.engine.coordinator.SubmissionConflictException;
import org.lorvik.engine.coordinator.history.EventRange;
import org.lorvik.engine.master.InProcessMaster;
import org.lorvik.engine.process.RuntimeFixtures;
import org.lorvik.engine.program.JobMaster;
import org.lorvik.engine.proto.JobEvent;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.engine.proto.JobState;
import org.lorvik.engine.proto.JobStatus;
import org.lorvik.engine.proto.ProgramSpec;
import org.lorvik.engine.proto.WorkerStatus;
import org.lorvik.engine.protocol.MemberStatus;
import org.lorvik.engine.protocol.NotLeaderException;
import org.lorvik.storage.InMemoryStorage;
import org.lorvik.storage.Storage;

/** Three real HTTP servers on loopback over one in-memory replicated state. */
final class FakeCoordinators implements ClientRequests, AutoCloseable {
  static final String SECRET = "test-secret";
  static final String STORAGE_LOCATION = "file:/storage";

  final Storage storage = new InMemoryStorage();
  final List<WorkerStatus> workers = new CopyOnWriteArrayList<>();
  final List<HttpApiServer> servers = new ArrayList<>();
  final ClusterFile cluster;
  volatile int leaderIndex;

  /** This member accepts requests and never answers, like a process after SIGSTOP. */
  volatile int pausedIndex = -1;

  /** The next submission is stored, but its leader steps down before it answers. */
  volatile boolean dropsNextResponse;

  /** Runs before each of the servers' storage calls and event reads. */
  volatile Runnable onStorageCall = () -> {};

  /** This many further event reads fail, as in a storage outage. */
  final AtomicInteger eventFailureCount = new AtomicInteger();

  private final Map<String, JobStatus> jobs = new LinkedHashMap<>();
  volatile Optional<String> markFailure = Optional.empty();
  volatile Optional<String> commitFailure = Optional.empty();
  private final List<JobEvent> events = new ArrayList<>();
  private final List<ClusterFile.Coordinator> addresses = new ArrayList<>();
  private CompletableFuture<Void> nextEvent = new CompletableFuture<>();

  private final class Member implements CoordinatorService {
    private final int index;

    Member(int index) {
      this.index = index;
    }

    @Override
    public <T> CompletableFuture<T> callLeader(
        Function<ClientRequests, CompletableFuture<T>> request) {
      if (index == pausedIndex) {
        return new CompletableFuture<>();
      }
      synchronized (FakeCoordinators.this) {
        return index == leaderIndex
            ? request.apply(FakeCoordinators.this)
            : CompletableFuture.failedFuture(new NotLeaderException());
      }
    }

    /** Substitutes a valid program for every class name. */
    @Override
    public JobMaster createMaster(ProgramSpec program) {
      return new InProcessMaster(
          ProgramSpec.newBuilder().setClassName(ConnectedComponents.class.getName()).build(),
          storage);
    }

    @Override
    public boolean isReady() {
      return leaderIndex >= 0;
    }

    @Override
    public Optional<String> findMarkFailure(boolean acceptsAnyMarkOfTerm) {
      return markFailure.filter(_ -> !listJobs().isEmpty());
    }

    @Override
    public Optional<String> findCommitFailure() {
      return commitFailure;
    }

    @Override
    public List<MemberStatus> listMembers() {
      return List.of(
          new MemberStatus("c0", 101, leaderIndex >= 0, true, "1.2.3"),
          new MemberStatus("c1", 0, false, false, ""));
    }
  }

  FakeCoordinators() throws IOException {
    this(false);
  }

  FakeCoordinators(boolean usesTls) throws IOException {
    for (int index = 0; index < 3; index++) {
      int port = RuntimeFixtures.findFreeAddress().getPort();
      addresses.add(new ClusterFile.Coordinator("c" + index, "127.0.0.1", port, port, port));
    }
    cluster = new ClusterFile(1, SECRET, STORAGE_LOCATION, addresses, usesTls);
    for (int index = 0; index < 3; index++) {
      servers.add(startServer(index));
    }
  }

  /** Restarts every server with {@code secret}. */
  void changeSecret(String secret) throws IOException {
    close();
    for (int index = 0; index < servers.size(); index++) {
      servers.set(
          index,
          startServer(
              index, new ClusterFile(1, secret, STORAGE_LOCATION, addresses, cluster.tls())));
    }
  }

  HttpApiServer startServer(int index) throws IOException {
    return startServer(index, cluster);
  }

  private HttpApiServer startServer(int index, ClusterFile file) throws IOException {
    var address = new InetSocketAddress("127.0.0.1", addresses.get(index).httpPort());
    return HttpApiServer.startServer(address, file, new Member(index), createObservedStorage());
  }

  private Storage createObservedStorage() {
    InvocationHandler handler =
        (_, method, arguments) -> {
          onStorageCall.run();
          try {
            return method.invoke(storage, arguments);
          } catch (InvocationTargetException exception) {
            throw exception.getTargetException();
          }
        };
    return (Storage)
        Proxy.newProxyInstance(
            Storage.class.getClassLoader(), new Class<?>[] {Storage.class}, handler);
  }

  LorvikClient createClient(String secret, Duration timeout) {
    return new LorvikClient(
        new ClusterFile(1, secret, STORAGE_LOCATION, addresses, cluster.tls()), timeout);
  }

  synchronized void putJob(JobStatus job) {
    jobs.put(job.getId(), job);
  }

  synchronized void appendEvent(JobEvent event) {
    events.add(event);
    if (event.hasStateChanged()) {
      jobs.replaceAll(
          (id, job) -> job.toBuilder().setState(event.getStateChanged().getState()).build());
    }
    nextEvent.complete(null);
    nextEvent = new CompletableFuture<>();
  }

  @Override
  public CompletableFuture<String> submitJob(JobSpec spec) {
    JobStatus job =
        jobs.computeIfAbsent(
            spec.getSubmissionKey(), id -> JobStatus.newBuilder().setId(id).setSpec(spec).build());
    if (!job.getSpec().equals(spec)) {
      return CompletableFuture.failedFuture(
          new SubmissionConflictException(job.getId(), job.getSpec(), spec));
    }
    if (dropsNextResponse) {
      dropsNextResponse = false;
      leaderIndex = (leaderIndex + 1) % servers.size();
      return CompletableFuture.failedFuture(new NotLeaderException());
    }
    return completedFuture(spec.getSubmissionKey());
  }

  @Override
  public CompletableFuture<Void> cancelJob(String jobId) {
    putJob(jobs.get(jobId).toBuilder().setState(JobState.CANCELLED).build());
    return completedFuture(null);
  }

  @Override
  public CompletableFuture<Void> setSuspended(
      String jobId, boolean isSuspended, String requestKey) {
    putJob(jobs.get(jobId).toBuilder().setIsSuspended(isSuspended).build());
    return completedFuture(null);
  }

  @Override
  public boolean holdJobs() {
    return true;
  }

  @Override
  public CompletableFuture<Void> drainWorker(String workerId) {
    workers.replaceAll(
        worker ->
            worker.toBuilder().setDraining(worker.getInfo().getId().equals(workerId)).build());
    return completedFuture(null);
  }

  @Override
  public long getTerm() {
    return 1;
  }

  @Override
  public synchronized List<JobStatus> listJobs() {
    return jobs.values().stream().map(job -> job.toBuilder().clearPartitions().build()).toList();
  }

  @Override
  public Optional<JobStatus> getJobStatus(String jobId) {
    return Optional.ofNullable(jobs.get(jobId));
  }

  @Override
  public Optional<JobStatus> findJobOverview(String jobId) {
    return listJobs().stream().filter(job -> job.getId().equals(jobId)).findAny();
  }

  @Override
  public Optional<JobStatus> findSubmission(String submissionKey) {
    return listJobs().stream()
        .filter(job -> job.getSpec().getSubmissionKey().equals(submissionKey))
        .findAny();
  }

  @Override
  public EventRange getJobEvents(String jobId, int firstIndex) {
    List<JobEvent> range = events.stream().skip(firstIndex).toList();
    return maxCount -> {
      onStorageCall.run();
      if (eventFailureCount.getAndDecrement() > 0) {
        throw new IOException("connection refused");
      }
      return range.stream().limit(maxCount).toList();
    };
  }

  @Override
  public CompletableFuture<Void> awaitNextEvent(String jobId) {
    return nextEvent;
  }

  @Override
  public List<WorkerStatus> listWorkers() {
    return workers;
  }

  @Override
  public void close() {
    servers.forEach(HttpApiServer::close);
  }
}
