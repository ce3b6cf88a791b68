package org.lorvik.api;

/** Identifies an array that each partition keeps across supersteps. */
public record PartitionArray<T extends NumberArray>(int index, Class<T> type) {}
