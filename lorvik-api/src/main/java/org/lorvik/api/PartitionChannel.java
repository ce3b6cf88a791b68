package org.lorvik.api;

/** Identifies a channel of longs from partition to partition. */
public record PartitionChannel(int index) {}
