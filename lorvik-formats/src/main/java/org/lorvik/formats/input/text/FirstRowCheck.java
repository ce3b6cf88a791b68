package org.lorvik.formats.input.text;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.lorvik.formats.input.InputOptions;
import org.lorvik.formats.input.InputSplit;
import org.lorvik.formats.input.InvalidInputException;
import org.lorvik.formats.input.file.ConcurrentRequests;
import org.lorvik.formats.input.file.InputFile;
import org.lorvik.formats.input.text.HeaderDetector.FirstRow;
import org.lorvik.storage.Storage;

/** Refuses an input unless an id of each unconfirmed first row recurs in one of its edge files. */
public final class FirstRowCheck {
  /** The bytes of text that are searched in all files together. */
  private static final int SEARCHED_BYTES = 32 << 20;

  /** The error of each unconfirmed first row, by its ids. */
  private final Map<List<String>, InvalidInputException> errors = new LinkedHashMap<>();

  private final Map<String, List<List<String>>> rowsById = new HashMap<>();
  private final Set<List<String>> unconfirmedRows = ConcurrentHashMap.newKeySet();
  private final Storage storage;

  private FirstRowCheck(Storage storage) {
    this.storage = storage;
  }

  /** {@code splits} are those of the edges and of any vertex file. */
  public static void checkFirstRows(Storage storage, List<InputSplit> splits) throws IOException {
    List<InputSplit> files =
        splits.stream()
            .filter(split -> split.offset() == 0 && !split.location().endsWith(".parquet"))
            .filter(split -> split.decodeOptions().hasStringIds())
            .toList();
    new FirstRowCheck(storage).checkFiles(files);
  }

  private void checkFiles(List<InputSplit> files) throws IOException {
    for (var entry : ConcurrentRequests.collectResults(files, this::findUnconfirmedRow)) {
      List<String> row = entry.getKey();
      if (unconfirmedRows.add(row)) {
        errors.put(row, entry.getValue());
        row.forEach(id -> rowsById.computeIfAbsent(id, _ -> new ArrayList<>()).add(row));
      }
    }
    if (errors.isEmpty()) {
      return;
    }
    long endOffset = Math.max(InputFile.BLOCK_BYTES, SEARCHED_BYTES / files.size());
    var _ =
        ConcurrentRequests.collectResults(
            files,
            split -> {
              if (!unconfirmedRows.isEmpty()) {
                confirmRows(split, endOffset);
              }
              return List.of();
            });
    errors.keySet().retainAll(unconfirmedRows);
    if (!errors.isEmpty()) {
      throw errors.values().iterator().next();
    }
  }

  private List<Map.Entry<List<String>, InvalidInputException>> findUnconfirmedRow(InputSplit split)
      throws IOException {
    InputOptions options = split.decodeOptions();
    if (options.hasValue("header") || options.hasColumnNameOption()) {
      return List.of();
    }
    InputFile file = new InputFile(storage, split.location(), options);
    TextLayout layout = file.isText() ? Preamble.detectLayout(file) : new TextLayout();
    if (layout.firstRow != FirstRow.UNCONFIRMED_DATA) {
      return List.of();
    }
    TextSample sample = new TextSample(file, layout.dataOffset);
    sample.readRows(layout);
    return List.of(
        Map.entry(
            TextSample.getFields(sample.rows.getFirst(), layout.columns.listIdColumns()),
            HeaderDetector.createError(file, sample)));
  }

  private void confirmRows(InputSplit split, long endOffset) throws IOException {
    InputFile file = new InputFile(storage, split.location(), split.decodeOptions());
    if (!file.isText()) {
      return;
    }
    TextLayout layout = Preamble.detectLayout(file);
    try (LineBuffer lines = LineBuffer.openSample(file)) {
      FieldScanner fields = new FieldScanner(lines, layout.delimiter, file.options);
      while (!unconfirmedRows.isEmpty() && lines.startLine() && lines.getOffset() < endOffset) {
        List<String> row = lines.getOffset() < layout.dataOffset ? List.of() : fields.readFields();
        List<String> ids =
            file.isAdjacency() ? row : TextSample.getFields(row, layout.columns.listIdColumns());
        if (!errors.containsKey(ids)) {
          ids.forEach(id -> rowsById.getOrDefault(id, List.of()).forEach(unconfirmedRows::remove));
        }
        lines.skipLine();
      }
    }
  }
}
