package org.lorvik.api;

/** A handle from {@link Schema#addLongChannel}. */
public record LongChannel(int index) implements Channel {}
