package org.lorvik.api;

/** A handle from {@link Schema#addDoubleAggregator}. */
public record DoubleAggregator(int index) {}
