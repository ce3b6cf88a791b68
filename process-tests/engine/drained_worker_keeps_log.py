"""A drained worker must release its message log once later storage checkpoints have committed.

With --control, w3 is not drained.
"""

import time

from cluster_harness import Cluster, run_main, wait_until

CHECKPOINT_INTERVAL = 100


def check_promise(is_control):
    with Cluster() as cluster:
        for index in range(4):
            cluster.start_worker(f"w{index}")
        cluster.wait_for_workers(4)
        cluster.run_job(
            "graph",
            generate={
                "model": "rmat",
                "vertex_count": 20000,
                "edge_count": 200000,
                "stored_graph": True,
                "partition_count": 16,
            },
        )
        job_id = cluster.submit_job(
            "output",
            run={
                "input": {"location": f"file:{cluster.directory}/graph"},
                "min_superstep_ms": 100,
                "checkpoint_interval": CHECKPOINT_INTERVAL,
                "peer_checkpoint_interval": 10,
                "program": {"class_name": "org.lorvik.algorithms.PageRank", "parameters": {"iterations": "5000"}},
            },
        )

        def get_metrics():
            return next(worker["metrics"] for worker in cluster.list_live_workers() if worker["id"] == "w3")

        wait_until(lambda: cluster.get_status(job_id)["superstep"] >= 50, 60, "superstep 50")
        initial_log_bytes = get_metrics()["log_bytes"]
        if not is_control:
            cluster.call_api("POST", "workers/w3/drain")
            wait_until(lambda: cluster.list_events(job_id, "partitions_moved"), 30, "the move")
        wait_until(
            lambda: (cluster.get_status(job_id)["checkpoint_superstep"] or 0) >= 2 * CHECKPOINT_INTERVAL,
            100,
            "two further checkpoints",
        )
        time.sleep(1.5)
        metrics = get_metrics()
        supersteps = [event["superstep"] for event in cluster.list_events(job_id, "checkpoint_committed")]
        print(f"checkpoints={supersteps} initial_log_bytes={initial_log_bytes} metrics={metrics}")
        if metrics["log_bytes"] < initial_log_bytes:
            return None
        return (
            f"w3 owns no partition, but still has {metrics['log_bytes']} log bytes and"
            f" {metrics['native_memory_bytes']} bytes of native memory"
        )


run_main(check_promise)
