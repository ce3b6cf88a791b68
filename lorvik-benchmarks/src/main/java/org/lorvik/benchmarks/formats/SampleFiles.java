package org.lorvik.benchmarks.formats;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.lorvik.formats.EdgeSink;
import org.lorvik.formats.generator.GraphGenerator;
import org.lorvik.formats.output.OutputFormat;
import org.lorvik.formats.output.ResultColumn;
import org.lorvik.formats.output.ResultWriter;

/** One generated web graph, with ids from 1, and its files in each input format. */
final class SampleFiles implements EdgeSink {
  /** The extension selects the content. The first file is the baseline. */
  static final List<String> FILE_NAMES =
      List.of(
          "edges.txt",
          "weighted.txt",
          "edges.konect",
          "edges.mtx",
          "weighted.gr",
          "edges.adj",
          "edges.csv",
          "quoted.csv",
          "reordered.csv",
          "urls.txt",
          "utf-16.txt",
          "edges.txt.gz",
          "edges.txt.zst",
          "edges.txt.bz2",
          "edges.parquet");

  final long[] sources;
  final long[] targets;
  private final double[] weights;
  private final int vertexCount;
  private int addedCount;

  SampleFiles(int edgeCount) {
    sources = new long[edgeCount];
    targets = new long[edgeCount];
    weights = new double[edgeCount];
    vertexCount = Math.ceilDiv(edgeCount, 10);
    GraphGenerator generator = GraphGenerator.create("web", vertexCount, edgeCount, 1, true, false);
    for (int chunk = 0; chunk < generator.getChunkCount(); chunk++) {
      generator.generateChunk(chunk, this);
    }
  }

  @Override
  public void addEdge(long source, long target, double weight) {
    sources[addedCount] = source + 1;
    targets[addedCount] = target + 1;
    weights[addedCount++] = weight;
  }

  @Override
  public void addVertex(long id) {
    throw new UnsupportedOperationException("a generator adds only edges");
  }

  static String formatUrl(long id) {
    return "https://www.host" + id / 100 + ".example.org/pages/" + id + ".html";
  }

  void writeFile(Path file) throws IOException {
    String name = file.getFileName().toString();
    try (OutputStream output = openOutput(file)) {
      if (name.endsWith(".parquet")) {
        ResultWriter.writeRows(
            output,
            new ResultColumn.Longs(List.of(MemorySegment.ofArray(sources))),
            new ResultColumn.Longs(List.of(MemorySegment.ofArray(targets))),
            OutputFormat.PARQUET);
        return;
      }
      Writer text =
          new BufferedWriter(
              new OutputStreamWriter(output, name.startsWith("utf-16") ? UTF_16 : UTF_8));
      text.write(formatHeader(name));
      for (int edge = 0; edge < sources.length; edge++) {
        text.write(formatEdge(name, edge));
      }
      text.flush();
    }
  }

  private static OutputStream openOutput(Path file) throws IOException {
    OutputStream output = new BufferedOutputStream(Files.newOutputStream(file));
    String name = file.toString();
    CompressorStreamFactory codecs = CompressorStreamFactory.getSingleton();
    return switch (name.substring(name.lastIndexOf('.'))) {
      case ".gz" -> codecs.createCompressorOutputStream(CompressorStreamFactory.GZIP, output);
      case ".zst" -> codecs.createCompressorOutputStream(CompressorStreamFactory.ZSTANDARD, output);
      case ".bz2" -> codecs.createCompressorOutputStream(CompressorStreamFactory.BZIP2, output);
      default -> output;
    };
  }

  private String formatHeader(String name) {
    return switch (name) {
      case "edges.konect" -> "% asym unweighted\n";
      case "edges.mtx" ->
          "%%%%MatrixMarket matrix coordinate pattern general\n%d %d %d\n"
              .formatted(vertexCount, vertexCount, sources.length);
      case "weighted.gr" -> "p sp %d %d\n".formatted(vertexCount, sources.length);
      case "edges.csv", "quoted.csv" -> "source,target\r\n";
      case "reordered.csv" -> "type,target,source\n";
      default -> "";
    };
  }

  private String formatEdge(String name, int edge) {
    long source = sources[edge];
    long target = targets[edge];
    return switch (name) {
      case "weighted.txt" -> source + " " + target + " " + weights[edge] + "\n";
      case "weighted.gr" -> "a " + source + " " + target + " " + (int) (weights[edge] * 1e4) + "\n";
      case "edges.adj" ->
          (edge > 0 && sources[edge - 1] == source ? " " : "\n" + source + " ") + target;
      case "edges.csv" -> source + "," + target + "\r\n";
      case "quoted.csv" -> "\"" + source + "\",\"" + target + "\"\r\n";
      case "reordered.csv" -> "link," + target + "," + source + "\n";
      case "urls.txt" -> formatUrl(source) + "\t" + formatUrl(target) + "\n";
      default -> source + " " + target + "\n";
    };
  }
}
