package org.lorvik.storage.hdfs;

import org.apache.hadoop.shaded.javax.ws.rs.core.Application;
import org.apache.hadoop.shaded.javax.ws.rs.core.Link;
import org.apache.hadoop.shaded.javax.ws.rs.core.MediaType;
import org.apache.hadoop.shaded.javax.ws.rs.core.Response;
import org.apache.hadoop.shaded.javax.ws.rs.core.UriBuilder;
import org.apache.hadoop.shaded.javax.ws.rs.core.Variant;
import org.apache.hadoop.shaded.javax.ws.rs.ext.RuntimeDelegate;

/**
 * The part of a JAX-RS runtime that Hadoop's WebHDFS client needs: it parses the content type of
 * each response. Hadoop's client jars have the API, but no runtime.
 */
final class MediaTypeRuntime extends RuntimeDelegate {
  private MediaTypeRuntime() {}

  /** Keeps a complete runtime that the plugin directory provides. */
  static void installIfAbsent() {
    try {
      var _ = RuntimeDelegate.getInstance();
    } catch (RuntimeException _) {
      RuntimeDelegate.setInstance(new MediaTypeRuntime());
    }
  }

  @Override
  public <T> HeaderDelegate<T> createHeaderDelegate(Class<T> type) {
    return new HeaderDelegate<>() {
      @Override
      public T fromString(String header) {
        String[] names = header.replaceFirst(";.*", "").strip().split("/", 2);
        return type.cast(new MediaType(names[0], names.length == 2 ? names[1] : ""));
      }

      @Override
      public String toString(T value) {
        MediaType mediaType = (MediaType) value;
        return mediaType.getType() + "/" + mediaType.getSubtype();
      }
    };
  }

  @Override
  public UriBuilder createUriBuilder() {
    throw createUnsupportedException();
  }

  @Override
  public Response.ResponseBuilder createResponseBuilder() {
    throw createUnsupportedException();
  }

  @Override
  public Variant.VariantListBuilder createVariantListBuilder() {
    throw createUnsupportedException();
  }

  @Override
  public <T> T createEndpoint(Application application, Class<T> endpointType) {
    throw createUnsupportedException();
  }

  @Override
  public Link.Builder createLinkBuilder() {
    throw createUnsupportedException();
  }

  private static UnsupportedOperationException createUnsupportedException() {
    return new UnsupportedOperationException("the plugins directory has no JAX-RS runtime");
  }
}
