package org.lorvik.engine.graph;

import java.io.IOException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.proto.SectionColumn;
import org.lorvik.engine.proto.SectionKind;
import org.lorvik.engine.proto.StringFile;
import org.lorvik.storage.Storage;

/** Reads the sections that one manifest names. Thread-safe. */
public final class SectionTable {
  // Many threads wait for remote storage. If all decoded at once, they would starve the JIT
  // compiler.
  private static final Semaphore DECODING_PERMITS =
      new Semaphore(Runtime.getRuntime().availableProcessors());

  final BufferManager bufferManager;
  private final Storage storage;
  private final SectionSource sections;
  private final String dataDirectory;
  private final Map<SectionKind, SectionColumn> columnsByKind = new EnumMap<>(SectionKind.class);
  private final Set<SectionKind> loadedKinds = new ConcurrentSkipListSet<>();

  public SectionTable(
      Storage storage,
      SectionSource sections,
      BufferManager bufferManager,
      String dataDirectory,
      List<SectionColumn> columns) {
    this.sections = sections;
    this.storage = storage;
    this.bufferManager = bufferManager;
    this.dataDirectory = dataDirectory;
    columns.forEach(column -> columnsByKind.put(column.getKind(), column));
  }

  public int getElementCount(SectionKind kind, int partition) {
    return getColumn(kind).getElementCounts(partition);
  }

  public long sumElementCounts(SectionKind kind, PartitionRange range) {
    return range.streamPartitions().mapToLong(getColumn(kind)::getElementCounts).sum();
  }

  /** Returns the size of a loaded section. */
  public long getSectionBytes(SectionKind kind, int partition) {
    SectionColumn column = getColumn(kind);
    return isPacked(kind) ? column.getUnpackedLengths(partition) : column.getLengths(partition);
  }

  /** Returns the prefix sums of the element counts, with the total as the last entry. */
  public long[] getFirstElementIndexes(SectionKind kind) {
    SectionColumn column = getColumn(kind);
    long[] sums = new long[column.getElementCountsCount() + 1];
    for (int partition = 1; partition < sums.length; partition++) {
      sums[partition] = sums[partition - 1] + column.getElementCounts(partition - 1);
    }
    return sums;
  }

  public int getVertexCount(int partition) {
    return getElementCount(SectionKind.DEGREES, partition);
  }

  /** Returns each partition's first dense index, followed by the vertex count. */
  public long[] getFirstVertexIndexes() {
    return getFirstElementIndexes(getPartitionIdKind());
  }

  /** Returns a partition's vertex ids as ascending int64. */
  public NativeBuffer loadVertexIds(int partition) throws IOException {
    return loadIds(getPartitionIdKind(), partition);
  }

  /** Returns the column that holds each partition's ids. */
  public SectionKind getPartitionIdKind() {
    return isClustered() ? SectionKind.PARTITION_IDS : SectionKind.VERTEX_IDS;
  }

  boolean isClustered() {
    return columnsByKind.containsKey(SectionKind.PARTITION_IDS);
  }

  NativeBuffer loadIds(SectionKind kind, int index) throws IOException {
    try (NativeBuffer section = loadSection(kind, index)) {
      return runDecoder(() -> DeltaCoding.decodeValues(section, getElementCount(kind, index)));
    }
  }

  StringDictionary openDictionary(List<StringFile> files) {
    return new StringDictionary(bufferManager, storage, dataDirectory, files);
  }

  boolean isRemote() {
    return !dataDirectory.startsWith("file:");
  }

  int countLoadedColumns() {
    return loadedKinds.size();
  }

  Stream<SectionRange> streamSectionsOfLoadedColumns(PartitionRange range) {
    return loadedKinds.stream()
        .flatMap(kind -> range.streamPartitions().mapToObj(partition -> getRange(kind, partition)));
  }

  NativeBuffer loadSection(SectionKind kind, int partition) throws IOException {
    loadedKinds.add(kind);
    if (!isPacked(kind)) {
      return readSection(kind, kind, partition);
    }
    try (NativeBuffer packed = readSection(kind, SectionKind.PACKED, partition)) {
      return runDecoder(
          () -> SectionPacker.unpackSection(packed, getSectionBytes(kind, partition)));
    }
  }

  private static NativeBuffer runDecoder(Supplier<NativeBuffer> decoder) {
    boolean hasPermit = acquirePermit();
    try {
      return decoder.get();
    } finally {
      DECODING_PERMITS.release(hasPermit ? 1 : 0);
    }
  }

  /** The wait is bounded, because the permits' holders may be waiting for this thread's memory. */
  private static boolean acquirePermit() {
    try {
      return DECODING_PERMITS.tryAcquire(1, TimeUnit.SECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  private boolean isPacked(SectionKind kind) {
    return getColumn(kind).getUnpackedLengthsCount() > 0;
  }

  private NativeBuffer readSection(SectionKind kind, SectionKind headerKind, int partition)
      throws IOException {
    SectionRange range = getRange(kind, partition);
    return Sections.readSection(
        bufferManager,
        ReadAhead.openSection(sections, getColumn(kind), each -> getRange(kind, each), partition),
        range.location(),
        range.offset(),
        range.size(),
        headerKind,
        partition,
        range.checksum());
  }

  private SectionRange getRange(SectionKind kind, int partition) {
    SectionColumn column = getColumn(kind);
    return new SectionRange(
        dataDirectory + "/" + column.getFileNames(column.getFileIndexes(partition)),
        column.getOffsets(partition),
        column.getLengths(partition),
        column.getChecksums(partition));
  }

  private SectionColumn getColumn(SectionKind kind) {
    return Objects.requireNonNull(columnsByKind.get(kind), kind::name);
  }
}
