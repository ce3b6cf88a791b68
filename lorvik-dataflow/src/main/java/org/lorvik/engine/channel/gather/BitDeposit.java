package org.lorvik.engine.channel.gather;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Whether this processor executes {@link Long#expand} in a few cycles, and its replacement by
 * shifts.
 */
final class BitDeposit {
  static final boolean IS_FAST = isFast(readProcessorLines());

  // Earlier AMD processors have the instruction only as microcode.
  private static final int ZEN_3_FAMILY = 25;

  /** The lowest bit of each of a word's four lanes. */
  static final long QUAD_UNITS = 0x0001_0001_0001_0001L;

  /** The same for two lanes. */
  static final long PAIR_UNITS = 0x0000_0001_0000_0001L;

  static final long LOW_HALF = 0xffff_ffffL;
  private static final long LOW_QUARTERS = 0x0000_ffff_0000_ffffL;

  private BitDeposit() {}

  /** Moves the lowest four fields of {@code width} bits to the four lanes of a word. */
  static long spreadQuad(long fields, int width) {
    long pairs = (fields & LOW_HALF) | fields >>> (2 * width) << Integer.SIZE;
    long quad = (pairs & LOW_QUARTERS) | (pairs >>> width & LOW_QUARTERS) << Character.SIZE;
    return quad & ((QUAD_UNITS << width) - QUAD_UNITS);
  }

  /** Moves the lowest two fields of {@code width} bits to the halves of a word, without a mask. */
  static long spreadPair(long fields, int width) {
    return (fields & LOW_HALF) | fields >>> width << Integer.SIZE;
  }

  /** Takes the lines of one processor in /proc/cpuinfo. */
  static boolean isFast(List<String> lines) {
    String family = findValue(lines, "cpu family");
    return findValue(lines, "flags").contains("bmi2")
        && (findValue(lines, "vendor_id").equals("GenuineIntel")
            || (family.matches("\\d{1,4}") && Integer.parseInt(family) >= ZEN_3_FAMILY));
  }

  private static String findValue(List<String> lines, String key) {
    return lines.stream()
        .filter(line -> line.startsWith(key))
        .map(line -> line.substring(line.indexOf(':') + 1).strip())
        .findFirst()
        .orElse("");
  }

  private static List<String> readProcessorLines() {
    try (Stream<String> lines = Files.lines(Path.of("/proc/cpuinfo"))) {
      return lines.takeWhile(line -> !line.isEmpty()).toList();
    } catch (IOException | UncheckedIOException _) {
      return List.of();
    }
  }
}
