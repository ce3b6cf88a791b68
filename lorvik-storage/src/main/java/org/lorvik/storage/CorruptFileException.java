package org.lorvik.storage;

import java.io.IOException;

/** A stored file has a wrong magic number, version, identity, length or checksum. */
public class CorruptFileException extends IOException {
  private static final long serialVersionUID = 1;

  public CorruptFileException(String location, String cause) {
    super("file " + location + " is damaged: " + cause);
  }

  protected CorruptFileException(CorruptFileException cause) {
    super(cause.getMessage(), cause);
  }
}
