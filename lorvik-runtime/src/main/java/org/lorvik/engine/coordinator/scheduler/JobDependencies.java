package org.lorvik.engine.coordinator.scheduler;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.lorvik.engine.coordinator.context.LeaderContext;
import org.lorvik.engine.coordinator.context.LeaderStalls;
import org.lorvik.engine.coordinator.metadata.ReplicatedJob;
import org.lorvik.engine.job.NestedLocations;
import org.lorvik.engine.job.ResolvedLocations;
import org.lorvik.engine.proto.JobData;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.engine.protocol.Scheduler;
import org.lorvik.storage.AbsentStorageException;
import org.lorvik.storage.GuardedStorage;
import org.lorvik.storage.ResolvedInput;
import org.lorvik.storage.Storage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the earlier jobs that each job must not pass. Resolves their locations in the background.
 */
final class JobDependencies {
  private static final Logger LOGGER = LoggerFactory.getLogger(JobDependencies.class);

  /** A link can change and an outage can end while the queue stays the same. */
  private static final long RESULT_LIFETIME_MILLIS = 10_000;

  /** A result that is in use lasts until its successor, so that no preemption is revoked. */
  private static final long RENEWAL_PERIOD_MILLIS = 1000;

  private final LeaderContext context;
  private List<Long> checkedJobNumbers = List.of();
  private Map<Long, Set<Long>> prerequisitesByNumber = Map.of();
  private Set<String> skippedLocations = Set.of();
  private long expiryMillis;
  private boolean isChecking;

  JobDependencies(LeaderContext context) {
    this.context = context;
  }

  /**
   * Returns, by job number, the numbers of the earlier jobs in {@code queue} that conflict with it.
   * Omits the jobs that are not checked yet, and starts a check if there is no current result.
   */
  Map<Long, Set<Long>> getPrerequisites(List<ReplicatedJob> queue) {
    List<Long> jobNumbers = queue.stream().map(job -> job.getNumber()).toList();
    if (jobNumbers.equals(checkedJobNumbers) && context.getNowMillis() < expiryMillis) {
      return prerequisitesByNumber;
    }
    if (!isChecking && context.getNowMillis() >= expiryMillis + RENEWAL_PERIOD_MILLIS) {
      prerequisitesByNumber = Map.of();
    }
    LeaderStalls.Guard guard =
        context
            .getStalls()
            .createGuard(queue.stream().map(job -> job.getSpec().getOutputLocation()).toList());
    // A check that hangs is repeated without the location of its overdue call.
    if (!isChecking || !skippedLocations.containsAll(guard.locations())) {
      isChecking = true;
      skippedLocations = guard.locations();
      List<JobData> jobs = queue.stream().map(ReplicatedJob::takeSnapshot).toList();
      context.submitWork(
          Scheduler.ExecutorKind.CONCURRENT,
          () -> findPrerequisites(new GuardedStorage(context.getStorage(), guard), jobs),
          prerequisites -> finishCheck(jobNumbers, prerequisites),
          failure -> {
            LOGGER.warn("cannot compare the locations of the queued jobs", failure);
            finishCheck(jobNumbers, Map.of());
          });
    }
    return prerequisitesByNumber;
  }

  private void finishCheck(List<Long> jobNumbers, Map<Long, Set<Long>> prerequisites) {
    isChecking = false;
    checkedJobNumbers = jobNumbers;
    prerequisitesByNumber = prerequisites;
    expiryMillis = context.getNowMillis() + RESULT_LIFETIME_MILLIS;
  }

  static Map<Long, Set<Long>> findPrerequisites(Storage storage, List<JobData> queue) {
    Map<Long, Set<Long>> prerequisitesByNumber = new HashMap<>();
    Map<Long, ResolvedLocations> earlierJobs = new HashMap<>();
    Set<Long> unknownOutputNumbers = new HashSet<>();
    try {
      for (JobData data : queue) {
        Optional<String> output = resolveOutput(storage, data);
        ResolvedLocations job =
            resolveJob(storage, data, output.orElse(data.getSpec().getOutputLocation()));
        Set<Long> prerequisites = new HashSet<>();
        earlierJobs.forEach(
            (number, earlier) -> {
              if (output.isEmpty() || job.conflictsWithJob(earlier)) {
                prerequisites.add(number);
              }
            });
        if (!prerequisites.containsAll(unknownOutputNumbers) && !hasOnlyFinalInputs(storage, job)) {
          prerequisites.addAll(unknownOutputNumbers);
        }
        // A link on its absent share, or another mount of it, may give that output any name.
        if (output.isEmpty()) {
          unknownOutputNumbers.add(data.getNumber());
        }
        prerequisitesByNumber.put(data.getNumber(), prerequisites);
        earlierJobs.put(data.getNumber(), job);
      }
    } catch (IOException exception) {
      LOGGER.warn("no job can pass one with an unresolved location: {}", exception.getMessage());
    }
    return prerequisitesByNumber;
  }

  private static boolean hasOnlyFinalInputs(Storage storage, ResolvedLocations job)
      throws IOException {
    for (String location : job.inputs().keySet()) {
      if (!NestedLocations.excludesOutputs(storage, location)) {
        return false;
      }
    }
    return true;
  }

  private static Optional<String> resolveOutput(Storage storage, JobData job) throws IOException {
    try {
      return Optional.of(storage.resolveLocation(job.getSpec().getOutputLocation()));
    } catch (AbsentStorageException _) {
      String claimed = job.getClaim().getResolvedLocation();
      String recorded = claimed.isEmpty() ? job.getResolvedOutput() : claimed;
      return recorded.isEmpty() ? Optional.empty() : resolveRecordedOutput(storage, recorded);
    }
  }

  /** A resolved name depends on the mounts, which have changed since {@code location} was one. */
  private static Optional<String> resolveRecordedOutput(Storage storage, String location)
      throws IOException {
    try {
      return Optional.of(storage.resolveLocation(location));
    } catch (AbsentStorageException _) {
      return storage.mayHaveOtherMount(location) ? Optional.empty() : Optional.of(location);
    }
  }

  private static ResolvedLocations resolveJob(Storage storage, JobData job, String output)
      throws IOException {
    JobSpec spec = job.getSpec();
    Map<String, ResolvedInput> inputs = Map.of();
    try {
      inputs = ResolvedLocations.resolveInputs(storage, ResolvedLocations.listInputs(spec));
    } catch (AbsentStorageException exception) {
      // From then on a job reads only a stored graph, which no output may overlap.
      if (!job.hasGraph() && !job.hasOutcome()) {
        throw exception;
      }
    }
    return ResolvedLocations.forJob(spec, output, inputs);
  }
}
