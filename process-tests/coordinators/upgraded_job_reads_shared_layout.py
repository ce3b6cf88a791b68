"""A running job of the release in $LORVIK_OLD_HOME must not read a shared manifest again once it has resumed.

Deleting that manifest shows a later read, which could also see another cluster's layout. With --control, it remains.
"""

import os

import process_cluster
from process_cluster import (
    IS_CONTROL,
    LAUNCHER,
    Cluster,
    create_run_spec,
    describe_job,
    read_output,
    require_setup,
    run_cases,
    run_command,
    write_edges,
)


def check_upgraded_job(directory):
    process_cluster.LAUNCHER = os.environ["LORVIK_OLD_HOME"] + "/bin/lorvik"
    graph = directory / "graph"
    with Cluster(directory, worker_count=1) as cluster:
        cluster.start_cluster()
        options = ["--cluster", cluster.cluster_file, "--input", write_edges(directory / "edges.txt")]
        run_command(process_cluster.LAUNCHER, "import", *options, "--output", graph, "--partitions", 8)
        job_id = cluster.submit_job(
            create_run_spec(graph, directory / "ranks", 100, min_superstep_ms=100, checkpoint_interval=5)
        )
        cluster.wait_for_job(job_id, lambda job: job["superstep"] >= 10)
        cluster.kill_processes(*cluster.processes)
        process_cluster.LAUNCHER = LAUNCHER
        cluster.start_cluster()
        superstep = cluster.get_job(job_id)["superstep"]
        job = cluster.wait_for_job(job_id, lambda job: job["superstep"] > superstep + 5)
        require_setup(job["state"] == "RUNNING", describe_job(job))
        cluster.kill_processes("w0")
        if not IS_CONTROL:
            (graph / "layouts/out-combined.manifest").unlink()
        cluster.start_processes("w0")
        job = cluster.wait_for_job(job_id)
        if job["state"] != "COMPLETED":
            return describe_job(job)
        cluster.wait_for_job(cluster.submit_job(create_run_spec(graph, directory / "expected", 100)))
        if read_output(directory / "ranks") != read_output(directory / "expected"):
            return "the output differs"


run_cases(check_upgraded_job)
