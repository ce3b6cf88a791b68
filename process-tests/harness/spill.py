"""A cluster and a program for tests of state that exceeds the workers' memory."""

from collections.abc import Collection
from functools import cached_property
from pathlib import Path

from harness.client import JsonObject
from harness.cluster import Cluster
from harness.events import describe_job, find_healthy_rollbacks
from harness.namespaces import require_private_namespaces
from harness.outputs import read_values
from harness.processes import run_command
from harness.verdicts import require_setup
from harness.waiting import wait_until

VERTEX_COUNT = 2400
PARTITION_COUNT = 24
DISK_FAULT_TIMEOUT_MS = 45_000

# Each vertex counts its supersteps. Placement cannot predict the arrays.
SOURCE = """
import org.lorvik.api.*;

public final class LargeArrays implements VertexProgram {
  private final LongProperty count;
  private final PartitionArray<LongArray> state;
  private final int length;
  private final long firstSuperstep;
  private final long lastSuperstep;

  public LargeArrays(Schema schema, Parameters parameters) {
    count = schema.addLongProperty("count");
    state = schema.addPartitionArray("state", LongArray.class);
    length = (int) parameters.getLong("array_mib") << 17;
    firstSuperstep = parameters.getLong("first_superstep");
    lastSuperstep = parameters.getLong("last_superstep");
  }

  public void computePartition(GraphPartition partition) {
    long age = partition.getSuperstep() - firstSuperstep;
    LongArray array = partition.getArray(state);
    if (age == 0) array.setLength(length);
    for (int index = 0; age >= 0 && index < length; index++) {
      long increment = index % 512 == 0 ? index + partition.getNumber() + 1 : 0;
      if (array.getLong(index) != age * increment) throw new IllegalStateException("wrong element " + index);
      array.setLong(index, (age + 1) * increment);
    }
  }

  public void computeVertex(Vertex vertex) {
    if (vertex.getSuperstep() == lastSuperstep) vertex.voteToHalt();
    else vertex.setValue(count, vertex.getValue(count) + 1);
  }
}
"""


