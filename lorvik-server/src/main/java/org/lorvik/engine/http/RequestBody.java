package org.lorvik.engine.http;

import static java.net.HttpURLConnection.HTTP_ENTITY_TOO_LARGE;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** A request's body, which throws status 413 once it is known to exceed a limit. */
final class RequestBody extends InputStream {
  private final InputStream input;
  private final long maxBytes;
  private long byteCount;

  RequestBody(HttpExchange exchange, long maxBytes) {
    this.input = exchange.getRequestBody();
    this.maxBytes = maxBytes;
    String declaredLength = exchange.getRequestHeaders().getFirst("Content-Length");
    if (declaredLength != null) {
      checkLength(Long.parseLong(declaredLength));
    }
  }

  @Override
  public int read() throws IOException {
    byte[] bytes = readNBytes(1);
    return bytes.length == 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    int readCount = input.read(bytes, offset, length);
    byteCount += Math.max(0, readCount);
    checkLength(byteCount);
    return readCount;
  }

  /** Skips the rest, because a client that is still sending would miss the response. */
  @Override
  public void close() throws IOException {
    transferTo(OutputStream.nullOutputStream());
  }

  private void checkLength(long length) {
    if (length > maxBytes) {
      throw new HttpStatusException(
          HTTP_ENTITY_TOO_LARGE, "the request body exceeds the limit of " + maxBytes + " bytes");
    }
  }
}
