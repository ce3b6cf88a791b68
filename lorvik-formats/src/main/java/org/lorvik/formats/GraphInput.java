package org.lorvik.formats;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.lorvik.storage.FileStatus;
import org.lorvik.storage.Storage;

/** Divides graph input into splits and reads them. */
public final class GraphInput {
  private static final int MAX_LINE_BYTES = 1 << 20;

  private GraphInput() {}

  /** Returns splits of about {@code targetBytes} that cover a file or a directory of files. */
  public static List<InputSplit> planSplits(
      Storage storage,
      String location,
      boolean isVertexFile,
      Map<String, String> options,
      long targetBytes)
      throws IOException {
    FileStatus root =
        storage
            .getStatus(location)
            .orElseThrow(() -> new InvalidInputException(location + ": the input does not exist"));
    String format = isVertexFile ? "vertices" : "edges";
    List<InputSplit> splits = new ArrayList<>();
    for (FileStatus file : root.isDirectory() ? storage.listDirectory(location) : List.of(root)) {
      if (root.isDirectory() && file.getName().matches("[_.].*")) {
        continue;
      }
      if (file.isDirectory()) {
        throw new InvalidInputException(file.location() + ": expected a file, not a directory");
      }
      boolean isWhole =
          file.size() <= targetBytes || InputFile.open(storage, file.location()).isCompressed();
      long length = isWhole ? file.size() : targetBytes;
      for (long offset = 0; offset < file.size(); offset += length) {
        splits.add(
            new InputSplit(
                file.location(), offset, Math.min(length, file.size() - offset), format));
      }
    }
    return splits;
  }

  /** Passes the split's edges and vertices to {@code sink} in file order. */
  public static SplitSummary readSplit(Storage storage, InputSplit split, EdgeSink sink)
      throws IOException {
    InputFile file = InputFile.open(storage, split.location());
    long endOffset = file.isCompressed() ? Long.MAX_VALUE : split.offset() + split.length();
    boolean isVertexFile = split.format().equals("vertices");
    boolean hasWeights = false;
    String invalidWeightMessage = "";
    try (LineBuffer lines = new LineBuffer(file, split.offset(), endOffset, MAX_LINE_BYTES)) {
      FieldScanner fields = new FieldScanner(lines);
      for (; lines.startLine(); lines.skipLine()) {
        if (!fields.hasField()) {
          continue;
        }
        long source = fields.readLong();
        if (isVertexFile) {
          sink.addVertex(source);
        } else if (!fields.hasField()) {
          throw lines.createError("expected 'source target [weight]', but found 1 field");
        } else {
          long target = fields.readLong();
          double weight = 1;
          if (fields.hasField()) {
            weight = fields.readWeight();
            hasWeights = true;
            if (!(weight >= 0 && Double.isFinite(weight)) && invalidWeightMessage.isEmpty()) {
              invalidWeightMessage = lines.describeLineCheaply() + ": the weight is " + weight;
            }
          }
          sink.addEdge(source, target, weight);
        }
        if (fields.hasField()) {
          throw lines.createError("the line has too many fields");
        }
      }
    }
    return new SplitSummary(hasWeights, invalidWeightMessage);
  }
}
