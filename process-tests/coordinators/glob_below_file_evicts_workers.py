"""The input `edges.txt/*`, where edges.txt is a file, must fail its job without evicting a worker.

With --control, the input is `missing/*`.
"""

from process_cluster import IS_CONTROL, Cluster, create_run_spec, describe_job, run_cases, write_edges


def check_glob_below_file(directory):
    edges = write_edges(directory / "edges.txt")
    with Cluster(directory, worker_count=3) as cluster:
        cluster.start_cluster()
        parent = directory / "missing" if IS_CONTROL else edges
        job_id = cluster.submit_job(create_run_spec(parent / "*", directory / "first"))
        next_id = cluster.submit_job(create_run_spec(edges, directory / "next"))
        job = cluster.wait_for_job(job_id, timeout_seconds=48)
        losses = [event for event in cluster.list_events(job_id) if event["type"] == "worker_lost"]
        print(describe_job(job), *losses, sep="\n")
        if job["state"] != "FAILED" or losses:
            return (
                f"the job is {job['state']}, {len(losses)} of 3 healthy workers were evicted, "
                f"and the next job is {cluster.get_job(next_id)['state']}"
            )


run_cases(check_glob_below_file)
