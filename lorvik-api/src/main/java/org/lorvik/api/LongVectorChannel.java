package org.lorvik.api;

/** A handle from {@link Schema#addLongVectorChannel}. */
public record LongVectorChannel(int index) implements Channel {}
