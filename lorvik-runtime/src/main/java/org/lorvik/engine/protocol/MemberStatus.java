package org.lorvik.engine.protocol;

/**
 * A coordinator as this member last saw it. An unknown pid is 0, and an unknown version is empty.
 */
public record MemberStatus(
    String id, long pid, boolean isLeader, boolean isAlive, String version) {}
