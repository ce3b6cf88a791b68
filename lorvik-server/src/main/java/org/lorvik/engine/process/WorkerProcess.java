package org.lorvik.engine.process;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.eventloop.EventThread;
import org.lorvik.engine.job.ParallelExecutor;
import org.lorvik.engine.log.FileLogDisk;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.EvictionFile;
import org.lorvik.engine.preparation.GraphPreparation;
import org.lorvik.engine.program.InstanceHeap;
import org.lorvik.engine.program.ProgramClass;
import org.lorvik.engine.proto.ProcessExit;
import org.lorvik.engine.proto.WorkerInfo;
import org.lorvik.engine.protocol.IoMonitor;
import org.lorvik.engine.transport.ClusterSecret;
import org.lorvik.engine.transport.ShuffleService;
import org.lorvik.engine.transport.Transport;
import org.lorvik.engine.transport.WorkerEndpoint;
import org.lorvik.engine.worker.Worker;
import org.lorvik.engine.worker.WorkerConfig;
import org.lorvik.engine.worker.WorkerResources;
import org.lorvik.formats.input.compression.SnappyLibrary;
import org.lorvik.formats.input.compression.ZstdWindowBudget;
import org.lorvik.storage.BlockingCall;
import org.lorvik.storage.RoutingStorage;
import org.lorvik.storage.Storage;
import org.slf4j.LoggerFactory;

/** A running worker: its state machine, threads and connections. */
public final class WorkerProcess implements AutoCloseable {
  // Kubernetes and Google's spot machines send SIGKILL 30 s after SIGTERM.

  private static final long BUFFER_RELEASE_TIMEOUT_MILLIS = 3000;
  // Each has one read in the disk's queue.
  private static final int MIN_PREFETCH_THREAD_COUNT = 4;

  private final ProcessResources resources = new ProcessResources();
  private final CountDownLatch drainLatch = new CountDownLatch(1);
  private long drainTimeoutMillis;
  private Runnable leaveRequest = drainLatch::countDown;
  private @Nullable ExitHooks exitHooks;

  private WorkerProcess() {}

  /** Returns once the port is bound. The worker then joins the cluster by itself. */
  public static WorkerProcess startWorker(WorkerOptions options) throws IOException {
    AotProfiles.initializeClasses();
    WorkerProcess process = new WorkerProcess();
    try {
      process.openResources(options);
      return process;
    } catch (IOException | RuntimeException exception) {
      process.close();
      throw exception;
    }
  }

  /** Returns the size of the log files that a worker has left in {@code dataDirectory}. */
  public static long measureLogBytes(Path dataDirectory) throws IOException {
    return new WorkerDirectory(dataDirectory).measureLogBytes();
  }

