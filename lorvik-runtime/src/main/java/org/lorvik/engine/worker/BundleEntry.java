package org.lorvik.engine.worker;

import static org.lorvik.engine.memory.NativeMemory.copyBytes;
import static org.lorvik.engine.memory.NativeMemory.getInt;
import static org.lorvik.engine.memory.NativeMemory.setInt;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.memory.NativeBuffer;

/**
 * One chunk in a bundle: four int32 (source shard, target shard, chunk index, size) and its bytes.
 *
 * @param payload null, with a size of -1, if the chunk travels in a frame of its own
 */
record BundleEntry(
    int sourceShard, int targetShard, int chunkIndex, @Nullable NativeBuffer payload) {
  private static final int HEADER_BYTES = 4 * Integer.BYTES;

  /** Adds each entry of a frame's payload to {@code entries}, as a slice that the caller closes. */
  static void readEntries(NativeBuffer bundle, List<BundleEntry> entries) {
    for (long offset = 0; offset < bundle.getSize(); ) {
      long header = bundle.getAddress() + offset;
      int size = getInt(header, 3);
      BundleEntry entry =
          new BundleEntry(
              getInt(header, 0),
              getInt(header, 1),
              getInt(header, 2),
              size < 0 ? null : bundle.createSlice(offset + HEADER_BYTES, size));
      entries.add(entry);
      offset += entry.getEncodedSize();
    }
  }

  /** Fills {@code bundle}, whose size is the sum of the entries' encoded sizes. */
  static void writeEntries(List<BundleEntry> entries, NativeBuffer bundle) {
    long header = bundle.getAddress();
    for (BundleEntry entry : entries) {
      NativeBuffer payload = entry.payload;
      setInt(header, 0, entry.sourceShard);
      setInt(header, 1, entry.targetShard);
      setInt(header, 2, entry.chunkIndex);
      setInt(header, 3, payload == null ? -1 : (int) payload.getSize());
      if (payload != null) {
        copyBytes(payload.getAddress(), header + HEADER_BYTES, payload.getSize());
      }
      header += entry.getEncodedSize();
    }
  }

  static void closeEntries(List<BundleEntry> entries) {
    for (BundleEntry entry : entries) {
      if (entry.payload != null) {
        entry.payload.close();
      }
    }
    entries.clear();
  }

  static long sumEncodedSizes(List<BundleEntry> entries) {
    long size = 0;
    for (BundleEntry entry : entries) {
      size += entry.getEncodedSize();
    }
    return size;
  }

  long getEncodedSize() {
    return HEADER_BYTES + (payload == null ? 0 : payload.getSize());
  }
}
