"""A shard whose log has many small entries must be saved within its notice, and resumed within a small heap.

Trigger: PageRank runs 1,500 supersteps on 1,024 partitions with only peer checkpoints. Then one of three workers is
killed, and another gets SIGTERM. The heap is 64 MiB to shorten the test. --control sends no SIGTERM.

Cause: SavedLog makes one read and one write per entry, and keeps the index of all entries on the heap.
"""

import os
import signal

from harness import Cluster, describe_job, run_script

SAVED_SUPERSTEP = 1500
NOTICE_MS = 80_000


def check_promise(is_control):
    environment = {"LORVIK_WORKER_JAVA_OPTIONS": "-Xms64m -Xmx64m -Xmn16m"}
    # The leader measures no speeds on an oversubscribed host. Otherwise the checkpoint of a move may release the log.
    thread_count = len(os.sched_getaffinity(0)) // 2 + 1
    with Cluster(worker_count=3, thread_count=thread_count, environment=environment) as cluster:
        cluster.start_coordinators()
        for worker_id in cluster.worker_ids:
            cluster.start_worker(worker_id, [*cluster.get_worker_options(), "--drain-timeout-ms", NOTICE_MS])
        cluster.wait_for_registration()
        graph = cluster.generate_graph(model="grid", vertex_count=4096, edge_count=16384, partition_count=1024)
        job_id = cluster.submit_pagerank("ranks", graph, SAVED_SUPERSTEP + 100, peer_checkpoint_interval=100)
        cluster.wait_for_superstep(job_id, SAVED_SUPERSTEP + 20, timeout_seconds=160)
        healthy_partitions = set(cluster.get_owners(job_id)["w1"] + cluster.get_owners(job_id)["w2"])
        cluster.kill_processes("w0")
        if not is_control:
            cluster.send_signal("w1", signal.SIGTERM)
        status = cluster.wait_for_end_or_pause(job_id, max_pause_seconds=5, timeout_seconds=130)
        cluster.print_events(job_id, skipped_types=["superstep_completed", "peer_checkpoint_committed"])
        for worker_id in ("w1", "w2"):
            if "OutOfMemoryError" in cluster.read_log(worker_id):
                return f"worker {worker_id} exited with OutOfMemoryError: {describe_job(status)}"
        for event in cluster.get_events(job_id, "recovery_completed"):
            if healthy_partitions.intersection(event["recomputed_partitions"]):
                return f"healthy partitions were recomputed despite --drain-timeout-ms {NOTICE_MS}"
        return None if status["state"] == "COMPLETED" else describe_job(status)


run_script(check_promise)
