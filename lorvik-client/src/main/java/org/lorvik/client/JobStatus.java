package org.lorvik.client;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A job as the leader sees it.
 *
 * @param errorCode the stable name of the cause, such as {@code INSUFFICIENT_WORKERS}, if the job
 *     is paused or has failed. Later releases may add codes.
 * @param lacksMemory whether the job is paused until the workers have more free memory
 * @param isSuspended whether a client has suspended the job. It runs until its next checkpoint, and
 *     then has the error code {@code SUSPENDED}.
 * @param maxWorkers the job's limit, or null if it uses all workers that it can get
 * @param superstep the last completed superstep, or -1 before the first
 * @param checkpointSuperstep the last committed checkpoint, or null before the first
 * @param action {@code run}, {@code import}, {@code generate}, {@code contract}, {@code update} or
 *     {@code export}
 * @param program the vertex program's class name, for {@code run}
 * @param input the input's location, except for {@code generate}
 * @param options the specification's other fields that are set, by their path in the action
 * @param startTimeMs the Unix time at which the job left the queue, or null if it has not run
 * @param endTimeMs the Unix time at which the job ended, or null
 * @param timeBreakdownMs the time from submission to the job's end or to now, by category
 * @param spilledBytes the data that was only on the workers' disks after the last superstep
 * @param peakSpilledBytes the maximum of {@code spilledBytes} over the supersteps
 * @param spillWaitMs the part of the job's time in which its slowest workers waited for that data
 * @param stage the running preparation stage, if there is one
 * @param top the rows with the largest values, if the job requested them and has completed
 */
public record JobStatus(
    String id,
    @Nullable String name,
    JobState state,
    @Nullable String reason,
    @Nullable String errorCode,
    boolean lacksMemory,
    boolean isSuspended,
    int priority,
    @Nullable Integer maxWorkers,
    int superstep,
    @Nullable Integer checkpointSuperstep,
    String action,
    @Nullable String program,
    Map<String, String> parameters,
    @Nullable String input,
    String output,
    Map<String, String> options,
    long submitTimeMs,
    @Nullable Long startTimeMs,
    @Nullable Long endTimeMs,
    Map<String, Long> timeBreakdownMs,
    long spilledBytes,
    long peakSpilledBytes,
    long spillWaitMs,
    long vertexCount,
    long edgeCount,
    @Nullable Stage stage,
    Map<String, String> summary,
    List<Row> top,
    List<Partition> partitions) {

  /** The progress of a preparation stage, such as parsing the input. */
  public record Stage(String name, int taskCount, int completedTaskCount) {}

  /** A row of the output, as text. */
  public record Row(String id, String value) {}

  /** A partition's progress. {@code computeCount} includes redone supersteps. */
  public record Partition(
      int id, @Nullable String worker, int completedSuperstep, int computeCount) {}
}
