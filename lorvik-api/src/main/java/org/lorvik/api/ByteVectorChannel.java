package org.lorvik.api;

/** A handle from {@link Schema#addByteVectorChannel}. */
public record ByteVectorChannel(int index) implements Channel {}
