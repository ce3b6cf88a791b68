package org.lorvik.formats.output;

import java.io.Flushable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import org.lorvik.formats.EdgeSink;

/** Writes {@code source<TAB>target[<TAB>weight]} lines. Call {@link #flush} after the last edge. */
public final class EdgeListWriter implements EdgeSink, Flushable {
  private final OutputStream output;
  private final TextOutput text;
  private final boolean weighted;

  public EdgeListWriter(OutputStream output, boolean weighted) {
    this.output = output;
    this.text = new TextOutput(output);
    this.weighted = weighted;
  }

  /** Throws {@link UncheckedIOException} if the stream fails. */
  @Override
  public void addEdge(long source, long target, double weight) {
    text.appendLong(source);
    text.appendCharacter('\t');
    text.appendLong(target);
    if (weighted) {
      text.appendCharacter('\t');
      text.appendDouble(weight);
    }
    try {
      text.endLine();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public void addVertex(long id) {
    throw new UnsupportedOperationException("an edge list cannot hold the isolated vertex " + id);
  }

  @Override
  public void flush() throws IOException {
    text.writeBuffer();
    output.flush();
  }
}
