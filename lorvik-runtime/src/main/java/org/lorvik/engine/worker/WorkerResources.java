package org.lorvik.engine.worker;

import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.lorvik.engine.job.ParallelExecutor;
import org.lorvik.engine.job.StageRunner;
import org.lorvik.engine.log.LogDisk;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.program.ProgramClass;
import org.lorvik.engine.proto.ProgramHeap;
import org.lorvik.engine.protocol.IoMonitor;
import org.lorvik.engine.protocol.ShuffleDisk;
import org.lorvik.storage.Storage;

/** What a worker's background operations use. */
public record WorkerResources(
    Storage storage,
    LogDisk logDisk,
    LogDisk replicaLogDisk,
    ShuffleDisk shuffleDisk,
    IoMonitor ioMonitor,
    StageRunner stageRunner,
    BufferManager bufferManager,
    ParallelExecutor executor,
    Runnable garbageCollector,
    Predicate<ProgramHeap> fitsFreeHeap,
    ProgramClass.Loader programLoader,
    IntSupplier stealPercent) {
  WorkerResources withStorage(Storage newStorage) {
    return new WorkerResources(
        newStorage,
        logDisk,
        replicaLogDisk,
        shuffleDisk,
        ioMonitor,
        stageRunner,
        bufferManager,
        executor,
        garbageCollector,
        fitsFreeHeap,
        programLoader,
        stealPercent);
  }

  void deleteUnusedLogFiles() {
    logDisk.deleteUnusedFiles();
    replicaLogDisk.deleteUnusedFiles();
  }
}
