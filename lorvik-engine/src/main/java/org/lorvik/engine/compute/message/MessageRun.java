package org.lorvik.engine.compute.message;

/** A view of {@code count} messages, whose keys and values are two off-heap arrays of longs. */
public record MessageRun(long keys, long values, int count) {}