  /**
   * Moves this worker's partitions to other workers, and waits a limited time for that. Does
   * nothing unless a signal has begun the JVM's shutdown: a program's {@code System.exit} must look
   * like a crash.
   */
  public void drainWorker() {
    // The JDK's thread for a signal, such as "SIGTERM handler", waits for the shutdown hooks.
    if (Thread.getAllStackTraces().keySet().stream()
        .noneMatch(thread -> thread.getName().matches("SIG[A-Z]+ handler"))) {
      LoggerFactory.getLogger(WorkerProcess.class)
          .warn("this worker exits without a signal; a program may have called System.exit");
      if (exitHooks != null) {
        exitHooks.reportInternalExit();
      }
      return;
    }
    if (exitHooks != null) {
      exitHooks.cancelReport();
    }
    leaveRequest.run();
    try {
      if (!drainLatch.await(drainTimeoutMillis, TimeUnit.MILLISECONDS)) {
        LoggerFactory.getLogger(WorkerProcess.class)
            .warn(
                "the drain did not finish within {} ms (--drain-timeout-ms); the other workers will"
                    + " recover this one's work",
                drainTimeoutMillis);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    resources.close();
  }

  private void startExitRecord(
      ExitRecord exitRecord, ProcessIdentity process, WorkerEndpoint network) {
    exitHooks = ExitHooks.installHooks(exitRecord.getMarkerFile());
    network.prepareExitNotifications(exitHooks::setNotification);
    try {
      exitRecord.recordStart(process);
    } catch (IOException exception) {
      LoggerFactory.getLogger(WorkerProcess.class)
          .warn(
              "the data directory will not record the cause of this worker's exit: {}",
              exception.toString());
      return;
    }

    Thread refreshThread =
        Thread.ofPlatform()
            .name("exit-record")
            .daemon()
            .start(() -> exitRecord.refreshPeriodically(process));
    resources.addResource(refreshThread::interrupt);
  }

  /** Heartbeats report the file's capacity, and must not wait for a hung disk. */
  private EvictionFile openSpillFile(WorkerDirectory directory, WorkerOptions options) {
    long unusedBytes =
        MachineMemory.measureTotalBytes()
            - MachineMemory.measureHeapBytes()
            - options.memoryBytes();
    // The property lets a test or benchmark act as on a small machine.
    long cacheBytes = Long.getLong("lorvik.spillCacheBytes", unusedBytes);
    EvictionFile file =
        new EvictionFile(directory.getSpillPath(), options.spillBudgetBytes(), cacheBytes);
    ScheduledExecutorService executor =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("spill-capacity").daemon().factory());
    var _ = executor.scheduleWithFixedDelay(file::measureCapacity, 0, 1, TimeUnit.SECONDS);
    var _ = executor.scheduleWithFixedDelay(file::releaseIdleSpace, 5, 5, TimeUnit.SECONDS);
    resources.addResource(executor::shutdownNow);
    return file;
  }

  private void openResources(WorkerOptions options) throws IOException {
    Path directory = options.dataDirectory().toAbsolutePath();
    int threadCount = options.threadCount();
    WorkerDirectory workerDirectory = new WorkerDirectory(directory);
    workerDirectory.acquireDirectory(resources);

    long logBudgetBytes = options.logBudgetBytes();
    EventThread eventThread = new EventThread(2 * threadCount + 4);
    BufferManager bufferManager =
        new BufferManager(
            options.memoryBytes(),
            new BufferManager.Environment(
                openSpillFile(workerDirectory, options),
                EventThread.createExecutor(
                    "prefetch", Math.max(MIN_PREFETCH_THREAD_COUNT, threadCount)),
                () -> !eventThread.isCurrentThread() && !Transport.isNetworkThread(),
                BUFFER_RELEASE_TIMEOUT_MILLIS,
                EventThread::haltProcess));
    resources.addResource(bufferManager::freeUnusedBuffers);
    BufferManager.setProcessManager(bufferManager);
    SnappyLibrary.loadLibrary();
    ZstdWindowBudget.setProcessBudget(
        new ZstdWindowBudget(options.memoryBytes(), bufferManager::reserveBytes));
    Storage storage = resources.addResource(new RoutingStorage());
    ParallelExecutor computeThreads = resources.addResource(ParallelExecutor.create(threadCount));
    resources.addResource(eventThread);
    Transport transport =
        resources.addResource(
            new Transport(
                new ClusterSecret(
                    options.secret(),
                    options.addresses().usesTls(),
                    options.addresses().usesPlainFrames()),
                Math.ceilDiv(threadCount, 2)));
    WorkerEndpoint network =
        resources.addResource(
            new WorkerEndpoint(
                transport,
                new InetSocketAddress(options.bindHost(), options.port()),
                options.advertisedHost(),
                bufferManager,
                eventThread,
                eventThread::executeOnCaller));
    long pid = ProcessHandle.current().pid();
    Optional<ProcessIdentity> identity = ProcessIdentity.findProcess(pid);
    ExitRecord exitRecord = new ExitRecord(directory);
    ProcessExit previousExit = exitRecord.readExit().orElse(null);
    identity.ifPresent(process -> startExitRecord(exitRecord, process, network));
    WorkerInfo info =
        WorkerInfo.newBuilder()
            .setId(options.id())
            .setHost(options.advertisedHost())
            .setPort(network.getPort())
            .setEncryptsFrames(transport.usesTls())
            .setFailureDomain(options.failureDomain())
            .setPidNamespace(ProcessIdentity.readNamespaceId("pid"))
            .setPid(pid)
            .setStartTicks(identity.map(ProcessIdentity::startTicks).orElse(0L))
            .setDataDirectory(directory.toString())
            .setThreadCount(threadCount)
            .setHeapBytes(Runtime.getRuntime().maxMemory())
            .addAllHeapSpaceBytes(InstanceHeap.listSpaceBytes())
            .setCoreCount(Runtime.getRuntime().availableProcessors())
            .setMemoryBytes(options.memoryBytes())
            .setSpillBudgetBytes(options.spillBudgetBytes())
            .build();
    Worker worker =
        new Worker(
            new WorkerConfig(info, logBudgetBytes, previousExit),
            eventThread,
            network,
            new WorkerResources(
                storage,
                new FileLogDisk(workerDirectory.getLogDirectory()),
                new FileLogDisk(workerDirectory.getReplicaLogDirectory()),
                new ShuffleService(transport, info, workerDirectory.getShuffleDirectory(), storage),
                new IoMonitor(BlockingCall::listPendingCalls, workerDirectory.listLocations()),
                new GraphPreparation(bufferManager),
                bufferManager,
                computeThreads,
                new IdleCollector(network::getHeartbeatTimeoutMillis)::collectGarbage,
                heap -> InstanceHeap.fitsFreeHeap(heap, info),
                (spec, jobStorage) ->
                    ProgramClass.load(spec, jobStorage, directory, EventThread::haltProcess),
                new StealMeter(Path.of("/proc/stat"))::measureStealPercent));
    bufferManager.setReserveListener(
        shortage -> eventThread.execute(() -> worker.reportReserveUse(shortage)));
    eventThread.execute(worker::start);
    drainTimeoutMillis = options.drainTimeoutMillis();
    leaveRequest =
        () ->
            eventThread.execute(
                () -> worker.leaveCluster(drainTimeoutMillis, drainLatch::countDown));
    List<InetSocketAddress> coordinators =
        options.addresses().coordinators().stream()
            .map(member -> InetSocketAddress.createUnresolved(member.host(), member.workerPort()))
            .toList();
    network.startDelivery(worker, coordinators);
  }
}
