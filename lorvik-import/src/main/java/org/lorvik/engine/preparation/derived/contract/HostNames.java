package org.lorvik.engine.preparation.derived.contract;

import com.google.common.base.CharMatcher;
import com.google.common.net.InetAddresses;
import com.google.common.net.InternetDomainName;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Extracts hosts and registrable domains from ids. docs/derived-graphs.md has the rules. */
final class HostNames {
  private static final String PORT = "(?::\\d*+)?+";
  private static final Pattern URL =
      Pattern.compile(
          "(?:(?i:https?|ftp|wss?):[/\\\\]++|(?:[a-zA-Z][a-zA-Z0-9+.-]*+:)?+//)"
              + "(?:[^/\\\\?#@]*+@)*+(\\[[\\p{XDigit}:.]++]|[^/\\\\?#:\\[\\]<>^|"
              + " ]++)"
              + PORT
              + "(?:[/\\\\?#]|\\z)");
  private static final Pattern HOST =
      Pattern.compile("([-_.a-zA-Z0-9\\P{ASCII}]++)" + PORT + "(?:[/?#]|\\z)");
  private static final Set<String> ORIGINAL_TOP_LEVEL_DOMAINS =
      Set.of("com", "org", "net", "edu", "gov");

  /** The last labels of private networks, which the suffix list lacks. */
  private static final Set<String> PRIVATE_TOP_LEVEL_DOMAINS =
      Set.of(
          "corp",
          "example",
          "internal",
          "intranet",
          "invalid",
          "lan",
          "local",
          "localdomain",
          "localhost",
          "test");

  /** Replaces an invalid label. Only a wildcard rule of the suffix list matches it. */
  private static final String PLACEHOLDER_LABEL = "x-0";

  private static final Pattern DECIMAL_LAST_LABEL = Pattern.compile("\\.\\d++\\z");

  private static final int MAX_DOMAIN_LENGTH = 253;

  private HostNames() {}

  /** Returns the lower-case host of a URL or a host name, or null if {@code id} is neither. */
  static @Nullable String findHost(String id, boolean usesVersion6Rules) {
    Matcher matcher = URL.matcher(id);
    boolean isUrl = matcher.lookingAt();
    if (!isUrl && !matcher.usePattern(HOST).lookingAt()) {
      return null;
    }
    String text =
        usesVersion6Rules
            ? matcher.group(1).toLowerCase(Locale.ROOT)
            : HostSpellings.normalizeName(matcher.group(1));
    String host = text.endsWith(".") ? text.substring(0, text.length() - 1) : text;
    if (isUrl ? host.isEmpty() || host.endsWith(".") : !isHostName(host)) {
      return null;
    }
    return usesVersion6Rules ? host : HostSpellings.normalizeAddress(host);
  }

  /** Returns {@code host} itself if it is an IP address or a public suffix. */
  static String getRegistrableDomain(String host, boolean usesVersion6Rules) {
    if (host.startsWith("[")
        || (usesVersion6Rules
            ? DECIMAL_LAST_LABEL.matcher(host).find()
            : HostSpellings.endsWithNumber(host))) {
      return host;
    }
    InternetDomainName name = usesVersion6Rules ? parseValidSuffix(host) : parseName(host);
    // A top-level domain that the list lacks is a public suffix too.
    int suffixLabelCount =
        name.hasPublicSuffix() ? Objects.requireNonNull(name.publicSuffix()).parts().size() : 1;
    int dot = host.length();
    for (int label = 0; label <= suffixLabelCount && dot >= 0; label++) {
      dot = host.lastIndexOf('.', dot - 1);
    }
    return host.substring(dot + 1);
  }

  /**
   * Returns 1 if {@code id} suggests the reversed notation of {@code com.example.www}, -1 if it
   * contradicts it, and otherwise 0. A URL, such as {@code https://hr.acme.lab1/}, suggests it only
   * if {@link #isOnlyValidReversed} holds.
   */
  static int rateReversal(String id) {
    String host = findHost(id, /* usesVersion6Rules= */ false);
    if (host == null) {
      return -1;
    }
    if (HostSpellings.endsWithNumber(host)) {
      return 0;
    }
    String[] labels = host.split("\\.", -1);
    String last = labels[labels.length - 1];
    int firstRank = rankTopLevelDomain(labels[0]);
    int lastRank = PRIVATE_TOP_LEVEL_DOMAINS.contains(last) ? 1 : rankTopLevelDomain(last);
    if (firstRank == 0 || firstRank < lastRank) {
      return -1;
    }
    // Two labels are one domain in either notation.
    return firstRank > lastRank && labels.length > 2 && (!isUrl(id) || isOnlyValidReversed(id))
        ? 1
        : 0;
  }

