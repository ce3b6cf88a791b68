package org.lorvik.engine.graph;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.proto.GraphManifest;
import org.lorvik.engine.proto.SectionKind;
import org.lorvik.storage.Storage;

/** A manifest and the CRC32C of its file, by which a job detects a replacement. */
public record ManifestFile(GraphManifest manifest, int checksum) {
  /** Reads and verifies the file at {@code location}. */
  public static ManifestFile readFile(Storage storage, String location) throws IOException {
    byte[] bytes = storage.readFile(location);
    return new ManifestFile(
        Sections.parseMessageFile(location, bytes, SectionKind.MANIFEST, GraphManifest.parser()),
        NativeMemory.computeChecksum(
            MemorySegment.ofArray(bytes).asSlice(0, bytes.length - Integer.BYTES)));
  }
}
