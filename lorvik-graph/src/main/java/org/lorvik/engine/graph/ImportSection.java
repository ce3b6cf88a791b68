package org.lorvik.engine.graph;

import java.io.IOException;
import java.lang.foreign.ValueLayout;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.proto.SectionKind;

/** The export slots that one partition reads in one layout, as delta-coded global slots. */
public final class ImportSection implements AutoCloseable {
  private final int importCount;
  private final NativeBuffer section;

  ImportSection(SectionTable table, int partition) throws IOException {
    importCount = table.getElementCount(SectionKind.IMPORTS, partition);
    section = table.loadSection(SectionKind.IMPORTS, partition);
  }

  /** Returns the slots in ascending order. Thread-safe. */
  public long[] decodeSlots() {
    try (NativeBuffer imports = DeltaCoding.decodeValues(section, importCount)) {
      return imports.getSegment().toArray(ValueLayout.JAVA_LONG_UNALIGNED);
    }
  }

  @Override
  public void close() {
    section.close();
  }
}
