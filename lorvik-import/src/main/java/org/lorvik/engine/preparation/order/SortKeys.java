package org.lorvik.engine.preparation.order;

import java.io.IOException;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.preparation.sort.RecordBatch;
import org.lorvik.engine.proto.RunKind;
import org.lorvik.formats.generator.SplitMix;

/**
 * A 128-bit sort key per source. Each step prepends the code of a larger cluster, so a cluster's
 * sources are adjacent at every level. The codes of the smallest clusters may be shifted out.
 * Unused low bits are 0, and take no space in a run.
 */
final class SortKeys implements AutoCloseable {
  /** A hash of the id divides a large cluster. */
  private static final int ID_BITS = 20;

  private static final int FIRST_CODE_BITS = 12;
  private static final int ROOT_CODE_BITS = 24;

  /** The high and the low bits of each key. */
  private final LongArray words;

  /** Creates uninitialized keys. */
  SortKeys(BufferManager manager, int sourceCount) {
    words = new LongArray(manager, Math.multiplyExact(2, sourceCount));
  }

  /** Returns a hash of {@code label} that is independent of its magnitude. */
  static long getCode(long label, int bitCount) {
    return SplitMix.mixBits(label) >>> (Long.SIZE - bitCount);
  }

  /** Returns a hash of the largest cluster in a complete key, given its {@code highBits}. */
  static long getClusterCode(long highBits, int bitCount) {
    return getCode(highBits >>> (Long.SIZE - ROOT_CODE_BITS), bitCount);
  }

  int getCount() {
    return words.getLength() / 2;
  }

  /** Returns a hash that differs between the sources of a cluster. */
  long hashKey(int source) {
    return SplitMix.mixBits(words.getValue(2 * source) + words.getValue(2 * source + 1));
  }

  void initializeKey(int source, long idHash, long firstLabel) {
    words.setValue(2 * source, idHash << (Long.SIZE - ID_BITS));
    words.setValue(2 * source + 1, 0);
    prependBits(source, getCode(firstLabel, FIRST_CODE_BITS), FIRST_CODE_BITS);
  }

  /** Prepends the low {@code bitCount} bits of {@code bits}, which must be 1 to 63. */
  void prependBits(int source, long bits, int bitCount) {
    long high = words.getValue(2 * source);
    long low = words.getValue(2 * source + 1);
    words.setValue(2 * source, bits << (Long.SIZE - bitCount) | high >>> bitCount);
    words.setValue(2 * source + 1, high << (Long.SIZE - bitCount) | low >>> bitCount);
  }

  void completeKey(int source, long lastLabel) {
    prependBits(source, getCode(lastLabel, ROOT_CODE_BITS), ROOT_CODE_BITS);
  }

  /**
   * Replaces the source number in each record's value by the high bits, and its weight by the low
   * bits.
   */
  void gatherKeys(RecordBatch batch) {
    for (int index = 0; index < batch.count; index++) {
      int source = (int) batch.values[index];
      batch.values[index] = words.getValue(2 * source);
      batch.weights[index] = words.getValue(2 * source + 1);
    }
  }

  void writeKeys(ClusteringTask task) throws IOException {
    RecordBatch batch = new RecordBatch();
    task.writeRun(
        RunKind.SORT_KEYS,
        sink -> {
          for (int first = 0; first < getCount(); first += RecordBatch.CAPACITY) {
            listKeys(first, batch);
            sink.addBatch(batch);
          }
        });
  }

  void readKeys(ClusteringTask task) throws IOException {
    int[] position = {0};
    task.readOwnRecords(
        RunKind.SORT_KEYS,
        batch -> {
          for (int index = 0; index < batch.count; index++) {
            words.setValue(position[0] + 2 * index, batch.values[index]);
            words.setValue(position[0] + 2 * index + 1, batch.weights[index]);
          }
          position[0] += 2 * batch.count;
        });
  }

  @Override
  public void close() {
    words.close();
  }

  private void listKeys(int firstSource, RecordBatch batch) {
    batch.count = Math.min(RecordBatch.CAPACITY, getCount() - firstSource);
    for (int index = 0; index < batch.count; index++) {
      batch.values[index] = (long) firstSource + index;
    }
    gatherKeys(batch);
  }
}
