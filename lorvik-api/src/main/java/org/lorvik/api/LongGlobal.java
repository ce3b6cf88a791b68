package org.lorvik.api;

/** A handle from {@link Schema#addLongGlobal}. */
public record LongGlobal(int index) {}
