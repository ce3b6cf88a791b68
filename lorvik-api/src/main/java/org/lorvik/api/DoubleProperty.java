package org.lorvik.api;

/** A handle from {@link Schema#addDoubleProperty}. */
public record DoubleProperty(int index) {}
