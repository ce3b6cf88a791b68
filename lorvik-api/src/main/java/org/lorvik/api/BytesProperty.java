package org.lorvik.api;

/** A handle from {@link Schema#addBytesProperty}. */
public record BytesProperty(int index) {}
