package org.lorvik.api;

/** Reduces messages or aggregator contributions. The engine applies it in a fixed order. */
public enum Combiner {
  SUM,
  MIN,
  MAX
}
