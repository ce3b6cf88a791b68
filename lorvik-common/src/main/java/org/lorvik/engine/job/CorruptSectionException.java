package org.lorvik.engine.job;

import org.lorvik.engine.proto.Failure;
import org.lorvik.storage.CorruptFileException;

/** A damaged byte range whose checksum is known, so that another process can verify it. */
public final class CorruptSectionException extends CorruptFileException {
  private static final long serialVersionUID = 1;

  private final Failure.Section section;

  public CorruptSectionException(CorruptFileException cause, Failure.Section section) {
    super(cause);
    this.section = section;
  }

  Failure.Section getSection() {
    return section;
  }
}
