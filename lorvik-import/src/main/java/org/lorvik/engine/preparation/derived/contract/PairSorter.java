package org.lorvik.engine.preparation.derived.contract;

import java.io.IOException;
import org.lorvik.engine.graph.StringFileWriter;
import org.lorvik.engine.preparation.derived.scan.DerivationTask;
import org.lorvik.engine.preparation.ids.StringTable;
import org.lorvik.engine.preparation.sort.RecordSorter;
import org.lorvik.engine.preparation.task.IntArray;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.storage.Durability;

/**
 * Sorts distinct pairs of a key and a value in bounded memory, as a task's pair_files. A pair is
 * one string: the key, a separator that sorts before every byte of a key, and the value.
 */
final class PairSorter implements AutoCloseable {
  private static final byte SEPARATOR = 1;
  private static final int MEMORY_SHARE = 10;

  private final DerivationTask task;
  private final StringTable pairs;
  private byte[] pair = new byte[0];

  PairSorter(DerivationTask task) {
    this.task = task;
    pairs = new StringTable(task.task.getBufferManager(), task.task.getMemoryBytes(MEMORY_SHARE));
  }

  /** Returns the length of the key that starts {@code bytes}. The value starts one byte later. */
  static int getKeyLength(byte[] bytes) {
    int length = 0;
    while (bytes[length] != SEPARATOR) {
      length++;
    }
    return length;
  }

  void addPair(byte[] key, byte[] value) throws IOException {
    int length = key.length + 1 + value.length;
    if (length + Long.BYTES > pair.length) {
      pair = new byte[2 * length + Long.BYTES];
    }
    System.arraycopy(key, 0, pair, 0, key.length);
    pair[key.length] = SEPARATOR;
    System.arraycopy(value, 0, pair, key.length + 1, value.length);
    pairs.stageString(pair, 0, length);
    if (!pairs.canStageEdge()) {
      pairs.numberStagedStrings();
      if (pairs.isFull()) {
        writePairs();
      }
    }
  }

  /** Writes the buffered pairs. */
  void writePairs() throws IOException {
    pairs.numberStagedStrings();
    if (pairs.getStringCount() == 0) {
      return;
    }
    PreparationTask files = task.task;
    files.checkCancellation();
    String location = files.createRunLocation();
    try (IntArray numbers = new IntArray(files.getBufferManager(), pairs.getStringCount());
        StringFileWriter writer =
            new StringFileWriter(
                files.getBufferManager(),
                files.getStorage(),
                location,
                Durability.TEMPORARY,
                RecordSorter.getBlockBytes(files.getMemoryBytes(MEMORY_SHARE)))) {
      pairs.transferStrings(writer, numbers);
      task.result.addPairFiles(writer.commitFile(location));
    }
  }

  @Override
  public void close() {
    pairs.close();
  }
}
