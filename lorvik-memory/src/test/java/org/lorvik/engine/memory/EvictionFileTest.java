package org.lorvik.engine.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EvictionFileTest {
  private static final int LIMIT_BYTES = 1 << 20;

  @TempDir private Path directory;

  @Test
  void releasesIdleSpaceAndKeepsLiveCopies() throws IOException {
    EvictionFile file = new EvictionFile(directory.resolve("spill"), 0, 0);
    Random random = new Random(2);
    byte[][] contents = new byte[12][];
    long[] positions = new long[contents.length];
    for (int step = 0; step < 150; step++) {
      int index = random.nextInt(contents.length);
      if (contents[index] == null) {
        contents[index] = new byte[random.nextInt(3 << 20)];
        random.nextBytes(contents[index]);
        positions[index] = file.writeCopy(MemorySegment.ofArray(contents[index]), false);
      } else {
        checkAndRelease(file, positions[index], contents[index]);
        contents[index] = null;
      }
      file.releaseIdleSpace();
    }
    byte[] content = new byte[8 << 20];
    random.nextBytes(content);
    long position = file.writeCopy(MemorySegment.ofArray(content), false);
    file.releaseCopy(position, content.length);
    byte[] middle = new byte[1 << 20];

    file.releaseIdleSpace();
    file.readCopy(position + (2 << 20), MemorySegment.ofArray(middle));
    assertThat(middle).isEqualTo(Arrays.copyOfRange(content, 2 << 20, 3 << 20));
    file.releaseIdleSpace();
    file.readCopy(position + (2 << 20), MemorySegment.ofArray(middle));
    assertThat(middle).isEqualTo(new byte[middle.length]);

    for (int index = 0; index < contents.length; index++) {
      if (contents[index] != null) {
        checkAndRelease(file, positions[index], contents[index]);
      }
    }
    file.deleteIfUnused();
  }

  @Test
  void reusesAndMergesReleasedSpace() throws IOException {
    EvictionFile file = new EvictionFile(directory.resolve("spill"), LIMIT_BYTES, 0);
    Random random = new Random(1);
    byte[][] contents = new byte[20][];
    long[] positions = new long[contents.length];
    for (int step = 0; step < 2000; step++) {
      int index = step < contents.length ? step : random.nextInt(contents.length);
      if (step >= contents.length) {
        checkAndRelease(file, positions[index], contents[index]);
      }
      contents[index] = new byte[random.nextInt(30_000)];
      random.nextBytes(contents[index]);
      positions[index] = file.writeCopy(MemorySegment.ofArray(contents[index]), false);
    }
    byte[] largestContent = new byte[LIMIT_BYTES];

    assertThatThrownBy(() -> file.writeCopy(MemorySegment.ofArray(largestContent), false))
        .isInstanceOf(IOException.class);
    for (int index = 0; index < contents.length; index++) {
      checkAndRelease(file, positions[index], contents[index]);
    }
    checkAndRelease(
        file, file.writeCopy(MemorySegment.ofArray(largestContent), false), largestContent);
    file.deleteIfUnused();
  }

  @Test
  void exceedsBudgetOnlyOnRequest() throws IOException {
    EvictionFile file = new EvictionFile(directory.resolve("spill"), LIMIT_BYTES, 0);
    byte[] content = new byte[LIMIT_BYTES];
    MemorySegment oneByte = MemorySegment.ofArray(new byte[1]);

    long firstPosition = file.writeCopy(MemorySegment.ofArray(content), false);
    assertThatThrownBy(() -> file.writeCopy(oneByte, false))
        .isInstanceOf(EvictionDisk.BudgetExceededException.class);
    long[] reservePositions = new long[8];
    for (int index = 0; index < reservePositions.length; index++) {
      reservePositions[index] =
          file.writeCopy(MemorySegment.ofArray(content), /* mayUseReserve= */ true);
    }

    assertThatThrownBy(() -> file.writeCopy(oneByte, /* mayUseReserve= */ false))
        .isInstanceOf(EvictionDisk.BudgetExceededException.class);
    checkAndRelease(file, firstPosition, content);
    for (long position : reservePositions) {
      checkAndRelease(file, position, content);
    }
    file.deleteIfUnused();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, LIMIT_BYTES})
  void reserveEndsAtNinetyPercentOfDiskSpace(int budgetBytes) throws IOException {
    byte[] page = new byte[4096];
    AtomicLong usableBytes = new AtomicLong(1000L * page.length);
    EvictionFile file = new EvictionFile(createSpillPath(usableBytes), budgetBytes, 0);
    long[] positions = new long[900];
    for (int index = 0; index < positions.length; index++) {
      positions[index] = file.writeCopy(MemorySegment.ofArray(page), /* mayUseReserve= */ true);
      usableBytes.addAndGet(-page.length);
    }
    MemorySegment oneByte = MemorySegment.ofArray(new byte[1]);

    assertThatThrownBy(() -> file.writeCopy(oneByte, /* mayUseReserve= */ true))
        .isExactlyInstanceOf(IOException.class)
        .hasMessageContaining("too little free space");
    usableBytes.addAndGet(2L * page.length);
    checkAndRelease(file, file.writeCopy(oneByte, /* mayUseReserve= */ true), new byte[1]);
    for (long position : positions) {
      checkAndRelease(file, position, page);
    }
    file.deleteIfUnused();
  }

  @Test
  void prefersFreeSpaceWithinBudgetToBetterFitInReserve() throws IOException {
    EvictionFile file = new EvictionFile(directory.resolve("spill"), LIMIT_BYTES, 0);
    byte[] content = new byte[LIMIT_BYTES / 4];
    long[] positions = new long[6];
    for (int index = 0; index < positions.length; index++) {
      positions[index] = file.writeCopy(MemorySegment.ofArray(content), /* mayUseReserve= */ true);
    }
    for (int index : new int[] {0, 1, 4}) {
      checkAndRelease(file, positions[index], content);
    }

    long position = file.writeCopy(MemorySegment.ofArray(content), /* mayUseReserve= */ false);

    assertThat(position).isEqualTo(positions[0]);
    for (int index : new int[] {0, 2, 3, 5}) {
      checkAndRelease(file, positions[index], content);
    }
    file.deleteIfUnused();
  }

  @Test
  void readsCopiesWithinAcrossAndBeyondTheCacheSize() throws IOException {
    int size = 3 * 4096;
    EvictionFile file = new EvictionFile(directory.resolve("spill"), LIMIT_BYTES, size + 4096);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment buffer = arena.allocate(size, 4096);
      long[] positions = new long[4];
      for (int index = 0; index < positions.length; index++) {
        positions[index] = file.writeCopy(buffer.fill((byte) index), false);
      }

      for (int index = 0; index < positions.length; index++) {
        file.readCopy(positions[index], buffer);
        assertThat(buffer.toArray(ValueLayout.JAVA_BYTE)).containsOnly(index);
        file.releaseCopy(positions[index], size);
      }
    }
    file.deleteIfUnused();
  }

  @Test
  void staysOpenAfterInterrupt() throws IOException {
    EvictionFile file = new EvictionFile(directory.resolve("spill"), LIMIT_BYTES, 0);
    byte[] content = {1, 2, 3};

    Thread.currentThread().interrupt();
    long position = file.writeCopy(MemorySegment.ofArray(content), false);

    assertThat(Thread.interrupted()).isTrue();
    checkAndRelease(file, position, content);
    file.deleteIfUnused();
  }

  /** Returns a path whose directory reports {@code usableBytes} instead of the real free space. */
  private Path createSpillPath(AtomicLong usableBytes) {
    File stubDirectory =
        new File(directory.toString()) {
          @Override
          public long getUsableSpace() {
            return usableBytes.get();
          }
        };
    Path realPath = directory.resolve("spill");
    return (Path)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Path.class},
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "toAbsolutePath" -> proxy;
                  case "resolveSibling" ->
                      arguments[0].equals(".") ? proxy : method.invoke(realPath, arguments);
                  case "toFile" -> stubDirectory;
                  default -> method.invoke(realPath, arguments);
                });
  }

  private static void checkAndRelease(EvictionFile file, long position, byte[] expected)
      throws IOException {
    byte[] actual = new byte[expected.length];
    file.readCopy(position, MemorySegment.ofArray(actual));
    assertThat(actual).isEqualTo(expected);
    file.releaseCopy(position, expected.length);
  }
}
