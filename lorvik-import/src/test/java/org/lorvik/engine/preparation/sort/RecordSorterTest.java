package org.lorvik.engine.preparation.sort;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.preparation.Edge;
import org.lorvik.engine.proto.SortedRun;
import org.lorvik.storage.InMemoryStorage;
import org.lorvik.storage.Storage;

class RecordSorterTest {
  private record LocalContext(Storage storage, long memoryBytes, int requestConcurrency)
      implements SortContext {
    @Override
    public Storage getStorage() {
      return storage;
    }

    @Override
    public BufferManager getBufferManager() {
      return new BufferManager();
    }

    @Override
    public String createRunLocation() {
      return "mem:/runs/" + UUID.randomUUID();
    }

    @Override
    public int getTaskIndex() {
      return 0;
    }

    @Override
    public int getTaskCount() {
      return 1;
    }

    @Override
    public long getMemoryBytes(int memoryShare) {
      return memoryBytes / 16 * memoryShare;
    }

    @Override
    public int getRequestConcurrency() {
      return requestConcurrency;
    }

    @Override
    public void checkCancellation() {}
  }

  @Property(tries = 600, seed = "2")
  void runsKeepGroupedAndPredictableRecords(@ForAll long seed, @ForAll boolean sortsRows)
      throws IOException {
    Random random = new Random(seed);
    int[] shifts = random.ints(3, 0, 64).toArray();
    int maxGroupSize = 1 << random.nextInt(10);
    int firstWeightedRecord = random.nextInt(-3000, 9000);
    SortContext context = new LocalContext(new InMemoryStorage(), 1L << random.nextInt(14, 30), 2);
    List<Edge> expected = new ArrayList<>();
    while (expected.size() < 3000) {
      long key = random.nextLong() >> shifts[0];
      for (int count = random.nextInt(maxGroupSize); count >= 0; count--) {
        long value = key + (random.nextLong() >> shifts[random.nextInt(10) == 0 ? 1 : 2]);
        expected.add(
            new Edge(
                key,
                value,
                expected.size() < firstWeightedRecord ? RecordSink.UNIT_WEIGHT : expected.size()));
      }
    }
    List<Edge> actual = new ArrayList<>();

    try (RunSorter sorter =
        sortsRows
            ? new RowSorter(context, context.getMemoryBytes(16), random.nextBoolean())
            : RecordSorter.createForShuffle(context, 16)) {
      RecordBatch batch = new RecordBatch();
      for (Edge edge : expected) {
        batch.addRecord(edge.source(), edge.target(), edge.weightBits(), sorter);
      }
      batch.flushRecords(sorter);
      try (ShuffleReader reader =
          new ShuffleReader(context, sorter.finishRuns(), new long[] {Long.MIN_VALUE, 0}, 1, 2)) {
        reader.readRecords(1, (key, value, weight) -> actual.add(new Edge(key, value, weight)));
      }
    }

    actual.sort(Edge.ORDER);
    assertThat(actual)
        .isEqualTo(
            expected.stream().filter(edge -> edge.source() >= 0).sorted(Edge.ORDER).toList());
  }

  @Example
  void singleRecordsAfterALongRowFillLargeRuns() throws IOException {
    SortContext context = new LocalContext(new InMemoryStorage(), 1 << 20, 1);
    Random random = new Random(1);
    RecordBatch batch = new RecordBatch();
    List<Edge> expected = new ArrayList<>();
    for (int index = 0; index < 100_000; index++) {
      long key = index < RecordBatch.CAPACITY ? 0 : random.nextInt(1 << 20);
      expected.add(new Edge(key, random.nextInt(1 << 20), RecordSink.UNIT_WEIGHT));
    }
    List<Edge> actual = new ArrayList<>();
    // The first batch has only the key 0.
    batch.count = RecordBatch.CAPACITY;

    try (RunSorter sorter = RunSorter.create(context, 16, batch)) {
      batch.count = 0;
      for (Edge edge : expected) {
        batch.addRecord(edge.source(), edge.target(), edge.weightBits(), sorter);
      }
      batch.flushRecords(sorter);
      List<SortedRun> runs = sorter.finishRuns();
      assertThat(runs).hasSizeLessThanOrEqualTo(3);
      try (ShuffleReader reader = new ShuffleReader(context, runs)) {
        reader.readRecords(0, (key, value, weight) -> actual.add(new Edge(key, value, weight)));
      }
    }

    actual.sort(Edge.ORDER);
    assertThat(actual).isEqualTo(expected.stream().sorted(Edge.ORDER).toList());
  }

