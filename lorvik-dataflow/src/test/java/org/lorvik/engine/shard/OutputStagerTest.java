package org.lorvik.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.lorvik.engine.compute.ReadRetryPolicy;
import org.lorvik.engine.job.MemoryLimitException;
import org.lorvik.engine.job.ParallelExecutor;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeAllocator;
import org.lorvik.engine.program.ProgramClass;
import org.lorvik.engine.proto.Configure;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.engine.proto.StagedFile;
import org.lorvik.engine.proto.WriteOutput;
import org.lorvik.storage.CorruptFileException;
import org.lorvik.storage.Durability;
import org.lorvik.storage.InMemoryStorage;
import org.lorvik.storage.Storage;
import org.lorvik.storage.StorageOutput;

class OutputStagerTest {
  private static final int PARTITION_COUNT = 36;

  private final InMemoryStorage files = new InMemoryStorage();
  private int requestConcurrency = 1;
  private final CountDownLatch writeStarted = new CountDownLatch(1);

  @Test
  @Timeout(60)
  void closeEndsBlockedWriteAndFreesItsRows() throws Exception {
    long initialBytes = NativeAllocator.getAllocatedBytes();
    BufferManager bufferManager = new BufferManager();
    OutputStager stager = startOutput(bufferManager, this::blockUntilInterrupt);
    FutureTask<Boolean> isStillInterrupted =
        new FutureTask<>(
            () -> {
              assertThatThrownBy(() -> stager.writeCompleteFiles(_ -> {}))
                  .hasCauseInstanceOf(InterruptedIOException.class);
              return Thread.interrupted();
            });
    Thread.startVirtualThread(isStillInterrupted);
    writeStarted.await();

    stager.close();

    assertThat(isStillInterrupted.get()).isFalse();
    bufferManager.freeUnusedBuffers();
    assertThat(NativeAllocator.getAllocatedBytes()).isEqualTo(initialBytes);
  }

  @Test
  void stagesFileOnlyIfStoredBytesEqualFormattedBytes() throws Exception {
    AtomicBoolean damagesFiles = new AtomicBoolean(true);
    List<StagedFile> stagedFiles = new ArrayList<>();
    BufferManager bufferManager = new BufferManager();
    FileFactory factory =
        location -> {
          StorageOutput output = files.createFile(location, Durability.DURABLE);
          if (damagesFiles.get()) {
            output.write(0);
          }
          return output;
        };
    try (OutputStager stager = startOutput(bufferManager, factory)) {
      int fileCount = stager.countCompleteFiles();
      assertThatThrownBy(() -> stager.writeCompleteFiles(stagedFiles::add))
          .hasCauseInstanceOf(CorruptFileException.class);
      assertThat(stagedFiles).isEmpty();

      damagesFiles.set(false);
      stager.writeCompleteFiles(stagedFiles::add);
      assertThat(stagedFiles).hasSize(fileCount);
      assertThat(files.readFile("mem:/staging/part-00000")).doesNotContain(0);
    }
    bufferManager.freeUnusedBuffers();
  }

  @Test
  @Timeout(60)
  void threadsThatWaitToFormatDelayNoRequestForMemory() throws Exception {
    requestConcurrency = 16;
    BufferManager bufferManager = new BufferManager();
    AtomicInteger openFileCount = new AtomicInteger();
    OutputStager stager =
        startOutput(
            bufferManager,
            location -> {
              openFileCount.incrementAndGet();
              return blockUntilInterrupt(location);
            });
    assertThat(stager.countCompleteFiles()).isGreaterThan(3);
    Thread writer =
        Thread.startVirtualThread(
            () -> assertThatThrownBy(() -> stager.writeCompleteFiles(_ -> {})));
    while (stager.countCompleteFiles() > 0 || openFileCount.get() < 3) {
      Thread.sleep(1);
    }

    bufferManager.setLimitBytes(1 << 20);
    try (var _ = bufferManager.allocateBuffer(600_000)) {
      assertThatThrownBy(() -> bufferManager.allocateBuffer(600_000))
          .isInstanceOf(MemoryLimitException.class);
    }
    assertThat(openFileCount).hasValue(3);
    stager.close();
    writer.join();
  }

  /** Returns a stager whose shard is already closed. */
  private OutputStager startOutput(BufferManager bufferManager, FileFactory factory)
      throws Exception {
    Configure.Builder configuration =
        Configure.newBuilder().setGraphDescriptor(PathGraphs.importGraph(files, PARTITION_COUNT));
    configuration
        .getRunBuilder()
        .getProgramBuilder()
        .setClassName(ShardSetTest.CountingProgram.class.getName());
    List<ShardAssignment> assignments =
        List.of(ShardAssignment.newBuilder().setPartitionCount(PARTITION_COUNT).build());
    try (ShardSet shards =
        new ShardSet(
            new ShardResources(
                createStorage(factory),
                files::readImmutableRange,
                bufferManager,
                ParallelExecutor.create(1),
                LogSink.IN_MEMORY,
                () -> 0,
                ReadRetryPolicy.NONE,
                () -> false,
                ProgramClass::load))) {
      shards.configureShards(configuration.build(), assignments, Map.of());
      return shards.startOutput(
          WriteOutput.newBuilder().setDirectory("mem:/staging").build(),
          assignments,
          (_, _, _, payload) -> payload.close());
    }
  }

  private StorageOutput blockUntilInterrupt(String location) throws IOException {
    writeStarted.countDown();
    while (!Thread.currentThread().isInterrupted()) {
      LockSupport.park();
    }
    throw new InterruptedIOException(location);
  }

  private interface FileFactory {
    StorageOutput createFile(String location) throws IOException;
  }

  private Storage createStorage(FileFactory factory) {
    return (Storage)
        Proxy.newProxyInstance(
            Storage.class.getClassLoader(),
            new Class<?>[] {Storage.class},
            (_, method, arguments) -> {
              if (method.getName().equals("getRequestConcurrency")) {
                return requestConcurrency;
              }
              if (!method.getName().equals("createFile")) {
                return method.invoke(files, arguments);
              }
              return factory.createFile((String) arguments[0]);
            });
  }
}
