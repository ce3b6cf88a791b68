package org.lorvik.formats.generator;

import java.util.HexFormat;
import java.util.List;

/** The prefixed ids and URLs of a generated crawl. URLs sort like their prefixed ids. */
public final class PageIds {
  private static final int OFFSET_BIT_COUNT = 24;
  private static final int OFFSET_DIGIT_COUNT = 6;
  private static final int HOST_DIGIT_COUNT = 10;
  private static final String URL_PREFIX = "https://www.";
  private static final Permutation HOST_HASHES =
      new Permutation(1L << (Long.SIZE - OFFSET_BIT_COUNT), SplitMix.INCREMENT);
  private static final List<String> WORDS =
      List.of("news", "archive", "products", "en", "blog", "category", "forum", "documentation");

  private PageIds() {}

  /** Returns an id with a hash of the host in the high bits, and the page's offset in the rest. */
  static long createPrefixedId(long hostNumber, long offset) {
    return HOST_HASHES.mapIndex(hostNumber) << OFFSET_BIT_COUNT | offset;
  }

  /** Returns a URL of 50 to 100 characters. */
  public static String formatUrl(long prefixedId) {
    String digits = HexFormat.of().toHexDigits(prefixedId ^ Long.MIN_VALUE);
    return URL_PREFIX
        + digits.substring(0, HOST_DIGIT_COUNT)
        + "-"
        + selectWord(prefixedId >>> OFFSET_BIT_COUNT)
        + ".example/"
        + digits.substring(HOST_DIGIT_COUNT)
        + "/"
        + selectWord(prefixedId >>> 8)
        + "/"
        + selectWord(prefixedId)
        + "-"
        + Long.toString(SplitMix.mixBits(~prefixedId) >>> 36, Character.MAX_RADIX)
        + ".html";
  }

  /** Returns the prefixed id of a URL from {@link #formatUrl}, and throws for other text. */
  public static long parseUrl(String url) {
    int hostStart = URL_PREFIX.length();
    int pathStart = url.indexOf('/', hostStart) + 1;
    long host = HexFormat.fromHexDigitsToLong(url, hostStart, hostStart + HOST_DIGIT_COUNT);
    long offset = HexFormat.fromHexDigitsToLong(url, pathStart, pathStart + OFFSET_DIGIT_COUNT);
    long id = (host << OFFSET_BIT_COUNT | offset) ^ Long.MIN_VALUE;
    if (!formatUrl(id).equals(url)) {
      throw new IllegalArgumentException("'" + url + "' is not a generated URL");
    }
    return id;
  }

  private static String selectWord(long key) {
    return WORDS.get((int) SplitMix.scaleBits(SplitMix.mixBits(key), WORDS.size()));
  }
}
