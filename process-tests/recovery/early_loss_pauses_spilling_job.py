"""A job that completes with spill files must also complete if a worker restarts before the first spill.

w1 is killed directly after the first placement, and restarts with the same options. --control does not kill it.
With --without-log, the job has checkpoint_interval 0.
"""

import sys

from fault_cluster import Cluster, SetupError, require_condition, run_script

LOUVAIN = {"class_name": "org.lorvik.algorithms.louvain.Louvain"}


def restart_worker(cluster):
    cluster.kill_processes(["w1"])
    cluster.start_workers(["w1"])


def check_promise(is_control):
    with Cluster(worker_memory="48M", log_budget="2G") as cluster:
        cluster.start_workers(["w0", "w1", "w2"])
        graph = cluster.generate_graph(vertex_count=200_000, edge_count=1_500_000, weighted=True, shuffled_ids=True)
        run = {"input": {"location": graph}, "program": LOUVAIN}
        if "--without-log" in sys.argv:
            run["checkpoint_interval"] = 0
        job_id = cluster.submit_job("communities", run=run)
        require_condition(lambda: "w1" in cluster.get_owners(job_id), 120, "the first placement")
        if not is_control:
            restart_worker(cluster)
        status = cluster.wait_for_end_or_pause(job_id, max_pause_seconds=20, timeout_seconds=400)
        cluster.print_events(job_id)
        if any(event["target_superstep"] >= 0 for event in cluster.get_events(job_id, "recovery_started")[:1]):
            raise SetupError("w1 was killed after superstep 0")
        if status["state"] == "COMPLETED":
            return []
        worker_count = len(cluster.get_live_workers())
        return [f"with all {worker_count} workers alive, the job is {status['state']}: {status['reason']}"]


run_script(check_promise)
