package org.lorvik.engine.coordinator.health;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.lorvik.engine.coordinator.context.LeaderStalls;
import org.lorvik.engine.coordinator.context.Timeouts;
import org.lorvik.engine.coordinator.health.FailureReport.LeaderCallStalled;
import org.lorvik.engine.coordinator.metadata.ReplicatedJob;
import org.lorvik.engine.job.ResolvedLocations;
import org.lorvik.engine.proto.IoStall;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.engine.protocol.CallTimeouts;
import org.lorvik.storage.BlockingCall;
import org.lorvik.storage.Locations;

/** Reports the leader's blocked or failing calls for a started job that a worker could repeat. */
final class LeaderStallDetector extends Detector {
  /** Its times are those of {@link LeaderStalls#getOverdueMillis}. */
  private static final class Probe {
    final long id;
    final FailureConfirmation confirmation = new FailureConfirmation();
    long nextRequestMillis;
    OptionalLong successMillis = OptionalLong.empty();

    Probe(long id) {
      this.id = id;
    }
  }

  private final LeaderStalls stalls = context.getStalls();
  private final WorkerStallDetector workerStalls;
  private final Map<BlockingCall, Probe> probesByCall = new HashMap<>();

  LeaderStallDetector(Environment environment, WorkerStallDetector workerStalls) {
    super(environment);
    this.workerStalls = workerStalls;
  }

  void checkCalls() {
    if (!stalls.checkCalls(context.getNowMillis())) {
      return;
    }
    List<BlockingCall> calls = new ArrayList<>(stalls.getOverdueCalls());
    calls.addAll(stalls.getFailingCalls());
    probesByCall.keySet().retainAll(Set.copyOf(calls));
    for (ReplicatedJob job : cluster.getStartedJobs()) {
      calls.stream()
          .filter(call -> usesLocation(job.getSpec(), call))
          .findFirst()
          .ifPresent(call -> advanceProbe(job, call));
    }
  }

  private void advanceProbe(ReplicatedJob job, BlockingCall call) {
    Probe probe = probesByCall.computeIfAbsent(call, _ -> new Probe(context.nextRandomLong()));
    long overdueMillis = stalls.getOverdueMillis(call);
    if (probe.successMillis.isPresent()) {
      long confirmedMillis = overdueMillis - probe.successMillis.getAsLong();
      emitReport(new LeaderCallStalled(job, call.describeCall(), confirmedMillis));
    } else if (overdueMillis >= probe.nextRequestMillis
        && !probe.confirmation.awaitsFailures(call.getFailureCount())) {
      probe.nextRequestMillis = overdueMillis + Timeouts.STALL_PROBE_INTERVAL_MILLIS;
      IoStall.Builder request = CallTimeouts.describeStall(call).setId(probe.id);
      if (!request.getIsRead() && !request.getIsListing()) {
        request.setLocation(selectWriteLocation(job, call));
      }
      probes.probeCall(
          request.build(),
          workerStalls.listHealthyWorkers(),
          () -> probe.equals(probesByCall.get(call)),
          _ -> {
            if (probe.confirmation.recordProbeSuccess(call.getFailureCount())) {
              probe.successMillis = OptionalLong.of(stalls.getOverdueMillis(call));
            }
          });
    }
  }

  private String selectWriteLocation(ReplicatedJob job, BlockingCall call) {
    String output = job.getSpec().getOutputLocation();
    if (Locations.isWithin(call.getLocation(), output) || isFailingOnServer(call, output)) {
      // Only in the staging directory is a worker's delayed write fenced.
      return context.getJobLocations(job).stagingDirectory() + "/probe";
    }
    String directory = context.getClusterDirectory();
    return isFailingOnServer(call, directory) ? directory + "/probe" : call.getLocation();
  }

  /** A failing call stands for all requests to its server, and may be that of another job. */
  private static boolean isFailingOnServer(BlockingCall call, String location) {
    return call.getFailureCount() > 0
        && Locations.getServer(call.getLocation()).equals(Locations.getServer(location));
  }

  /** Includes the ancestors of the job's locations, which a check of a mount or a link reads. */
  private boolean usesLocation(JobSpec spec, BlockingCall call) {
    String location = call.getLocation();
    List<String> jobLocations = new ArrayList<>(ResolvedLocations.listInputs(spec));
    jobLocations.add(spec.getOutputLocation());
    jobLocations.add(spec.getRun().getProgram().getJarLocation());
    jobLocations.add(context.getClusterDirectory());
    return jobLocations.stream()
        .filter(each -> !each.isEmpty())
        .anyMatch(
            each ->
                Locations.isWithin(location, each)
                    || Locations.isWithin(each, location)
                    || isFailingOnServer(call, each));
  }
}
