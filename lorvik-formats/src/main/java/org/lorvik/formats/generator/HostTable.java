package org.lorvik.formats.generator;

import java.util.Arrays;

/**
 * Divides pages into hosts, which are ranges of page indexes. Every size class has the same page
 * count, so host sizes follow Zipf's law, and a page's host is computed without a table of hosts.
 */
final class HostTable {
  private static final int MIN_HOST_SIZE = 8;
  private static final int MAX_HOST_SIZE = 4_000_000;
  private static final int CLASS_COUNT = 48;

  /** Hosts are numbered from 0 in page order. */
  record Host(long number, long firstPage, int size) {}

  private final long pageCount;
  private final long classPageCount;
  private final int[] hostSizes;
  // By size class, and then the host count.
  private final long[] firstHostNumbers;

  HostTable(long pageCount) {
    this.pageCount = pageCount;
    this.classPageCount = Math.max(MIN_HOST_SIZE, Math.ceilDiv(pageCount, CLASS_COUNT));
    this.hostSizes = new int[(int) Math.ceilDiv(pageCount, classPageCount)];
    this.firstHostNumbers = new long[hostSizes.length + 1];
    double sizeRatio = (double) Math.min(MAX_HOST_SIZE, classPageCount) / MIN_HOST_SIZE;
    for (int sizeClass = 0; sizeClass < hostSizes.length; sizeClass++) {
      hostSizes[sizeClass] =
          (int) (MIN_HOST_SIZE * StrictMath.pow(sizeRatio, sizeClass / (CLASS_COUNT - 1.0)));
      firstHostNumbers[sizeClass + 1] =
          firstHostNumbers[sizeClass]
              + Math.ceilDiv(
                  getClassEnd(sizeClass) - sizeClass * classPageCount, hostSizes[sizeClass]);
    }
  }

  long getHostCount() {
    return firstHostNumbers[hostSizes.length];
  }

  Host findHost(long page) {
    int sizeClass = (int) (page / classPageCount);
    return createHost(sizeClass, page % classPageCount / hostSizes[sizeClass]);
  }

  Host getHost(long number) {
    int position = Arrays.binarySearch(firstHostNumbers, number);
    int sizeClass = position >= 0 ? position : -position - 2;
    return createHost(sizeClass, number - firstHostNumbers[sizeClass]);
  }

  private Host createHost(int sizeClass, long index) {
    long firstPage = sizeClass * classPageCount + index * hostSizes[sizeClass];
    return new Host(
        firstHostNumbers[sizeClass] + index,
        firstPage,
        (int) Math.min(hostSizes[sizeClass], getClassEnd(sizeClass) - firstPage));
  }

  private long getClassEnd(int sizeClass) {
    return Math.min(pageCount, (sizeClass + 1) * classPageCount);
  }
}