class SpillCluster(Cluster):
    """Runs a program with an array in each of PARTITION_COUNT partitions, which it verifies in every superstep."""

    @cached_property
    def program(self) -> JsonObject:
        return self.upload_program("LargeArrays", SOURCE)

    @cached_property
    def graph(self) -> str:
        return self.generate_graph(vertex_count=VERTEX_COUNT, edge_count=20_000, partition_count=PARTITION_COUNT)

    def set_disk_size(self, worker_id: str, size: str) -> None:
        """Mounts or resizes a tmpfs as the data directory of worker_id. Requires enter_namespaces()."""
        require_private_namespaces()
        directory = self.get_data_directory(worker_id)
        directory.mkdir(parents=True, exist_ok=True)
        options = f"{'remount' if directory.is_mount() else 'mode=700'},size={size}"
        run_command("mount", "-t", "tmpfs", "-o", options, "tmpfs", directory)

    def start_budgeted_worker(self, worker_id: str, spill_budget: str) -> None:
        self.start_worker(worker_id, [*self.get_worker_options(), "--spill-budget", spill_budget])
        self.wait_for_registration([worker_id])

    def submit_arrays(
        self, output: str, array_mib: int, first_superstep: int = 1, last_superstep: int = 12, **run_options: object
    ) -> str:
        """The arrays exist from first_superstep on."""
        values = {"array_mib": array_mib, "first_superstep": first_superstep, "last_superstep": last_superstep}
        program = {**self.program, "parameters": {key: str(value) for key, value in values.items()}}
        return self.submit_job(output, run={"input": {"location": self.graph}, "program": program, **run_options})

    def require_spill(self, job_id: str, superstep: int) -> None:
        self.wait_for_superstep(job_id, superstep)
        require_setup(self.get_status(job_id)["spilled_bytes"], "the job has no data on disk")

    def check_drain(self, job_id: str, worker_id: str) -> list[str]:
        self.call_leader("POST", f"workers/{worker_id}/drain")
        if wait_until(lambda: worker_id not in self.get_owners(job_id), 60, 0.2):
            return []
        return [f"{worker_id} has partitions after its drain: {describe_job(self.get_status(job_id))}"]

    def check_pause(self, job_id: str, expected_text: str) -> list[str]:
        def is_paused(status: JsonObject) -> bool:
            return bool(status["state"] == "PAUSED" and expected_text in status["reason"])

        status = self.wait_for_job(job_id, is_paused, 60)
        return [] if is_paused(status) else [f"expected a pause for {expected_text!r}: {describe_job(status)}"]

    def check_disk_timeout(self, job_id: str, worker_id: str, earliest_start_ms: float = 0) -> list[str]:
        """Requires a pause that names worker_id, and then its loss after at least DISK_FAULT_TIMEOUT_MS.

        The timeout starts no earlier than the last barrier, or earliest_start_ms, such as a new leader's start.
        Load can only delay the loss.
        """
        events = self.get_events(job_id)
        loss = next((each for each in events if each["type"] == "worker_lost" and each["worker"] == worker_id), None)
        if loss is None:
            return [f"{worker_id} has no worker_lost event"]
        earlier_events = events[: events.index(loss)]
        violations = []
        reason = f"worker {worker_id} keeps its partitions, and waits for free disk space"
        if not any(each.get("state") == "PAUSED" and reason in each["reason"] for each in earlier_events):
            violations.append(f"no pause with {reason!r} precedes {loss}")
        barrier_times_ms = [each["time_ms"] for each in earlier_events if each["type"] == "superstep_completed"]
        wait_ms = loss["time_ms"] - max(int(earliest_start_ms), *barrier_times_ms, events[0]["time_ms"])
        print(f"{worker_id} was lost after a wait of at most {wait_ms} ms")
        if wait_ms < DISK_FAULT_TIMEOUT_MS:
            violations.append(f"{worker_id} was lost after {wait_ms} ms, expected at least {DISK_FAULT_TIMEOUT_MS} ms")
        return violations

    def check_completion(
        self, job_id: str, faulty_worker_ids: Collection[str] = (), allows_pause: bool = False
    ) -> list[str]:
        """Requires that the job completes, and that only faulty_worker_ids lose partitions."""
        status = self.wait_for_end(job_id, 180)
        self.print_events(job_id)
        events = self.get_events(job_id)
        violations = [] if status["state"] == "COMPLETED" else [describe_job(status)]
        violations += [
            f"the healthy partitions {partitions} were rolled back"
            for _, partitions in find_healthy_rollbacks(events, faulty_worker_ids)
        ]
        return violations + [
            f"unexpected event {event}"
            for event in events
            if (event["type"] == "worker_lost" and event["worker"] not in faulty_worker_ids)
            or (event.get("state") == "PAUSED" and not allows_pause)
        ]

    def check_arrays(
        self, job_id: str, faulty_worker_ids: Collection[str] = (), allows_pause: bool = False
    ) -> list[str]:
        """Like check_completion, and verifies the output of submit_arrays."""
        violations = self.check_completion(job_id, faulty_worker_ids, allows_pause)
        status = self.get_status(job_id)
        values = list(read_values(self.directory / status["output"].removeprefix("file:")).values())
        if not violations and values != [status["parameters"]["last_superstep"]] * VERTEX_COUNT:
            violations.append(f"the output has {len(values)} rows with the values {set(values)}")
        return violations


def list_spill_files(process_id: int) -> list[Path]:
    """Returns one descriptor of each spill file. A file has several, and a second flip would restore its bits."""
    descriptors = Path(f"/proc/{process_id}/fd").iterdir()
    return list({each.stat().st_ino: each for each in descriptors if each.resolve().name.startswith("spill")}.values())
