package org.lorvik.engine.program;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;

/** Gives an entry of a jar in memory a URL, through which ServiceLoader reads it. */
final class JarEntryHandler extends URLStreamHandler {
  private final byte[] content;

  JarEntryHandler(byte[] content) {
    this.content = content;
  }

  URL createUrl(String entryName) {
    try {
      return URL.of(new URI("lorvik-jar", null, "/" + entryName, null), this);
    } catch (URISyntaxException | MalformedURLException exception) {
      throw new IllegalArgumentException("jar entry " + entryName + " has no URL", exception);
    }
  }

  @Override
  protected URLConnection openConnection(URL entryUrl) {
    return new URLConnection(entryUrl) {
      @Override
      public void connect() {}

      @Override
      public InputStream getInputStream() {
        return new ByteArrayInputStream(content);
      }
    };
  }
}
