package org.lorvik.engine.compute;

/** Takes the sendToNeighbors calls of an outbox that does not keep them in a column. */
public interface SenderSink {
  void addSender(int vertex, long value);
}
