package org.lorvik.engine.preparation.table;

import java.io.IOException;
import org.lorvik.engine.graph.SectionBuilder;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.memory.PropertyCodec;
import org.lorvik.engine.preparation.sort.RecordSink;
import org.lorvik.engine.preparation.sort.ShuffleReader;
import org.lorvik.engine.preparation.task.Manifests;
import org.lorvik.engine.preparation.task.NextStep;
import org.lorvik.engine.preparation.task.PreparationStage;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.preparation.task.SectionWriter;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.SectionKind;

/** Writes each partition's columns of a {@link JoinedTable}, from records keyed by vertex index. */
public final class TableWriteStage implements PreparationStage {
  /** Passes the records of the next partition to a sink. */
  interface PartitionReader {
    void readRecords(int partition, RecordSink sink) throws IOException;
  }

  @Override
  public PreparationResult runTask(PreparationTask task) throws IOException {
    StoredGraph graph = task.openGraph();
    try (ShuffleReader records =
        task.openRuns(task.getState().getEdgeRunsList(), graph.getFirstVertexIndexes())) {
      return writeColumns(task, graph, records::readRecords).build();
    }
  }

  @Override
  public NextStep finishStage(PreparationTask planner, PreparationResult results)
      throws IOException {
    return Manifests.publishManifest(planner, results.getColumnsList());
  }

  static PreparationResult.Builder writeColumns(
      PreparationTask task, StoredGraph graph, PartitionReader reader) throws IOException {
    long[] defaultBits = JoinedTable.forTask(task).getDefaultBits();
    try (SectionWriter writer = new SectionWriter(task, "columns");
        SectionBuilder section = new SectionBuilder(task.getBufferManager())) {
      task.forEachItem(
          partition -> {
            long firstIndex = graph.getFirstVertexIndexes()[partition];
            int count = (int) (graph.getFirstVertexIndexes()[partition + 1] - firstIndex);
            long columnBytes = (long) count * Long.BYTES;
            try (NativeBuffer buffer =
                task.getBufferManager().allocateBuffer(defaultBits.length * columnBytes)) {
              long[] columns = new long[defaultBits.length];
              for (int column = 0; column < columns.length; column++) {
                columns[column] = buffer.getAddress() + column * columnBytes;
                NativeMemory.fillLongs(columns[column], count, defaultBits[column]);
              }
              reader.readRecords(
                  partition,
                  (index, bits, weightBits) ->
                      NativeMemory.setLong(
                          columns[JoinedTable.getColumn(weightBits)], index - firstIndex, bits));
              for (long column : columns) {
                long target = section.reserveBytes(PropertyCodec.getMaxEncodedSize(count));
                section.appendReservedBytes(
                    target + PropertyCodec.encodeColumn(column, count, target));
              }
            }
            writer.writeSection(section, SectionKind.TABLE_COLUMNS, partition, count);
          });
      return writer.commitFile();
    }
  }
}
