package org.lorvik.api;

/** A handle from {@link Schema#addDoubleGlobal}. */
public record DoubleGlobal(int index) {}
