package org.lorvik.formats.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hardwood.OutputFile;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.writer.ColumnEncoding;
import dev.hardwood.writer.ParquetFileWriter;
import dev.hardwood.writer.WriterConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lorvik.formats.EdgeSink;
import org.lorvik.storage.FileStorage;
import org.lorvik.storage.Storage;

class ParquetMemoryTest {
  private static final int READER_COUNT = 16;

  @Test
  void concurrentReadersOfALargeRowGroupFitInASmallHeap(@TempDir Path directory) throws Exception {
    Path path = directory.resolve("edges.parquet");
    long expectedSum = writeRowGroup(path);
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx96m",
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                IdSum.class.getName(),
                "file:" + path)
            .redirectErrorStream(true)
            .start();
    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .endsWith((expectedSum + "\n").repeat(READER_COUNT));
    assertThat(process.waitFor()).isZero();
  }

  @Test
  void budgetRejectsOversizedReaderAndIsReleasedAfterAFailure() throws IOException {
    HeapBudget budget = new HeapBudget(100 << 20);
    assertThatThrownBy(() -> budget.runReader("file:/a", 86 << 20, 0, () -> 1))
        .hasMessageContainingAll("file:/a", "need 86 MiB", "may use 85 MiB");
    assertThatThrownBy(() -> budget.runReader("file:/a", 85 << 20, 0, () -> Long.parseLong("x")))
        .isInstanceOf(NumberFormatException.class);
    assertThat(budget.runReader("file:/a", 85 << 20, 0, () -> "read")).isEqualTo("read");
  }

  /** Writes one row group of 128 MiB, and returns the sum of its ids. */
  private static long writeRowGroup(Path path) throws IOException {
    FileSchema schema =
        FileSchema.builder("edges")
            .primitive("source", PhysicalType.INT64, RepetitionType.REQUIRED)
            .primitive("target", PhysicalType.INT64, RepetitionType.REQUIRED)
            .build();
    WriterConfig config =
        WriterConfig.builder()
            .defaultEncoding(ColumnEncoding.PLAIN)
            .rowGroupTargetRows(1 << 24)
            .rowGroupBufferTargetBytes(1 << 30)
            .build();
    SplittableRandom random = new SplittableRandom(1);
    long sum = 0;
    try (ParquetFileWriter writer = ParquetFileWriter.create(OutputFile.of(path), schema, config)) {
      for (int index = 0; index < 128; index++) {
        long[] ids = random.longs(1 << 16).toArray();
        writer.columnWriter().writeBatch(batch -> batch.longs(0, ids).longs(1, ids));
        sum += 2 * LongStream.of(ids).sum();
      }
    }
    return sum;
  }

  /** Prints the sum of a file's ids once for each of several concurrent readers. */
  static final class IdSum implements EdgeSink {
    private long sum;

    public static void main(String[] arguments) {
      Stream.generate(IdSum::new)
          .limit(READER_COUNT)
          .gather(
              Gatherers.mapConcurrent(
                  READER_COUNT, sink -> Uncheck.get(() -> sink.sumIds(arguments[0]))))
          .forEach(System.out::println);
    }

    private long sumIds(String location) throws IOException {
      Storage storage = new FileStorage();
      for (InputSplit split : GraphInput.planSplits(storage, location, false, Map.of(), 1L << 40)) {
        GraphInput.readSplit(storage, split, this);
      }
      return sum;
    }

    @Override
    public void addEdge(long source, long target, double weight) {
      sum += source + target;
    }

    @Override
    public void addVertex(long id) {
      sum += id;
    }
  }
}
