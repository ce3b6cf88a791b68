"""A worker with little memory per thread joins during an import. The import must still complete.

The control starts the same worker before the import.
"""

from local_cluster import FINAL_STATES, Cluster, SetupError, run_check, wait_until


def check_import(is_control):
    with Cluster() as cluster:
        cluster.start_worker("w0", memory="1G")
        cluster.wait_for_workers()
        edges = cluster.generate_graph("edges", "crawl", 4_000_000, 8_000_000, ids="hashed", compressed=True)
        if is_control:
            cluster.start_worker("w1", memory="40M")
            cluster.wait_for_workers()
        job_id = cluster.submit_job(
            cluster.get_path("graph"),
            import_graph={"location": "file:" + edges, "vertex_order": "VERTEX_ORDER_CLUSTERED"},
        )
        if not is_control:

            def is_clustering():
                status = cluster.get_status(job_id)
                return status["state"] in FINAL_STATES or (status["stage"] or {}).get("name") in (
                    "count degrees",
                    "find sinks",
                    "sample neighbors",
                )

            if not wait_until(is_clustering, 200):
                raise SetupError("the import did not start to cluster within 200 s")
            cluster.start_worker("w1", memory="40M")
        status = cluster.wait_for_end(job_id, 400)
        print(f"state={status['state']} reason={status['reason']}")
        if status["state"] == "COMPLETED":
            return None
        if is_control or status["state"] != "FAILED":
            raise SetupError("the import did not complete")
        return f"adding a worker failed the import: {status['reason']}"


run_check(check_import)