  @Property(tries = 20, seed = "5")
  void runsOfOneWorkerShareRequestsAndKeepTheirOrder(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    Storage files = new InMemoryStorage();
    AtomicInteger requestCount = new AtomicInteger();
    Map<String, String> workersByLocation = new HashMap<>();
    Storage storage =
        (Storage)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Storage.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("getRequestKey")) {
                    return workersByLocation.get(String.valueOf(arguments[0]));
                  }
                  if (method.getName().equals("readImmutableRanges")) {
                    requestCount.incrementAndGet();
                  }
                  return method.invoke(files, arguments);
                });
    SortContext context = new LocalContext(storage, 8 << 20, 2);
    List<SortedRun> runs = new ArrayList<>();
    List<Edge> expected = new ArrayList<>();
    for (int run = 0; run < 40; run++) {
      // The first run needs more than an equal share of the reader's memory.
      int count = run == 0 ? 40_000 : 2 + random.nextInt(1000);
      List<Edge> edges =
          IntStream.range(0, count)
              .mapToObj(key -> new Edge(key - count / 2, random.nextLong(), RecordSink.UNIT_WEIGHT))
              .toList();
      runs.add(
          RunWriter.writeRun(
              context,
              context.getMemoryBytes(16),
              sink -> {
                RecordBatch batch = new RecordBatch();
                for (Edge edge : edges) {
                  batch.addRecord(edge.source(), edge.target(), edge.weightBits(), sink);
                }
                batch.flushRecords(sink);
              }));
      workersByLocation.put(runs.getLast().getLocation(), "worker-" + run % 5);
      expected.addAll(edges.subList(count / 2, count));
    }
    List<Edge> actual = new ArrayList<>();

    try (ShuffleReader reader =
        new ShuffleReader(context, runs, new long[] {Long.MIN_VALUE, 0}, 1, 2)) {
      reader.readRecords(1, (key, value, weight) -> actual.add(new Edge(key, value, weight)));
    }

    assertThat(actual).isEqualTo(expected);
    // One for the indexes and one for the blocks of each worker.
    assertThat(requestCount).hasValue(10);
  }

  @Property(tries = 30, seed = "6")
  void windowsThatAreRefilledBetweenPartitionsLoseNoRecord(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    SortContext context = new LocalContext(new InMemoryStorage(), 1L << random.nextInt(16, 22), 2);
    long[] firstKeys = random.longs(random.nextInt(1, 200), 0, 5000).sorted().toArray();
    firstKeys[0] = 0;
    List<Edge> expected = new ArrayList<>();
    List<SortedRun> runs = new ArrayList<>();
    for (int run = 0; run < 4; run++) {
      try (RecordSorter sorter = RecordSorter.createForShuffle(context, 16)) {
        for (int count = random.nextInt(20_000); count > 0; count--) {
          expected.add(new Edge(random.nextInt(5000), random.nextLong(), RecordSink.UNIT_WEIGHT));
          sorter.addRecord(
              expected.getLast().source(), expected.getLast().target(), RecordSink.UNIT_WEIGHT);
        }
        runs.addAll(sorter.finishRuns());
      }
    }
    List<Edge> actual = new ArrayList<>();

    try (ShuffleReader reader = new ShuffleReader(context, runs, firstKeys, 0, firstKeys.length)) {
      for (int partition = 0; partition < firstKeys.length; partition++) {
        List<Edge> edges = new ArrayList<>();
        reader.readRecords(
            partition, (key, value, weight) -> edges.add(new Edge(key, value, weight)));
        edges.sort(Edge.ORDER);
        actual.addAll(edges);
      }
    }

    expected.sort(Edge.ORDER);
    assertThat(actual).isEqualTo(expected);
  }

  @Property(tries = 60, seed = "4")
  void sortsShortAndLongRows(@ForAll long seed, @ForAll boolean isWeighted) throws IOException {
    Random random = new Random(seed);
    int keyCount = 1 << random.nextInt(10);
    SortContext context = new LocalContext(new InMemoryStorage(), 1L << random.nextInt(16, 24), 1);
    try (RecordSorter sorter = new RecordSorter(context, 16)) {
      for (int round = 0; round < 2; round++) {
        List<Edge> expected = new ArrayList<>();
        while (expected.size() < 5000) {
          long key = random.nextInt(keyCount) - 5L;
          for (int count = random.nextInt(8, 90); count > 0; count--) {
            long weight = isWeighted ? random.nextInt(-2, 3) : RecordSink.UNIT_WEIGHT;
            expected.add(new Edge(key, random.nextLong() >> 57, weight));
            sorter.addRecord(key, expected.getLast().target(), weight);
          }
        }
        List<Edge> actual = new ArrayList<>();
        sorter.scanRecords((key, value, weight) -> actual.add(new Edge(key, value, weight)));
        sorter.clearRecords();

        expected.sort(Edge.ORDER);
        assertThat(actual).isEqualTo(expected);
      }
    }
  }

  @Property(tries = 100, seed = "5")
  void runStoresRepeatedWideValuesOnce(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    long[] menu = random.longs(8 + random.nextInt(20)).toArray();
    SortContext context = new LocalContext(new InMemoryStorage(), 1L << 30, 2);
    List<Edge> expected = new ArrayList<>();
    for (int count = 2000 + random.nextInt(300); count > 0; count--) {
      long value = random.nextInt(3) == 0 ? random.nextLong() : menu[count % menu.length];
      expected.add(new Edge(expected.size() / 700, value, RecordSink.UNIT_WEIGHT));
    }
    List<Edge> actual = new ArrayList<>();

    SortedRun run =
        RunWriter.writeRun(
            context,
            1L << 30,
            sink -> {
              RecordBatch batch = new RecordBatch();
              for (Edge edge : expected) {
                batch.addRecord(edge.source(), edge.target(), edge.weightBits(), sink);
              }
              batch.flushRecords(sink);
            });
    try (ShuffleReader reader = new ShuffleReader(context, List.of(run))) {
      reader.readRecords(0, (key, value, weight) -> actual.add(new Edge(key, value, weight)));
    }

    assertThat(actual).isEqualTo(expected);
    assertThat(run.getIndexOffset()).isLessThan(5L * expected.size());
  }

  @Property(tries = 200, seed = "3")
  void unsortedRunKeepsItsOrder(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    int[] shifts = random.ints(2, 0, 64).toArray();
    SortContext context = new LocalContext(new InMemoryStorage(), 1L << 30, 2);
    RecordBatch batch = new RecordBatch();
    List<Edge> expected = new ArrayList<>();
    long key = random.nextLong();
    for (int count = random.nextInt(RecordBatch.CAPACITY); count >= 0; count--) {
      key += random.nextLong() >> shifts[random.nextInt(8) / 7];
      expected.add(new Edge(key, key + count, ~key));
      batch.setRecord(batch.count++, key, key + count, ~key);
    }
    List<Edge> actual = new ArrayList<>();

    SortedRun run = RunWriter.writeRun(context, 1L << 30, batch::flushRecords);
    try (ShuffleReader reader = new ShuffleReader(context, List.of(run))) {
      reader.readRecords(
          0, (source, target, weight) -> actual.add(new Edge(source, target, weight)));
    }

    assertThat(actual).isEqualTo(expected);
  }

  @Property(tries = 100, seed = "1")
  void scansRecordsInOrderWithAnyMemory(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    int recordCount = random.nextInt(random.nextInt(10) == 0 ? 150_000 : 1000);
    int[] shifts = random.ints(3, 0, 64).toArray();
    int firstWeightedRecord = random.nextInt(2 * recordCount + 1);
    SortContext context = new LocalContext(new InMemoryStorage(), 1L << random.nextInt(10, 26), 1);
    List<Edge> expected = new ArrayList<>();
    List<Edge> actual = new ArrayList<>();

    try (RecordSorter sorter = new RecordSorter(context, 16)) {
      for (int index = 0; index < recordCount; index++) {
        Edge edge =
            new Edge(
                random.nextLong() >> shifts[0],
                random.nextLong() >> shifts[1],
                index < firstWeightedRecord
                    ? RecordSink.UNIT_WEIGHT
                    : random.nextLong() << shifts[2]);
        expected.add(edge);
        sorter.addRecord(edge.source(), edge.target(), edge.weightBits());
      }
      sorter.scanRecords((key, value, weight) -> actual.add(new Edge(key, value, weight)));
      sorter.clearRecords();
    }

    expected.sort(Edge.ORDER);
    assertThat(actual).isEqualTo(expected);
    assertThat(context.getStorage().listDirectory("mem:/runs")).isEmpty();
  }
}
