package org.lorvik.storage;

/**
 * A move that any process can complete, and that takes effect at most once.
 *
 * @param name the file's name in the source and target directories
 * @param token identifies an S3 upload. It is empty for a rename, or if the file is already moved.
 */
public record PreparedMove(String name, String token) {}
