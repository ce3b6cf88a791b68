package org.lorvik.engine.process;

/** The host and listening ports of one coordinator. */
public record CoordinatorAddress(
    String id, String host, int workerPort, int raftPort, int httpPort) {}
