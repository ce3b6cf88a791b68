package org.lorvik.engine.http;

import static java.net.HttpURLConnection.HTTP_OK;

import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The dashboard's static files. They contain no cluster data, so they need no token. */
final class DashboardFiles {
  private static final Pattern PATH = Pattern.compile("/dashboard/([a-z-]+\\.(html|js|css|svg))");
  private static final Map<String, String> CONTENT_TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "svg", "image/svg+xml");

  private DashboardFiles() {}

  static Optional<HttpResponse> findFile(String path) throws IOException {
    Matcher matcher = PATH.matcher(path.equals("/") ? "/dashboard/index.html" : path);
    if (!matcher.matches()) {
      return Optional.empty();
    }
    try (InputStream input =
        DashboardFiles.class.getResourceAsStream("dashboard/" + matcher.group(1))) {
      String contentType = Objects.requireNonNull(CONTENT_TYPES.get(matcher.group(2)));
      return input == null
          ? Optional.empty()
          : Optional.of(new HttpResponse(HTTP_OK, contentType, input.readAllBytes()));
    }
  }
}
