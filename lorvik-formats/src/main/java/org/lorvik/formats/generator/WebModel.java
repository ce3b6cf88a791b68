package org.lorvik.formats.generator;

/**
 * A model of a web crawl, in which a host is a range of ids within one chunk.
 *
 * <p>Every page but page 0 has a discovery link from an earlier page, so page 0 reaches all pages.
 * The other links are divided among the pages by power-law weights. See
 * journal/graph-generators.md.
 */
final class WebModel implements GraphModel {
  private static final int DANGLING_PERCENT = 18;
  private static final double INTERNAL_LINK_FRACTION = 0.89;
  private static final double TOP_HUB_FRACTION = 0.035;
  private static final int MIN_HOST_SIZE = 24;
  private static final int MAX_HOST_SIZE = 50_000;
  private static final int MAX_LINK_WEIGHT = 30_000;

  private final long pageCount;
  private final long linkCount;
  private final long seed;
  private final int chunkCount;
  private final int maxHostSize;
  private final int hubOctaveCount;
  private final double hubLinkFraction;

  WebModel(long vertexCount, long edgeCount, long seed) {
    this.pageCount = Math.min(vertexCount, edgeCount + 1);
    this.linkCount = edgeCount - (pageCount - 1);
    this.seed = seed;
    this.chunkCount = (int) Math.min(pageCount, Math.ceilDiv(edgeCount, CHUNK_EDGE_COUNT));
    // The first page of a larger host would have more in-links than the top hub.
    this.maxHostSize = Math.clamp(pageCount / 25, MIN_HOST_SIZE, MAX_HOST_SIZE);
    this.hubOctaveCount = Long.SIZE - Long.numberOfLeadingZeros(pageCount);
    double externalLinksPerPage = 0.15 * linkCount / pageCount;
    this.hubLinkFraction = TOP_HUB_FRACTION * hubOctaveCount / Math.max(1, externalLinksPerPage);
  }

  @Override
  public int getChunkCount() {
    return chunkCount;
  }

  @Override
  public void generateChunk(int chunkIndex, SplitMix random, EdgeConsumer consumer) {
    new Chunk(chunkIndex, random, consumer).generateHosts();
  }

  @Override
  public long getFirstSource(int chunkIndex) {
    return getChunkStart(pageCount, chunkIndex);
  }

  private boolean isDangling(long page) {
    return page != 0 && (SplitMix.computeHash(seed, page) & 0xFFFF) < 655 * DANGLING_PERCENT;
  }

  /** Returns a weight with a Lomax distribution of shape 2, or 0 for a dangling page. */
  private long getLinkWeight(long page) {
    double fraction = SplitMix.toFraction(SplitMix.computeHash(seed, page));
    return isDangling(page) ? 0 : (long) Math.min(MAX_LINK_WEIGHT, 160 / Math.sqrt(fraction) - 140);
  }

  private final class Chunk {
    private final int chunkIndex;
    private final SplitMix random;
    private final EdgeConsumer consumer;

    /** Per page of the host, the last page that linked to it, plus 1. Prevents parallel edges. */
    private final long[] lastSources = new long[maxHostSize];

    private long hostStart;
    private int hostSize;

    Chunk(int chunkIndex, SplitMix random, EdgeConsumer consumer) {
      this.chunkIndex = chunkIndex;
      this.random = random;
      this.consumer = consumer;
    }

    void generateHosts() {
      long start = getChunkStart(pageCount, chunkIndex);
      long end = getChunkStart(pageCount, chunkIndex + 1);
      Apportionment links = new Apportionment(getChunkShare(linkCount, chunkIndex));
      for (long page = start; page < end; page++) {
        links.addWeight(getLinkWeight(page));
      }
      hostStart = start;
      for (long page = start; page < end; page++) {
        if (page == hostStart + hostSize) {
          hostStart = page;
          double size = MIN_HOST_SIZE / SplitMix.toFraction(random.nextLong());
          hostSize = (int) Math.min(Math.min(size, maxHostSize), (double) (end - page));
        }
        if (page > 0) {
          consumer.addEdge(drawDiscoverer(page), page);
        }
        long degree = links.takeShare(getLinkWeight(page));
        for (long index = 0; index < degree; index++) {
          consumer.addEdge(page, drawTarget(page));
        }
      }
    }

    /** Draws an earlier page that has out-links, from the same host if it has one. */
    private long drawDiscoverer(long page) {
      for (int attempt = 0; ; attempt++) {
        long first = page > hostStart && attempt < 4 ? hostStart : 0;
        long candidate = first + random.nextLong(page - first);
        if (!isDangling(candidate)) {
          return candidate;
        }
      }
    }

    private long drawTarget(long page) {
      long bits = random.nextLong();
      if ((bits >>> 16 & 0xFFF) < (int) (INTERNAL_LINK_FRACTION * 0x1000)) {
        // Half of the links go to the host's first pages, and half to the source's neighbours.
        long rank =
            SplitMix.drawZipfRank(bits, Integer.SIZE - Integer.numberOfLeadingZeros(hostSize) - 1);
        long signMask = -(bits >>> 28 & 1);
        long neighborIndex = page - hostStart + ((rank + 1) ^ signMask) - signMask;
        long index = rank ^ ((rank ^ neighborIndex) & -(bits >>> 29 & 1));
        for (int attempt = 0; attempt < 4; attempt++) {
          if (index >= 0 && index < hostSize && lastSources[(int) index] != page + 1) {
            lastSources[(int) index] = page + 1;
            return hostStart + index;
          }
          index = random.nextLong(hostSize);
        }
      }
      long targetBits = random.nextLong();
      if (SplitMix.toFraction(random.nextLong()) < hubLinkFraction) {
        targetBits = SplitMix.computeHash(~seed, SplitMix.drawZipfRank(targetBits, hubOctaveCount));
      }
      return SplitMix.scaleBits(targetBits, pageCount);
    }
  }
}
