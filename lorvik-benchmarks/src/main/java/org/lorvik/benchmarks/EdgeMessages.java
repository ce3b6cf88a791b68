package org.lorvik.benchmarks;

import org.lorvik.api.ChannelOptions;
import org.lorvik.api.LongChannel;
import org.lorvik.api.LongMessages;
import org.lorvik.api.LongProperty;
import org.lorvik.api.Parameters;
import org.lorvik.api.Schema;
import org.lorvik.api.Vertex;
import org.lorvik.api.VertexProgram;

/** Sends a different message along every edge in each superstep, without a combiner. */
public final class EdgeMessages implements VertexProgram {
  private final LongProperty hash;
  private final LongChannel channel;
  private final long iterationCount;

  /** Reads {@code iterations}. */
  public EdgeMessages(Schema schema, Parameters parameters) {
    iterationCount = parameters.getLong("iterations");
    hash = schema.addLongProperty("hash");
    channel = schema.addLongChannel("hashes", ChannelOptions.toVertices());
  }

  @Override
  public void computeVertex(Vertex vertex) {
    // The hash depends on the order of the messages, and does not compress.
    long newHash = vertex.getId() * 0x9e3779b97f4a7c15L;
    LongMessages messages = vertex.getMessages(channel);
    for (int index = 0; index < messages.getCount(); index++) {
      newHash = 31 * newHash + messages.getLong(index);
    }
    vertex.setValue(hash, newHash);
    if (vertex.getSuperstep() == iterationCount) {
      vertex.voteToHalt();
      return;
    }
    for (int edge = 0; edge < vertex.getOutDegree(); edge++) {
      vertex.sendAlongEdge(channel, edge, (newHash >>> 2) + edge);
    }
  }
}
