package org.lorvik.engine.preparation;

import java.io.IOException;
import java.util.stream.LongStream;
import org.lorvik.engine.graph.StringDictionary;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.preparation.sort.ShuffleReader;
import org.lorvik.engine.proto.PreparationState;
import org.lorvik.engine.proto.StringChunk;
import org.lorvik.formats.EdgeSink;

/** Reads the chunks of an input with string ids as edges between the ids' sorted positions. */
final class NumberedEdges {
  private static final long SECOND_MEMBER_MASK = (1L << StringMerger.PAIR_SHIFT) - 1;

  private NumberedEdges() {}

  /** Returns each chunk's first key in the runs of {@link StringSortStage}. */
  static long[] getFirstKeys(int chunkCount) {
    return LongStream.range(0, chunkCount).map(chunk -> chunk << StringMerger.PAIR_SHIFT).toArray();
  }

  static void readChunks(PreparationTask task, EdgeSink sink) throws IOException {
    PreparationState state = task.getState();
    long[] firstIds =
        StringDictionary.computeFirstIds(
            state.getManifest().getProperties().getDictionaryFilesList());
    long[] firstKeys = getFirstKeys(state.getStringChunksCount());
    try (ShuffleReader positions = task.openRuns(state.getIdRunsList(), firstKeys)) {
      task.forEachItem(
          chunkIndex -> {
            StringChunk chunk = state.getStringChunks(chunkIndex);
            try (NativeBuffer ids =
                NativeBuffer.allocate(chunk.getIds().getStringCount() * Long.BYTES)) {
              long address = ids.getAddress();
              positions.readRecords(
                  chunkIndex,
                  (key, position, _) -> {
                    long id =
                        firstIds[(int) (position >>> StringMerger.PAIR_SHIFT)]
                            + (position & SECOND_MEMBER_MASK);
                    NativeMemory.setLong(address, key & SECOND_MEMBER_MASK, id);
                    sink.addVertex(id);
                  });
              readEdges(task, chunk, address, sink);
            }
          });
    }
  }

  private static void readEdges(
      PreparationTask task, StringChunk chunk, long idsAddress, EdgeSink sink) throws IOException {
    try (ShuffleReader edges = new ShuffleReader(task, chunk.getEdgeRunsList())) {
      edges.readRecords(
          0,
          (source, target, weightBits) ->
              sink.addEdge(
                  NativeMemory.getLong(idsAddress, source),
                  NativeMemory.getLong(idsAddress, target),
                  Double.longBitsToDouble(weightBits)));
    }
  }
}
