package org.lorvik.engine.worker;

import org.jspecify.annotations.Nullable;
import org.lorvik.engine.proto.ProcessExit;
import org.lorvik.engine.proto.WorkerInfo;

/**
 * A worker's fixed settings.
 *
 * @param info what it registers with, except for the incarnation
 * @param logBudgetBytes the disk space of its message log, half of which is reserved for redo
 * @param previousExit the exit of the last process with its data directory, if that is known
 */
public record WorkerConfig(
    WorkerInfo info, long logBudgetBytes, @Nullable ProcessExit previousExit) {}
