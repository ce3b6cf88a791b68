"""Partitions that a survivor adopts must not cost it its own, if they nearly fill its disk.

The checkpoint that lets it release them has no space for a copy of any partition. --control leaves the disk ample.
"""

from harness import describe_job, enter_namespaces, run_script, wait_until
from harness.spill import SpillCluster

DISK_SIZE = "54M"
ATTEMPT_COUNT = 3


def run_attempt(is_control):
    with SpillCluster(worker_count=3, worker_memory="32M", thread_count=2) as cluster:
        cluster.set_disk_size("w0", "1G")
        cluster.start_cluster()
        job_id = cluster.submit_arrays("output", 6, last_superstep=30, min_superstep_ms=300, checkpoint_interval=1000)
        cluster.require_spill(job_id, 4)
        if not is_control:
            cluster.set_disk_size("w0", DISK_SIZE)
        cluster.kill_processes("w2")

        def list_losses():
            return [each for each in cluster.get_events(job_id, "worker_lost") if each["worker"] != "w2"]

        wait_until(lambda: list_losses() or cluster.get_status(job_id)["end_time_ms"], 180, 0.5)
        cluster.print_events(job_id)
        status = cluster.get_status(job_id)
        return [
            f"the survivor {event['worker']} has lost the partitions {event['partitions']}" for event in list_losses()
        ] or ([] if status["state"] == "COMPLETED" else [describe_job(status)])


def check_promise(is_control):
    for _ in range(1 if is_control else ATTEMPT_COUNT):
        if violations := run_attempt(is_control):
            return violations


enter_namespaces()
run_script(check_promise)
