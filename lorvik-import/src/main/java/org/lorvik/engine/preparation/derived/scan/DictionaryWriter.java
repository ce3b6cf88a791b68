package org.lorvik.engine.preparation.derived.scan;

import java.io.IOException;
import java.util.List;
import org.lorvik.engine.graph.StringFileWriter;
import org.lorvik.engine.preparation.task.SectionWriter;
import org.lorvik.engine.preparation.vertices.StringSortStage;
import org.lorvik.storage.Durability;

/** Writes one task's file of the dictionary of a step's output. */
public final class DictionaryWriter implements AutoCloseable {
  private final String fileName;
  private final StringFileWriter writer;
  private final DerivationTask task;

  public DictionaryWriter(DerivationTask task) throws IOException {
    this.task = task;
    fileName = SectionWriter.createFileName(task.task, "strings", task.task.getTaskIndex());
    writer =
        new StringFileWriter(
            task.task.getBufferManager(),
            task.task.getStorage(),
            task.task.getState().getDestination().getDataDirectory() + "/" + fileName,
            Durability.DURABLE,
            StringSortStage.DICTIONARY_BLOCK_BYTES);
  }

  public void addString(byte[] bytes) throws IOException {
    writer.addString(bytes, bytes.length, 0);
  }

  public void addStrings(List<byte[]> strings) throws IOException {
    for (byte[] string : strings) {
      addString(string);
    }
  }

  public void commitFile() throws IOException {
    task.result.addDictionaryFiles(writer.commitFile(fileName));
  }

  @Override
  public void close() throws IOException {
    writer.close();
  }
}
