package org.lorvik.engine.graph;

/** The bytes of one section in the file at {@code location}, and their CRC32C in the manifest. */
public record SectionRange(String location, long offset, long size, int checksum) {
  public long getEndOffset() {
    return offset + size;
  }
}
