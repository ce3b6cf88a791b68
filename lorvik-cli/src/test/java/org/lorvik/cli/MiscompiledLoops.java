package org.lorvik.cli;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/** Runs a loop from which the C2 compiler of JDK 25.0.3 drops stores. Throws if it has. */
final class MiscompiledLoops {
  private static final int BYTE_COUNT = 56;
  private static final int CALL_COUNT = 30_000;
  private static int sum;

  private final byte[] bytes = new byte[BYTE_COUNT];
  private final MemorySegment byteSegment = MemorySegment.ofArray(bytes);
  private final MemorySegment longSegment =
      MemorySegment.ofArray(new long[BYTE_COUNT / Long.BYTES]);
  private final MemorySegment source = Arena.global().allocate(BYTE_COUNT).fill((byte) 1);

  public static void main(String[] arguments) {
    switch (arguments[0]) {
      case "segment-copy" ->
          new MiscompiledLoops().checkSegmentCopy(Integer.parseInt(arguments[1]));
      case "store-after-loop" -> checkStoreAfterLoop();
      default -> throw new IllegalArgumentException("unknown case " + arguments[0]);
    }
  }

  /** The profile of the JDK's copy loop sees targets of two array types. */
  private void checkSegmentCopy(int longCopyInterval) {
    byte[] expected = new byte[BYTE_COUNT];
    Arrays.fill(expected, (byte) 1);
    for (int call = 0; call < CALL_COUNT; call++) {
      if (call % longCopyInterval == 0) {
        copyToLongs();
      }
      copyToBytes(2);
      copyToBytes(Long.BYTES);
      Arrays.fill(bytes, (byte) 0);
      copyToBytes(BYTE_COUNT);
      if (!Arrays.equals(bytes, expected)) {
        throw new AssertionError("call " + call + " wrote " + Arrays.toString(bytes));
      }
    }
  }

  private void copyToLongs() {
    MemorySegment.copy(source, 0, longSegment, 0, BYTE_COUNT);
  }

  private void copyToBytes(long byteCount) {
    MemorySegment.copy(source, 0, byteSegment, 0, byteCount);
  }

  private static void checkStoreAfterLoop() {
    for (int call = 0; call < CALL_COUNT / 10; call++) {
      accumulateAndReset();
      if (sum != -1) {
        throw new AssertionError("call " + call + " left sum=" + sum);
      }
    }
  }

  private static void accumulateAndReset() {
    sum = -1;
    for (int index = 0; index < 30_000; index++) {
      sum += index;
    }
    sum = -1;
  }
}
