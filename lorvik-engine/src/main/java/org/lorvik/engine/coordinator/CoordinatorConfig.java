package org.lorvik.engine.coordinator;

/**
 * A coordinator's fixed settings.
 *
 * @param storageLocation holds the cluster's checkpoints and temporary files
 * @param heartbeatTimeoutMillis the silence after which a worker is evicted
 */
public record CoordinatorConfig(String storageLocation, long heartbeatTimeoutMillis) {}
