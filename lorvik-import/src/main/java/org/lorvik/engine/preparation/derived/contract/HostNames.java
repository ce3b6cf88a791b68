package org.lorvik.engine.preparation.derived.contract;

import com.google.common.net.InetAddresses;
import com.google.common.net.InternetDomainName;
import java.net.URL;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Extracts hosts and registrable domains from ids. docs/derived-graphs.md has the rules. */
final class HostNames {
  private static final String PORT = "(?::\\d*+)?+";
  private static final Pattern URL =
      Pattern.compile(
          "(?:[a-zA-Z][a-zA-Z0-9+.-]*+:)?+//(?:[^/\\\\?#@]*+@)*+(\\[[\\p{XDigit}:.]++]|[^/\\\\?#:\\[\\]<>^|"
              + " ]++)"
              + PORT
              + "(?:[/\\\\?#]|\\z)");
  private static final Pattern HOST =
      Pattern.compile("([-_.a-zA-Z0-9\\P{ASCII}]++)" + PORT + "(?:[/?#]|\\z)");
  private static final Pattern NUMERIC_LAST_LABEL = Pattern.compile("\\.\\d++\\z");
  private static final int MAX_DOMAIN_LENGTH = 253;

  private HostNames() {}

  /** Returns the lower-case host of a URL or a host name, or null if {@code id} is neither. */
  static @Nullable String findHost(String id) {
    Matcher matcher = URL.matcher(id);
    boolean isUrl = matcher.lookingAt();
    if (!isUrl && !matcher.usePattern(HOST).lookingAt()) {
      return null;
    }
    String text = matcher.group(1).toLowerCase(Locale.ROOT);
    String host = text.endsWith(".") ? text.substring(0, text.length() - 1) : text;
    return (isUrl ? !host.isEmpty() && !host.endsWith(".") : isHostName(host)) ? host : null;
  }

  /** Returns {@code host} itself if it is an IP address or a public suffix. */
  static String getRegistrableDomain(String host) {
    if (host.startsWith("[") || NUMERIC_LAST_LABEL.matcher(host).find()) {
      return host;
    }
    // The library refuses a name with an invalid label, such as -a, but crawls have those.
    int start =
        host.length() <= MAX_DOMAIN_LENGTH
            ? 0
            : host.indexOf('.', host.length() - MAX_DOMAIN_LENGTH - 1) + 1;
    int suffixLabelCount = 1;
    do {
      try {
        InternetDomainName name = InternetDomainName.from(host.substring(start));
        // A top-level domain that the list lacks is a public suffix too.
        suffixLabelCount =
            name.hasPublicSuffix() ? Objects.requireNonNull(name.publicSuffix()).parts().size() : 1;
        break;
      } catch (IllegalArgumentException _) {
        start = host.indexOf('.', start) + 1;
      }
    } while (start > 0);
    int dot = host.length();
    for (int label = 0; label <= suffixLabelCount && dot >= 0; label++) {
      dot = host.lastIndexOf('.', dot - 1);
    }
    return host.substring(dot + 1);
  }

  /** Without a scheme, a single word or a number is more likely another kind of id. */
  private static boolean isHostName(String host) {
    return host.equals("localhost")
        || (host.indexOf('.') > 0
            && !host.contains("..")
            && !host.endsWith(".")
            && (!NUMERIC_LAST_LABEL.matcher(host).find() || InetAddresses.isInetAddress(host)));
  }
}
