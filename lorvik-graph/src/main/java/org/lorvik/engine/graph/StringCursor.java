package org.lorvik.engine.graph;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.proto.SectionKind;
import org.lorvik.engine.proto.StringFile;
import org.lorvik.engine.proto.StringIndex;
import org.lorvik.storage.CorruptFileException;
import org.lorvik.storage.Storage;

/** Reads a file of {@link StringFileWriter}. Its reads grow while the blocks are consecutive. */
public final class StringCursor {
  /** The order of string ids: by unsigned bytes, which is the order of code points. */
  public static final Comparator<ByteString> STRING_ORDER =
      ByteString.unsignedLexicographicalComparator();

  private final Storage storage;
  private final String location;
  private StringIndex index;
  private final long maxWindowBytes;
  private byte[] window = new byte[0];
  // Windows before this block are full, and each is read while the one before it is in use.
  private int readAheadEndBlock;
  private @Nullable CompletableFuture<byte[]> nextWindow;
  private final BitSet selectedBlocks = new BitSet(0);
  private int windowFirstBlock;
  private int windowEndBlock;

  /** Holds the current block's records: the window, or a decompressed copy. */
  private byte[] records = new byte[0];

  private int block = -1;
  private int offset;
  private int blockEndOffset;
  private byte[] bytes = new byte[0];
  private int length;
  private int sharedLength;
  private long number;
  private long position = -1;

  /** Creates a cursor before the first string. It reads at least one block at a time. */
  public StringCursor(Storage storage, String location, StringIndex index, long maxWindowBytes) {
    this.storage = storage;
    this.location = location;
    this.index = index;
    this.maxWindowBytes = maxWindowBytes;
  }

  public static StringIndex readIndex(
      BufferManager manager, Storage storage, String location, StringFile file) throws IOException {
    try (NativeBuffer section =
        Sections.readSection(
            manager,
            storage::readImmutableRange,
            location,
            file.getIndexOffset(),
            file.getIndexLength(),
            SectionKind.STRING_INDEX,
            0,
            file.getIndexChecksum())) {
      return StringIndex.parseFrom(
          section.getSegment().asSlice(Sections.HEADER_BYTES).toArray(ValueLayout.JAVA_BYTE));
    }
  }

  /** Compares the current string with {@code other}. */
  public int compareString(byte[] other) {
    return Arrays.compareUnsigned(bytes, 0, length, other, 0, other.length);
  }

  /** Returns a reused array that starts with the current string. */
  public byte[] getBytes() {
    return bytes;
  }

  public int getLength() {
    return length;
  }

  /**
   * Returns the length of the longest prefix that the current string shares with the previous one.
   */
  public int getSharedLength() {
    return sharedLength;
  }

  public long getNumber() {
    return number;
  }

  /** Returns the count of the strings before the current one. */
  public long getPosition() {
    return position;
  }

  /**
   * Declares, before {@link #seekString}, that the caller reads all strings from there up to {@code
   * endString}, or to the file's end if that is null.
   */
  public void enableReadAhead(@Nullable ByteString endString) {
    readAheadEndBlock =
        endString == null
            ? index.getFirstStringsCount()
            : 1
                + convertToFloor(
                    Collections.binarySearch(index.getFirstStringsList(), endString, STRING_ORDER));
  }

  /** Moves to the first string that is at least {@code target}, or returns false. Call it once. */
  public boolean seekString(ByteString target) throws IOException {
    if (index.getFirstStringsCount() == 0) {
      return false;
    }
    int firstBlock =
        convertToFloor(Collections.binarySearch(index.getFirstStringsList(), target, STRING_ORDER));
    // Copies of the target can end the block before one that starts with it.
    while (firstBlock > 0 && index.getFirstStrings(firstBlock).equals(target)) {
      firstBlock--;
    }
    startBlock(Math.max(0, firstBlock));
    // A merge has a cursor per run, and the first strings take most of an index's memory.
    index = index.toBuilder().clearFirstStrings().build();
    byte[] targetBytes = target.toByteArray();
    while (readNextString()) {
      if (compareString(targetBytes) >= 0) {
        return true;
      }
    }
    return false;
  }

  /**
   * Declares a later read at {@code target}, and returns the position after its block. A window
   * that starts at a selected block has exactly the selected blocks that follow it without a gap.
   */
  long selectBlock(long target) {
    int selected = findBlock(target);
    selectedBlocks.set(selected);
    return selected + 1 < index.getFirstPositionsCount()
        ? index.getFirstPositions(selected + 1)
        : Long.MAX_VALUE;
  }

  /** Moves forward to the string at {@code target}, which must exist. */
  void advanceToPosition(long target) throws IOException {
    if (block + 1 < index.getFirstPositionsCount()
        && index.getFirstPositions(block + 1) <= target) {
      startBlock(findBlock(target));
    }
    while (position < target) {
      if (!readNextString()) {
        throw new CorruptFileException(location, "expected a string at position " + target);
      }
    }
  }

