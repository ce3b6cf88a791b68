package org.lorvik.formats.input.compression;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.ZstdOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.formats.input.InvalidInputException;
import org.lorvik.formats.input.RecordedGraph;
import org.lorvik.storage.InMemoryStorage;
import org.lorvik.storage.Storage;
import org.xerial.snappy.SnappyFramedOutputStream;
import org.xerial.snappy.SnappyHadoopCompatibleOutputStream;

class CompressionTest {
  private final ByteArrayOutputStream content = new ByteArrayOutputStream();
  private final List<String> expectedEdges = new ArrayList<>();

  private void appendStream(String extension, int edgeCount) throws IOException {
    StringBuilder text = new StringBuilder();
    for (int target : new Random(1).ints(edgeCount).toArray()) {
      expectedEdges.add("1>" + target);
      text.append("1 ").append(target).append('\n');
    }
    try (OutputStream output =
        switch (extension) {
          case "gz" -> new GZIPOutputStream(content);
          case "bz2" -> new BZip2CompressorOutputStream(content);
          case "zst" -> new ZstdOutputStream(content).setWindowLog(28);
          case "deflate" -> new DeflaterOutputStream(content);
          case "snappy" -> new SnappyHadoopCompatibleOutputStream(content);
          default -> new SnappyFramedOutputStream(content);
        }) {
      output.write(text.toString().getBytes(UTF_8));
    }
  }

  private static List<String> readEdges(String extension, byte[] bytes) throws IOException {
    Storage storage = new InMemoryStorage();
    String location = "file:/data/part." + extension;
    storage.writeFile(location, bytes);
    return RecordedGraph.readInput(storage, location, "", 1000).edges;
  }

  @ParameterizedTest
  @ValueSource(strings = {"gz", "zst", "deflate", "snappy", "sz"})
  void readsConcatenatedStreamsAndRejectsTruncation(String extension) throws IOException {
    appendStream(extension, 30_000);
    appendStream(extension, 0);
    appendStream(extension, 3);
    assertThat(readEdges(extension, content.toByteArray())).isEqualTo(expectedEdges);
    for (int missingBytes : new int[] {1, 9}) {
      byte[] truncated = Arrays.copyOf(content.toByteArray(), content.size() - missingBytes);
      assertThatThrownBy(() -> readEdges(extension, truncated))
          .isInstanceOf(InvalidInputException.class)
          .hasMessageContaining("truncated or corrupt");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"gz", "zst", "deflate", "snappy", "sz"})
  void rejectsEmptyFileAndZeroedStream(String extension) throws IOException {
    assertThatThrownBy(() -> readEdges(extension, new byte[0]))
        .hasMessageContaining("truncated to 0 bytes");
    appendStream(extension, 3);
    content.write(new byte[12]);
    appendStream(extension, 3);
    for (byte[] bytes : List.of(content.toByteArray(), new byte[12], new byte[4096])) {
      assertThatThrownBy(() -> readEdges(extension, bytes))
          .isInstanceOf(InvalidInputException.class);
    }
  }

  @Test
  void acceptsEmptyBlocksThatEndHadoopSnappyStream() throws IOException {
    assertThat(readEdges("snappy", new byte[4])).isEmpty();
    for (int index = 0; index < 3; index++) {
      appendStream("snappy", 3);
      content.write(new byte[8]);
    }
    assertThat(readEdges("snappy", content.toByteArray())).isEqualTo(expectedEdges);
  }

  @Test
  void rejectsEmptyFileWithParquetFormatOption() {
    assertThatThrownBy(() -> RecordedGraph.readBytes(new byte[0], "format=parquet", 1000))
        .hasMessageContaining("truncated to 0 bytes");
  }

  @Test
  void rejectsTruncatedSnappyStreamIdentifier() throws IOException {
    appendStream("sz", 3);
    content.write(content.toByteArray(), 0, 7);
    assertThatThrownBy(() -> readEdges("sz", content.toByteArray()))
        .hasMessageContaining("truncated or corrupt");
  }

  @Test
  void acceptsShortZeroPaddingOnlyAfterTheLastGzipMember() throws IOException {
    appendStream("gz", 3);
    content.write(new byte[20]);
    assertThat(readEdges("gz", content.toByteArray())).isEqualTo(expectedEdges);
    appendStream("gz", 3);
    assertThatThrownBy(() -> readEdges("gz", content.toByteArray()))
        .hasMessageContaining("data follows the zero padding");
  }

  @Test
  void refusesZeroedLastGzipMember() throws IOException {
    appendStream("gz", 3);
    int memberOffset = content.size();
    appendStream("gz", 3);
    byte[] bytes = content.toByteArray();
    Arrays.fill(bytes, memberOffset, bytes.length, (byte) 0);
    assertThatThrownBy(() -> readEdges("gz", bytes)).hasMessageContaining("replaced a member");
  }

  @ParameterizedTest
  @ValueSource(ints = {512, 102_400})
  void refusesZeroedGzipTailThatEndsAtBlockBoundary(int fileSize) throws IOException {
    appendStream("gz", 3);
    assertThatThrownBy(() -> readEdges("gz", Arrays.copyOf(content.toByteArray(), fileSize)))
        .hasMessageContainingAll("replaced a member", "to " + content.size() + " bytes");
  }

  @ParameterizedTest
  @ValueSource(strings = {"BZh91A", "BZh91Ax7Qp", "BZh11AY&S"})
  void readsIdThatStartsLikeBzip2(String id) throws IOException {
    byte[] bytes = (id + "\tid2\n" + id + "\tid3\n").getBytes(UTF_8);
    assertThat(RecordedGraph.readBytes(bytes, "header=false", 1000).edges)
        .containsExactly(id + ">id2", id + ">id3");
  }

  @Test
  void rejectsTruncatedBzip2Header() throws IOException {
    appendStream("bz2", 3);
    assertThat(readEdges("bz2", content.toByteArray())).isEqualTo(expectedEdges);
    for (int size = 6; size <= 12; size++) {
      byte[] truncated = Arrays.copyOf(content.toByteArray(), size);
      assertThatThrownBy(() -> readEdges("bz2", truncated))
          .hasMessageContaining("truncated or corrupt");
    }
  }

  @ParameterizedTest
  @CsvSource({"lz4, 0000000400000005, Hadoop LZ4", "xz, fd377a585a00, xz", "lzo, 894c5a4f00, LZO"})
  void namesUnsupportedCompression(String extension, String hex, String expectedName) {
    assertThatThrownBy(() -> readEdges(extension, HexFormat.of().parseHex(hex)))
        .hasMessageContaining(expectedName + " compression is not supported");
  }
}