  /** Returns whether the host of {@code id} has a top-level domain only at its start. */
  static boolean isOnlyValidReversed(String id) {
    String host = findHost(id, /* usesVersion6Rules= */ false);
    return host != null && (hasReversedWww(host) || hasReversedOriginalDomain(host));
  }

  /**
   * Returns whether {@code id}, with the host {@code host}, refuses its graph by itself. A crawl
   * has truncated links such as {@code http://edu.example.c}, so a URL needs the last label www.
   */
  static boolean provesReversal(String id, String host) {
    return hasReversedWww(host) || (hasReversedOriginalDomain(host) && !isUrl(id));
  }

  /** Matches {@code de.example.www}. */
  private static boolean hasReversedWww(String host) {
    return host.endsWith(".www")
        && hasThreeLabels(host)
        && rankTopLevelDomain(getFirstLabel(host)) > 0;
  }

  /** Matches {@code com.example.mail}. */
  private static boolean hasReversedOriginalDomain(String host) {
    if (!hasThreeLabels(host) || !ORIGINAL_TOP_LEVEL_DOMAINS.contains(getFirstLabel(host))) {
      return false;
    }
    String last = host.substring(host.lastIndexOf('.') + 1);
    return !HostSpellings.endsWithNumber(host)
        && !PRIVATE_TOP_LEVEL_DOMAINS.contains(last)
        && rankTopLevelDomain(last) == 0;
  }

  private static boolean hasThreeLabels(String host) {
    return host.indexOf('.') < host.lastIndexOf('.');
  }

  private static String getFirstLabel(String host) {
    return host.substring(0, host.indexOf('.'));
  }

  private static boolean isUrl(String id) {
    return URL.matcher(id).lookingAt();
  }

  private static int rankTopLevelDomain(String label) {
    if (ORIGINAL_TOP_LEVEL_DOMAINS.contains(label)) {
      return 2;
    }
    // A wildcard rule, such as *.ck, matches only with a further label.
    String name = PLACEHOLDER_LABEL + "." + label;
    return InternetDomainName.isValid(name) && InternetDomainName.from(name).hasPublicSuffix()
        ? 1
        : 0;
  }

  /** The library refuses a name with an invalid label, such as -a, but crawls have those. */
  private static InternetDomainName parseName(String host) {
    try {
      return InternetDomainName.from(host);
    } catch (IllegalArgumentException _) {
      String[] labels = host.split("\\.", -1);
      String name = "";
      for (int index = labels.length - 1; index >= 0; index--) {
        String suffix = name.isEmpty() ? "" : "." + name;
        String label = labels[index];
        boolean isValid =
            !label.isEmpty()
                && CharMatcher.anyOf("。．｡").matchesNoneOf(label)
                && InternetDomainName.isValid(label + suffix);
        String longerName = (isValid ? label : PLACEHOLDER_LABEL) + suffix;
        if (!InternetDomainName.isValid(longerName)) {
          break;
        }
        name = longerName;
      }
      return InternetDomainName.from(name);
    }
  }

  /** Omits leading labels until the name is valid, as release 950fe023 did. */
  private static InternetDomainName parseValidSuffix(String host) {
    int start =
        host.length() <= MAX_DOMAIN_LENGTH
            ? 0
            : host.indexOf('.', host.length() - MAX_DOMAIN_LENGTH - 1) + 1;
    while (!InternetDomainName.isValid(host.substring(start))) {
      start = host.indexOf('.', start) + 1;
      if (start == 0) {
        return InternetDomainName.from(PLACEHOLDER_LABEL);
      }
    }
    return InternetDomainName.from(host.substring(start));
  }

  /** Without a scheme, a single word or a number is more likely another kind of id. */
  private static boolean isHostName(String host) {
    return host.equals("localhost")
        || (host.indexOf('.') > 0
            && !host.contains("..")
            && !host.endsWith(".")
            && (!DECIMAL_LAST_LABEL.matcher(host).find() || InetAddresses.isInetAddress(host)));
  }
}
