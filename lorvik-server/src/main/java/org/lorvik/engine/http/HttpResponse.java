package org.lorvik.engine.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.lorvik.client.Json;

/** A response's status and body. */
record HttpResponse(int status, String contentType, byte[] body) {
  static HttpResponse createJson(int status, Object document) {
    return new HttpResponse(
        status, "application/json", (Json.GSON.toJson(document) + "\n").getBytes(UTF_8));
  }
}
