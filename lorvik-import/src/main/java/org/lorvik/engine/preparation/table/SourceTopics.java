package org.lorvik.engine.preparation.table;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.job.TaskContext;
import org.lorvik.engine.preparation.task.EarlierRules;
import org.lorvik.engine.proto.GraphRequirements;
import org.lorvik.engine.proto.PreparationState;
import org.lorvik.engine.proto.ProgramSpec;
import org.lorvik.engine.proto.Stage;
import org.lorvik.engine.proto.StagePlan;
import org.lorvik.engine.proto.TableSpec;
import org.lorvik.formats.input.IdType;
import org.lorvik.formats.input.InputOptions;
import org.lorvik.formats.input.InputSplit;
import org.lorvik.formats.input.InvalidInputException;
import org.lorvik.formats.input.InvalidValueException;
import org.lorvik.formats.input.file.InputFile;
import org.lorvik.formats.input.ids.StringId;
import org.lorvik.formats.input.reader.VertexTableInput;
import org.lorvik.formats.input.schema.VertexTable;
import org.lorvik.storage.Storage;

/**
 * Finds the topics of a job's source file. They determine the program's declarations, so the leader
 * loads it again before the first stage runs. See journal/topic-ranks.md.
 */
public final class SourceTopics {
  private static final int MAX_TOPIC_COUNT = 64;

  private SourceTopics() {}

  /**
   * Returns the topics in ascending order, or none if the file has no such column. The stages
   * report an error that precedes the file's first row.
   *
   * @param idType that of the graph, on which the detection of the header depends
   */
  public static List<String> readTopics(
      Storage storage, ProgramSpec program, GraphRequirements requirements, IdType idType)
      throws IOException {
    TableSpec spec = program.getSourceFile();
    Collector collector = new Collector();
    VertexTableInput input = JoinedTable.createSourceInput(idType, requirements, collector);
    try {
      for (InputSplit split :
          input.planSplits(
              storage,
              spec.getLocation(),
              EarlierRules.addOptions(requirements, spec.getOptionsMap()),
              TableInputStage.SPLIT_BYTES)) {
        var _ = input.readSplit(storage, split, collector);
      }
    } catch (InvalidInputException exception) {
      if (collector.hasColumn) {
        throw new JobFailedException(String.valueOf(exception.getMessage()), exception);
      }
    }
    return List.copyOf(collector.names);
  }

  /** Loads the state of a planned stage. */
  public interface StateLoader {
    PreparationState loadState(TaskContext context, Stage stage) throws IOException;
  }

  /** Returns {@code plan} with the job's topics, which the plan of its first stage reads. */
  public static StagePlan addTopics(
      TaskContext context, Stage finishedStage, StagePlan plan, StateLoader loader)
      throws IOException {
    GraphRequirements requirements = context.requirements();
    if (!requirements.getReadsSourceTopics()) {
      return plan;
    }
    List<String> topics =
        finishedStage.getState().isEmpty() && requirements.getSourceTopicsCount() == 0
            ? readTopics(
                context.storage(),
                context.spec().getRun().getProgram(),
                requirements,
                getIdType(loader.loadState(context, plan.getStage())))
            : requirements.getSourceTopicsList();
    StagePlan.Builder builder = plan.toBuilder();
    if (plan.hasStage()) {
      builder.getStageBuilder().addAllSourceTopics(topics);
    } else {
      builder.getGraphBuilder().addAllSourceTopics(topics);
    }
    return builder.build();
  }

  /** A job's first stage reads its edges or its source file, whose splits have the id type. */
  private static IdType getIdType(PreparationState firstState) {
    return firstState.getSplitsCount() == 0
        ? IdType.STRING
        : InputOptions.decodeText(firstState.getSplits(0).getFormat()).getIdType();
  }

  /** Returns the numbering for a file that must have the ascending {@code names}. */
  static VertexTable.Topics createNumbering(List<String> names) {
    return new VertexTable.Topics() {
      @Override
      public void startFile(InputFile file, boolean hasColumn) {
        if (hasColumn == names.isEmpty()) {
          throw file.createError(
              "either all or none of a source file's parts must have a topic column, and they must"
                  + " not change during the job");
        }
      }

      @Override
      public int getNumber(String name) {
        int number = Collections.binarySearch(names, name);
        if (number < 0) {
          throw new InvalidValueException(
              "the topic '"
                  + JoinedTable.truncateId(name)
                  + "' was added after the job had started");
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
          throw new InvalidValueException(
              "the topic '%s' exceeds the limit of %d topics; run a job for each %2$d"
                  .formatted(JoinedTable.truncateId(name), MAX_TOPIC_COUNT));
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
        throw new InvalidInputException(
            "either all or none of a source file's parts must have a topic column");
      }
    }
  }
}
