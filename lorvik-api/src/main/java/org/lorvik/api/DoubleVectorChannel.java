package org.lorvik.api;

/** A handle from {@link Schema#addDoubleVectorChannel}. */
public record DoubleVectorChannel(int index) implements Channel {}
