"""Louvain is admitted, and then fails for lack of memory.

The job must complete, pause, or be refused before superstep 0. The control has workers of 1 GiB.
"""

from local_cluster import FINAL_STATES, Cluster, SetupError, run_check, wait_until


def check_louvain(is_control):
    with Cluster() as cluster:
        for worker_id in "w0", "w1":
            cluster.start_worker(worker_id, memory="1G" if is_control else "64M", log_budget="10G")
        cluster.wait_for_workers()
        graph = cluster.generate_graph("graph", "rmat", 200_000, 2_000_000, stored_graph=True, weighted=True)
        job_id = cluster.submit_run("louvain", graph, cluster.get_path("output"))
        if not wait_until(lambda: cluster.get_status(job_id)["state"] in FINAL_STATES + ("PAUSED",), 400, 0.2):
            raise SetupError("the job did not end within 400 s")
        status = cluster.get_status(job_id)
        print(f"state={status['state']} superstep={status['superstep']} reason={status['reason']}")
        return (
            f"the job failed after its start: {status['reason']}"
            if status["state"] == "FAILED" and status["superstep"] >= 0
            else None
        )


run_check(check_louvain)