  /** Moves to the next string. Returns false at the file's end. */
  public boolean readNextString() throws IOException {
    if (offset == blockEndOffset) {
      if (block + 1 == index.getChecksumsCount()) {
        return false;
      }
      startBlock(block + 1);
    }
    int prefixLength = (int) readVarint();
    int suffixLength = (int) readVarint();
    number = readVarint();
    // The first string of a block is stored whole.
    int mismatch =
        prefixLength > 0
            ? prefixLength
            : Arrays.mismatch(bytes, 0, length, records, offset, offset + suffixLength);
    sharedLength = mismatch < 0 ? length : mismatch;
    length = prefixLength + suffixLength;
    if (length > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * length);
    }
    System.arraycopy(records, offset, bytes, prefixLength, suffixLength);
    offset += suffixLength;
    position++;
    return true;
  }

  /** Converts a binary search's result to the index of the last element that is at most the key. */
  static int convertToFloor(int searchResult) {
    return searchResult >= 0 ? searchResult : -searchResult - 2;
  }

  private int findBlock(long target) {
    return convertToFloor(Collections.binarySearch(index.getFirstPositionsList(), target));
  }

  private void startBlock(int newBlock) throws IOException {
    if (newBlock < windowFirstBlock || newBlock >= windowEndBlock) {
      readWindow(newBlock);
    }
    block = newBlock;
    int startOffset = (int) (getFileOffset(block) - getFileOffset(windowFirstBlock));
    blockEndOffset = (int) (getFileOffset(block + 1) - getFileOffset(windowFirstBlock));
    Sections.verifySection(
        location,
        MemorySegment.ofArray(window).asSlice(startOffset, blockEndOffset - startOffset),
        SectionKind.STRING_BLOCK,
        block,
        index.getChecksums(block));
    offset = startOffset + Sections.HEADER_BYTES;
    if (index.getUncompressedSizesCount() == 0) {
      records = window;
    } else {
      int size = index.getUncompressedSizes(block);
      records =
          BlockCompression.decompressBlock(window, offset, blockEndOffset - offset, size, records);
      offset = 0;
      blockEndOffset = size;
    }
    position = index.getFirstPositions(block) - 1;
  }

  private void readWindow(int firstBlock) throws IOException {
    byte[] spare = new byte[0];
    if (nextWindow != null && firstBlock == windowEndBlock) {
      spare = window;
      try {
        window = nextWindow.join();
      } catch (CompletionException exception) {
        throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
      }
      windowEndBlock = findWindowEnd(firstBlock);
    } else {
      windowEndBlock = findWindowEnd(firstBlock);
      window = readBlocks(getFileOffset(firstBlock), getFileOffset(windowEndBlock), window);
    }
    windowFirstBlock = firstBlock;
    nextWindow = windowEndBlock < readAheadEndBlock ? startReadAhead(spare) : null;
  }

  private int findWindowEnd(int firstBlock) {
    int neededEndBlock = Math.max(readAheadEndBlock, selectedBlocks.nextClearBit(firstBlock));
    boolean isNeeded = firstBlock < neededEndBlock;
    long previousBytes = getFileOffset(windowEndBlock) - getFileOffset(windowFirstBlock);
    long grownBytes =
        firstBlock == windowEndBlock ? Math.min(maxWindowBytes, 4 * previousBytes) : 0;
    long maxOffset = getFileOffset(firstBlock) + (isNeeded ? maxWindowBytes : grownBytes);
    int maxEndBlock = isNeeded ? neededEndBlock : index.getEndOffsetsCount();
    int endBlock = firstBlock + 1;
    while (endBlock < maxEndBlock && getFileOffset(endBlock + 1) <= maxOffset) {
      endBlock++;
    }
    return endBlock;
  }

  private CompletableFuture<byte[]> startReadAhead(byte[] spare) {
    long startOffset = getFileOffset(windowEndBlock);
    long endOffset = getFileOffset(findWindowEnd(windowEndBlock));
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return readBlocks(startOffset, endOffset, spare);
          } catch (IOException exception) {
            throw new UncheckedIOException(exception);
          }
        },
        Thread::startVirtualThread);
  }

  /** Reads into {@code buffer}, or into a new array if that is too small. */
  private byte[] readBlocks(long startOffset, long endOffset, byte[] buffer) throws IOException {
    int byteCount = (int) (endOffset - startOffset);
    byte[] target = byteCount > buffer.length ? new byte[byteCount + byteCount / 8] : buffer;
    Sections.readRange(
        storage::readImmutableRange,
        location,
        startOffset,
        MemorySegment.ofArray(target).asSlice(0, byteCount));
    return target;
  }

  private long getFileOffset(int blockIndex) {
    return blockIndex == 0 ? 0 : index.getEndOffsets(blockIndex - 1);
  }

  private long readVarint() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = records[offset++];
      value |= (next & 127L) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }
}
