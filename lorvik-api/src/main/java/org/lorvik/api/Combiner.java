package org.lorvik.api;

/**
 * Reduces messages or aggregator contributions. The engine applies it in a fixed order. A sum of
 * longs wraps on overflow, and the result for doubles is NaN if any value is, except on a monotone
 * channel.
 */
public enum Combiner {
  SUM,
  MIN,
  MAX
}
