package org.lorvik.engine.program;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLDecoder;
import java.net.URLStreamHandler;
import java.nio.charset.StandardCharsets;
import java.util.jar.JarEntry;

/** Gives URLs to the entries of a jar without a path. A relative URL inherits this handler. */
final class JarEntryHandler extends URLStreamHandler {
  private final VerifiedJar jar;

  JarEntryHandler(VerifiedJar jar) {
    this.jar = jar;
  }

  URL createUrl(String entryName) {
    try {
      return URL.of(new URI("lorvik-jar", null, "/" + entryName, null), this);
    } catch (URISyntaxException | MalformedURLException exception) {
      throw new IllegalArgumentException("jar entry " + entryName + " has no URL", exception);
    }
  }

  @Override
  protected URLConnection openConnection(URL entryUrl) throws IOException {
    // URLDecoder would decode "+" as a space.
    String name = URLDecoder.decode(entryUrl.getPath().replace("+", "%2B"), StandardCharsets.UTF_8);
    JarEntry entry = jar.findEntry(name.replaceFirst("^/", ""));
    if (entry == null) {
      throw new FileNotFoundException("the jar has no entry " + name);
    }
    return new URLConnection(entryUrl) {
      @Override
      public void connect() {}

      @Override
      public InputStream getInputStream() throws IOException {
        return jar.openEntry(entry);
      }
    };
  }
}
