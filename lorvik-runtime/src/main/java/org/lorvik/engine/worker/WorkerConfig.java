package org.lorvik.engine.worker;

import org.lorvik.engine.proto.WorkerInfo;

/**
 * A worker's fixed settings.
 *
 * @param info what it registers with, except for the incarnation
 * @param logBudgetBytes the disk space of its message log, half of which is reserved for redo
 */
public record WorkerConfig(WorkerInfo info, long logBudgetBytes) {}
