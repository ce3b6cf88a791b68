package org.lorvik.engine.program;

import java.io.IOException;
import java.io.InputStream;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;

/** Gives an entry of a jar without a path a URL, through which ServiceLoader reads it. */
final class JarEntryHandler extends URLStreamHandler {
  private final JarFile jar;
  private final JarEntry entry;

  JarEntryHandler(JarFile jar, JarEntry entry) {
    this.jar = jar;
    this.entry = entry;
  }

  URL createUrl() {
    try {
      return URL.of(new URI("lorvik-jar", null, "/" + entry.getName(), null), this);
    } catch (URISyntaxException | MalformedURLException exception) {
      throw new IllegalArgumentException("jar entry " + entry.getName() + " has no URL", exception);
    }
  }

  @Override
  protected URLConnection openConnection(URL entryUrl) {
    return new URLConnection(entryUrl) {
      @Override
      public void connect() {}

      @Override
      public InputStream getInputStream() throws IOException {
        return jar.getInputStream(entry);
      }
    };
  }
}
