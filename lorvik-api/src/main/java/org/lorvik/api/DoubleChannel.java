package org.lorvik.api;

/** A handle from {@link Schema#addDoubleChannel}. */
public record DoubleChannel(int index) implements Channel {}
