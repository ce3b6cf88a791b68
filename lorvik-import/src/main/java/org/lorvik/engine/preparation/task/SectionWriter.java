package org.lorvik.engine.preparation.task;

import java.io.IOException;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import org.lorvik.engine.graph.SectionBuilder;
import org.lorvik.engine.graph.SectionPacker;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.SectionColumn;
import org.lorvik.engine.proto.SectionKind;
import org.lorvik.storage.Durability;
import org.lorvik.storage.StorageOutput;

/** Writes the sections of a task's partitions to one durable file. */
public final class SectionWriter implements AutoCloseable {
  private final String fileName;
  private final StorageOutput output;
  private final int endPartition;
  private final Map<SectionKind, SectionColumn.Builder> columnsByKind =
      new EnumMap<>(SectionKind.class);
  private long offset;

  /** Starts a file whose name includes {@code contentName}. */
  public SectionWriter(PreparationTask task, String contentName) throws IOException {
    endPartition = task.getEndItem();
    fileName = createFileName(task, contentName, task.getTaskIndex());
    String location = task.getState().getDestination().getDataDirectory() + "/" + fileName;
    output =
        task.getContext()
            .runDirectories()
            .addLocalCopy(location, task.getStorage().createFile(location, Durability.DURABLE));
  }

  /** Returns a name for a data file that no other attempt of any job uses. */
  public static String createFileName(PreparationTask task, String contentName, int index) {
    return String.format(
        Locale.ROOT,
        "%s-%s-%05d-%s",
        task.getState().getDestination().getName(),
        contentName,
        index,
        Manifests.getGlobalAttemptName(task.getContext()));
  }

  /** Converts a partition's count of vertices, edges or entries, which readers index by int. */
  public static int checkElementCount(long count) {
    if (count >= Integer.MAX_VALUE) {
      throw new JobFailedException(
          "a partition has %d vertices or edges, but the limit is %d; import with more --partitions"
              .formatted(count, Integer.MAX_VALUE - 1));
    }
    return (int) count;
  }

  /** Returns the partition after the last one of the task. */
  public int getEndPartition() {
    return endPartition;
  }

  /** Writes and clears {@code section}. Partitions ascend without gaps within each kind. */
  public void writeSection(
      SectionBuilder section, SectionKind kind, int partition, long elementCount)
      throws IOException {
    appendSection(getColumn(kind), section, kind, partition, elementCount);
  }

  /** Like {@link #writeSection}. Either all sections of a kind are packed, or none. */
  public void writePackedSection(
      SectionPacker section, SectionKind kind, int partition, long elementCount)
      throws IOException {
    SectionColumn.Builder column = getColumn(kind).addUnpackedLengths(section.getSize());
    appendSection(column, section.packSection(), SectionKind.PACKED, partition, elementCount);
  }

  /** Commits the file and returns a result with its sections. */
  public PreparationResult.Builder commitFile() throws IOException {
    output.commit();
    PreparationResult.Builder result = PreparationResult.newBuilder();
    columnsByKind.values().forEach(result::addColumns);
    return result;
  }

  @Override
  public void close() throws IOException {
    output.close();
  }

  private SectionColumn.Builder getColumn(SectionKind kind) {
    return columnsByKind.computeIfAbsent(
        kind, _ -> SectionColumn.newBuilder().setKind(kind).addFileNames(fileName));
  }

  private void appendSection(
      SectionColumn.Builder column,
      SectionBuilder section,
      SectionKind headerKind,
      int partition,
      long elementCount)
      throws IOException {
    long length = section.getSize();
    column
        .addFileIndexes(0)
        .addOffsets(offset)
        .addLengths(length)
        .addElementCounts(checkElementCount(elementCount))
        .addChecksums(section.writeSection(output, headerKind, partition));
    offset += length;
  }
}
