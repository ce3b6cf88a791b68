package org.lorvik.engine.preparation.derived.contract;

import java.io.IOException;
import org.lorvik.engine.preparation.derived.scan.DerivationTask;
import org.lorvik.engine.preparation.derived.scan.InvalidWeights;
import org.lorvik.engine.preparation.derived.scan.MappedEdges;
import org.lorvik.engine.preparation.sort.BatchSink;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.formats.generator.SplitMix;

/**
 * Drops the edges whose endpoints have the same label. The import sums the weights of the others,
 * in sorted order. Counts are exact in any order, so this already adds up most unweighted edges.
 */
public final class EdgeContraction {
  private static final int SLOT_BITS = 12;

  private final DerivationTask task;
  private final BatchSink sink;
  private final RecordBatch output = new RecordBatch();
  // A direct-mapped cache of edges and their counts.
  private final long[] sources = new long[1 << SLOT_BITS];
  private final long[] targets = new long[1 << SLOT_BITS];
  private final long[] counts = new long[1 << SLOT_BITS];
  private long selfLoopCount;

  public EdgeContraction(DerivationTask task, BatchSink sink) {
    this.task = task;
    this.sink = sink;
  }

  public void scanEdges() throws IOException {
    MappedEdges.scanEdges(task, DerivationTask.INPUT, this::addEdges);
    for (int slot = 0; slot < counts.length; slot++) {
      evictEdge(slot);
    }
    output.flushRecords(sink);
    task.addCount("dropped_self_loops", selfLoopCount * (task.getGraph().isUndirected() ? 2 : 1));
  }

  private void addEdges(RecordBatch edges) throws IOException {
    boolean isWeighted = task.getGraph().isWeighted();
    if (isWeighted && InvalidWeights.hasInvalidWeight(edges)) {
      task.result.setReadsInvalidWeight(true);
    }
    for (int index = 0; index < edges.count; index++) {
      long source = edges.keys[index];
      long target = edges.values[index];
      if (source == target) {
        selfLoopCount++;
      } else if (isWeighted) {
        output.addRecord(source, target, edges.weights[index], sink);
      } else {
        countEdge(source, target);
      }
    }
  }

  private void countEdge(long source, long target) throws IOException {
    int slot =
        (int)
            ((source * SplitMix.INCREMENT + target) * SplitMix.INCREMENT
                >>> (Long.SIZE - SLOT_BITS));
    if (sources[slot] != source || targets[slot] != target) {
      evictEdge(slot);
      sources[slot] = source;
      targets[slot] = target;
    }
    counts[slot]++;
  }

  private void evictEdge(int slot) throws IOException {
    if (counts[slot] > 0) {
      output.addRecord(
          sources[slot], targets[slot], Double.doubleToRawLongBits((double) counts[slot]), sink);
      counts[slot] = 0;
    }
  }
}
