package org.lorvik.testing.faults;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Time series of resource use. Jobs and log compaction make a series oscillate, but only a leak
 * raises its minimum. So the minimum of its last third is compared with that of its middle third.
 */
final class ResourceUsage {
  /** A measured quantity, with the growth of its minimum that still counts as flat. */
  enum Resource {
    THREADS(4),
    FILE_DESCRIPTORS(8),
    MEMORY_MAPPINGS(32),
    LIVE_HEAP_BYTES(2 << 20),
    ANONYMOUS_RESIDENT_BYTES(32 << 20),
    FILES(8),
    FILE_BYTES(8 << 20);

    private final long tolerance;

    Resource(long tolerance) {
      this.tolerance = tolerance;
    }
  }

  /** The samples of one resource of one process or directory, in time order. */
  record Series(String owner, Resource resource, List<Long> values) {
    /** Returns the minimum of each third. */
    List<Long> computeMinima() {
      int count = values.size();
      if (count < 3) {
        throw new IllegalStateException(
            "%s of %s needs 3 samples, but has %d".formatted(resource, owner, count));
      }
      return List.of(
          Collections.min(values.subList(0, count / 3)),
          Collections.min(values.subList(count / 3, 2 * count / 3)),
          Collections.min(values.subList(2 * count / 3, count)));
    }

    boolean isFlat() {
      List<Long> minima = computeMinima();
      return minima.get(2) - minima.get(1) <= resource.tolerance;
    }
  }

  private final Map<String, Series> seriesByName = new TreeMap<>();

  void addSample(String owner, Resource resource, long value) {
    seriesByName
        .computeIfAbsent(
            owner + " " + resource, _ -> new Series(owner, resource, new ArrayList<>()))
        .values()
        .add(value);
  }

  List<Series> listSeries() {
    return List.copyOf(seriesByName.values());
  }
}
