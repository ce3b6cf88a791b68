package org.lorvik.api;

/** A handle from {@link Schema#addLongAggregator}. */
public record LongAggregator(int index) {}
