package org.lorvik.api;

/** A handle from {@link Schema#addLongProperty}. */
public record LongProperty(int index) {}
