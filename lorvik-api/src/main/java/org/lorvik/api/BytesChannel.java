package org.lorvik.api;

/** A handle from {@link Schema#addBytesChannel}. */
public record BytesChannel(int index) implements Channel {}
