package org.lorvik.engine.preparation.sort;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.lorvik.engine.preparation.sort.RecordSorterTest.LocalContext;
import org.lorvik.engine.proto.SortedRun;
import org.lorvik.storage.FileRange;
import org.lorvik.storage.InMemoryStorage;
import org.lorvik.storage.Storage;

/** Reads of runs in the background. */
class ShuffleReaderTest {
  private static final int RECORD_COUNT = 150_000;
  private static final int PARTITION_COUNT = 10;
  private static final long[] FIRST_KEYS =
      LongStream.range(0, PARTITION_COUNT)
          .map(partition -> partition * RECORD_COUNT / PARTITION_COUNT)
          .toArray();

  private interface ReadListener {
    void beforeRead(FileRange firstRange) throws IOException, InterruptedException;
  }

  private final Storage files = new InMemoryStorage();

  @Example
  void firstPartitionIsDecodedWhileTheLastOneIsPending() throws IOException {
    SortedRun run = writeRun(0);
    CountDownLatch firstPartitionEnd = new CountDownLatch(1);
    SortContext context =
        createContext(
            64 << 20,
            range -> {
              if (includesLastBlock(range, run)) {
                firstPartitionEnd.await();
              }
            });

    try (ShuffleReader reader =
        new ShuffleReader(context, List.of(run), FIRST_KEYS, 0, PARTITION_COUNT)) {
      checkPartition(reader, 0, 1);
      firstPartitionEnd.countDown();
      for (int partition = 1; partition < PARTITION_COUNT; partition++) {
        checkPartition(reader, partition, 1);
      }
    }
  }

  @Example
  void failedBackgroundReadFailsTheReader() throws IOException {
    SortedRun run = writeRun(0);
    SortContext context =
        createContext(
            64 << 20,
            range -> {
              if (includesLastBlock(range, run)) {
                throw new IOException("no reply");
              }
            });

    try (ShuffleReader reader =
        new ShuffleReader(context, List.of(run), FIRST_KEYS, 0, PARTITION_COUNT)) {
      assertThatThrownBy(
              () -> {
                for (int partition = 0; partition < PARTITION_COUNT; partition++) {
                  checkPartition(reader, partition, 1);
                }
              })
          .isInstanceOf(IOException.class)
          .hasMessage("no reply");
    }
  }

  @Property(tries = 12, seed = "1")
  void delayedReadsKeepTheOrderAndEndBeforeTheReaderCloses(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    List<SortedRun> runs = new ArrayList<>();
    for (int run = random.nextInt(1, 5); run > 0; run--) {
      runs.add(writeRun(runs.size()));
    }
    int endPartition = random.nextInt(PARTITION_COUNT + 1);
    AtomicInteger runningCount = new AtomicInteger();
    SortContext context =
        createContext(
            1L << random.nextInt(21, 27),
            _ -> {
              runningCount.incrementAndGet();
              Thread.sleep(random.nextInt(3));
              runningCount.decrementAndGet();
            });

    try (ShuffleReader reader = new ShuffleReader(context, runs, FIRST_KEYS, 0, PARTITION_COUNT)) {
      for (int partition = 0; partition < endPartition; partition++) {
        checkPartition(reader, partition, runs.size());
      }
    }

    assertThat(runningCount).hasValue(0);
  }

  private static boolean includesLastBlock(FileRange range, SortedRun run) {
    return range.offset() + range.destination().byteSize() == run.getIndexOffset();
  }

  private static void checkPartition(ShuffleReader reader, int partition, int runCount)
      throws IOException {
    LongStream.Builder values = LongStream.builder();
    reader.readRecords(partition, (_, value, _) -> values.add(value));
    long firstKey = FIRST_KEYS[partition];
    assertThat(values.build().toArray())
        .isEqualTo(
            LongStream.range(0, runCount)
                .flatMap(
                    run ->
                        LongStream.range(firstKey, firstKey + RECORD_COUNT / PARTITION_COUNT)
                            .map(key -> computeValue(run, key)))
                .toArray());
  }

  private static long computeValue(long run, long key) {
    return (run * RECORD_COUNT + key) * 0x9e3779b97f4a7c15L;
  }

  private SortedRun writeRun(int run) throws IOException {
    return RunWriter.writeRun(
        new LocalContext(files, 64 << 20, 2),
        64 << 20,
        sink -> {
          RecordBatch batch = new RecordBatch();
          for (long key = 0; key < RECORD_COUNT; key++) {
            batch.addRecord(key, computeValue(run, key), RecordSink.UNIT_WEIGHT, sink);
          }
          batch.flushRecords(sink);
        });
  }

  private SortContext createContext(long memoryBytes, ReadListener listener) {
    Storage storage =
        (Storage)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Storage.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("readImmutableRanges")) {
                    listener.beforeRead((FileRange) ((List<?>) arguments[0]).getFirst());
                  }
                  return method.invoke(files, arguments);
                });
    return new LocalContext(storage, memoryBytes, 2);
  }
}
