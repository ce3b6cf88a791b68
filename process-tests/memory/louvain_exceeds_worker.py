"""louvain must complete if each partition of its input fits in a worker.

Trigger: A weighted R-MAT graph has 3 million edges, and the two workers have 16M. --control gives the workers 512M.

Cause: Louvain concentrates a level in few partitions, each of which pins all of its received rows while it builds that
level. See journal/bugs/louvain-exceeds-worker.md.
"""

from harness import LOUVAIN, Cluster, describe_job, run_script


def check_promise(is_control):
    with Cluster(worker_count=2, worker_memory="512M" if is_control else "16M") as cluster:
        cluster.start_cluster()
        size = {"vertex_count": 300_000, "edge_count": 3_000_000, "partition_count": 64}
        graph = cluster.generate_graph(model="rmat", weighted=True, **size)
        status = cluster.wait_for_end(cluster.submit_run(LOUVAIN, graph, "output"), 160)
        return None if status["state"] == "COMPLETED" else describe_job(status)


run_script(check_promise)
