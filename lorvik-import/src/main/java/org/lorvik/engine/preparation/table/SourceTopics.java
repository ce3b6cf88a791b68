package org.lorvik.engine.preparation.table;

import org.lorvik.engine.proto.SourceTopic;
import java.util.Collections;
import org.lorvik.engine.proto.GraphDescriptor;
import org.lorvik.engine.proto.GraphRequirements;
import java.util.HashMap;
import java.io.IOException;
import org.lorvik.formats.input.IdType;
import org.lorvik.formats.input.file.InputFile;
import org.lorvik.formats.input.InputSplit;
import org.lorvik.formats.input.InvalidInputException;
import org.lorvik.formats.input.InvalidValueException;
import org.lorvik.engine.job.JobFailedException;
import java.util.List;
import java.util.Map;
import org.lorvik.engine.proto.PreparationState;
import org.lorvik.engine.proto.PreparedGraph;
import org.lorvik.engine.proto.ProgramSpec;
import java.util.SortedSet;
import org.lorvik.engine.proto.Stage;
import org.lorvik.storage.Storage;
import org.lorvik.formats.input.ids.StringId;
import org.lorvik.engine.proto.TableSpec;
import java.util.TreeSet;
import org.lorvik.formats.input.schema.VertexTable;
import org.lorvik.formats.input.reader.VertexTableInput;
/**
 * Finds the topics of a job's source file. They determine the program's declarations, so the leader
 * reads them before the stages. See journal/topic-ranks.md.
 */
public final class SourceTopics {
  private static final int MAX_TOPIC_COUNT = 64;

  private SourceTopics() {}

  /**
   * Returns the topics in ascending order, or none if the file has no such column. The stages report
   * an error that precedes the file's first row.
   */
  public static List<String> readTopics(Storage storage, ProgramSpec program, GraphRequirements requirements) throws IOException {
    TableSpec spec = program.getSourceFile();
    Map<String, String> options = new HashMap<>(spec.getOptionsMap());
    // The graph's id type is not known yet, and every id is valid as a string.
    options.remove("id_type");
    Collector collector = new Collector();
    VertexTableInput input = JoinedTable.createSourceInput(IdType.STRING, requirements, collector);
    try {
      for (InputSplit split : input.planSplits(storage, spec.getLocation(), options, TableInputStage.SPLIT_BYTES)) {
        var _ = input.readSplit(storage, split, collector);
      }
    } catch (InvalidInputException exception) {
      if (collector.hasColumn) {
        throw new JobFailedException(String.valueOf(exception.getMessage()), exception);
      }
    }
    return List.copyOf(collector.names);
  }

  /**
 * Like {@link #readTopics}, unless an earlier leader has started to join the file, which may have changed since.
 * {@code stage} and {@code graph} are the job's, or default instances.
 */
public static List<String> findTopics(Storage storage, ProgramSpec program, GraphRequirements requirements, Stage stage, PreparedGraph graph) throws IOException {
  GraphDescriptor descriptor = graph.getGraphDescriptor().isEmpty() ? PreparationState.parseFrom(stage.getState()).getGraph() : GraphDescriptor.parseFrom(graph.getGraphDescriptor());
  return descriptor.getSourceCount() > 0 || descriptor.getSourceTopicsCount() > 0
     ? descriptor.getSourceTopicsList().stream().map(SourceTopic::getName).toList()
     : readTopics(storage, program, requirements);
}

  /** Returns the numbering for a file that must have the ascending {@code names}. */
  static VertexTable.Topics createNumbering(List<String> names) {
    return new VertexTable.Topics() {
      @Override
      public void startFile(InputFile file, boolean hasColumn) {
        if (hasColumn == names.isEmpty()) {
          throw file.createError("either all or none of a source file's parts must have a topic column, and they must not change during the job");
        }
      }

      @Override
      public int getNumber(String name) {
        int number = Collections.binarySearch(names, name);
        if (number < 0) {
          throw new InvalidValueException("the topic '" + JoinedTable.truncateId(name) + "' was added after the job had started");
        }
        return number;
      }
    };
  }

  private static final class Collector implements VertexTable.Topics, VertexTable.RowSink {
    private final SortedSet<String> names = new TreeSet<>();
    private boolean hasColumn;
    private boolean isFileWithoutColumn;

    @Override
    public void startFile(InputFile file, boolean hasTopicColumn) {
      hasColumn |= hasTopicColumn;
      isFileWithoutColumn = !hasTopicColumn;
    }

    @Override
    public int getNumber(String name) {
      if (!names.contains(name)) {
        if (names.size() == MAX_TOPIC_COUNT) {
          throw new InvalidValueException("the topic '%s' exceeds the limit of %d topics; run a job for each %2$d".formatted(JoinedTable.truncateId(name), MAX_TOPIC_COUNT));
        }
        names.add(name);
      }
      return 0;
    }

    @Override
    public void addRow(long id, long[] valueBits) {
      checkColumn();
    }

    @Override
    public void addRow(StringId id, long[] valueBits) {
      checkColumn();
    }

    @Override
    public void addOutOfRangeRow(long idBits) {
      checkColumn();
    }

    /** Ends the scan at the first row without a topic. */
    private void checkColumn() {
      if (isFileWithoutColumn) {
        throw new InvalidInputException("either all or none of a source file's parts must have a topic column");
      }
    }
  }
}
