package org.lorvik.formats.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.lorvik.formats.generator.GraphGenerator;
import org.lorvik.formats.input.RecordedGraph;

class WritersTest {
  private static String writeResult(
      long[] ids, long[] values, boolean isDouble, OutputFormat format) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    MemorySegment segment = MemorySegment.ofArray(values);
    ResultWriter.writeRows(
        output,
        new ResultColumn.Longs(List.of(MemorySegment.ofArray(ids))),
        isDouble
            ? new ResultColumn.Doubles(List.of(segment))
            : new ResultColumn.Longs(List.of(segment)),
        format);
    return output.toString(UTF_8);
  }

  @Property(tries = 30, seed = "7")
  void stringRowsReadBackAsEdges(@ForAll Random random, @ForAll OutputFormat format)
      throws IOException {
    List<String> alphabet = List.of("a", "b", ",", "\"", " ", "é", "😀", ";", "\\");
    List<String> strings = new ArrayList<>(List.of("x".repeat(70_000)));
    for (int index = 0; index < 100; index++) {
      strings.add(
          random
              .ints(random.nextInt(5), 0, alphabet.size())
              .mapToObj(alphabet::get)
              .collect(Collectors.joining("", random.nextBoolean() ? "\"" : "p", "s")));
    }
    long[] numbers = LongStream.range(0, strings.size()).toArray();
    ResultColumn column =
        new ResultColumn.Strings(
            List.of(MemorySegment.ofArray(numbers)),
            batch ->
                Arrays.stream(batch)
                    .mapToObj(number -> strings.get((int) number).getBytes(UTF_8))
                    .toArray(byte[][]::new));
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    ResultWriter.writeRows(output, column, column, format);

    String options =
        "format=%s source_column=1 target_column=2 weight_column=none header=%b"
            .formatted(format.name().toLowerCase(Locale.ROOT), format == OutputFormat.CSV);
    assertThat(RecordedGraph.readBytes(output.toByteArray(), options, Long.MAX_VALUE).edges)
        .isEqualTo(strings.stream().map(text -> text + ">" + text).toList());
  }

  @Property(tries = 20, seed = "1")
  void batchesIgnoreTheSegments(@ForAll Random random) throws IOException {
    long[] values = random.longs(40_000).toArray();
    List<MemorySegment> segments = new ArrayList<>();
    for (int start = 0; start < values.length; ) {
      int end = Math.min(values.length, start + random.nextInt(1 << random.nextInt(16)));
      segments.add(MemorySegment.ofArray(Arrays.copyOfRange(values, start, end)));
      start = end;
    }
    ResultColumn column = new ResultColumn.Longs(segments);
    List<long[]> batches = new ArrayList<>();

    ResultBatch.forEachBatch(
        sink -> sink.addRows(List.of(column, column)), columns -> batches.add(columns[0].values));

    assertThat(batches).extracting(batch -> batch.length).containsExactly(16_384, 16_384, 7232);
    assertThat(batches.stream().flatMapToLong(Arrays::stream).toArray()).isEqualTo(values);
  }

  @Property(tries = 20, seed = "1")
  void resultRowsParseBackToSameBits(@ForAll Random random) throws IOException {
    long[] ids = random.longs(5000).map(id -> id >> random.nextInt(64)).toArray();
    long[] values =
        random
            .longs(5000)
            .map(bits -> Double.doubleToLongBits(Double.longBitsToDouble(bits)))
            .toArray();

    List<String> lines = writeResult(ids, values, true, OutputFormat.TSV).lines().toList();

    assertThat(lines).hasSize(ids.length);
    for (int row = 0; row < ids.length; row++) {
      String[] fields = lines.get(row).split("\t", 2);
      assertThat(fields[0]).isEqualTo(Long.toString(ids[row]));
      assertThat(Double.doubleToLongBits(Double.parseDouble(fields[1]))).isEqualTo(values[row]);
    }
  }

  @Property(tries = 20, seed = "2")
  void doublesHaveTheTextOfToString(@ForAll Random random) throws IOException {
    DoubleStream.Builder doubles = DoubleStream.builder();
    for (int exponent = Double.MIN_EXPONENT - 52; exponent <= Double.MAX_EXPONENT; exponent++) {
      double decimal =
          Double.parseDouble(random.nextInt(1 << random.nextInt(31)) + "E" + exponent * 3 / 10);
      double plain = random.nextLong(1L << random.nextInt(63)) / Math.pow(10, random.nextInt(20));
      for (double value :
          List.of(
              Math.scalb(1.0, exponent),
              -decimal,
              plain,
              Math.scalb(random.nextDouble(), exponent))) {
        doubles.add(Math.nextDown(value)).add(value).add(Math.nextUp(value));
      }
    }
    double[] values =
        doubles.add(Double.NaN).add(Double.MAX_VALUE).add(2E23).add(1E7).build().toArray();
    long[] bits = Arrays.stream(values).mapToLong(Double::doubleToLongBits).toArray();

    assertThat(writeResult(new long[bits.length], bits, true, OutputFormat.TSV).lines().toList())
        .isEqualTo(Arrays.stream(values).mapToObj(value -> "0\t" + value).toList());
  }

  @Test
  void writesExtremeValues() throws IOException {
    long[] extremes = {Long.MIN_VALUE, 0, 100_000_000};
    assertThat(
            writeResult(
                extremes, new long[] {Long.MAX_VALUE, -1, 99_999_999}, false, OutputFormat.CSV))
        .isEqualTo(
            "id,value\n-9223372036854775808,9223372036854775807\n0,-1\n100000000,99999999\n");
    long[] infinity = {Double.doubleToLongBits(Double.POSITIVE_INFINITY)};
    assertThat(writeResult(new long[] {1}, infinity, true, OutputFormat.TSV))
        .isEqualTo("1\tInfinity\n");
  }

  @Test
  void generatedEdgesReadBack() throws IOException {
    GraphGenerator generator = GraphGenerator.create("rmat", 1L << 40, 20_000, 1, true, true);
    RecordedGraph expected = new RecordedGraph();
    generator.generateChunk(0, expected);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    EdgeListWriter writer = new EdgeListWriter(output, true);
    generator.generateChunk(0, writer);
    writer.flush();

    assertThat(RecordedGraph.readBytes(output.toByteArray(), "", 100_000).edges)
        .isEqualTo(expected.edges);
  }
}
