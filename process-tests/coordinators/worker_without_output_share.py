"""One of two workers starts without the output's share. It must be evicted, so that the job completes.

With --control, both have the share. Needs unshare, mount and ip.
Imports the unchanged process_cluster.py of the area `coordinators`.
"""

import os

from process_cluster import (
    IS_CONTROL,
    Cluster,
    Share,
    create_run_spec,
    describe_job,
    enter_namespaces,
    run_cases,
    write_edges,
)


def check_missing_output_share(directory):
    share = Share(directory)
    with Cluster(directory) as cluster:
        cluster.start_processes("c0", "w0")
        os.unshare(os.CLONE_NEWNS)
        if not IS_CONTROL:
            share.unmount_share()
        cluster.start_processes("w1")
        cluster.wait_for_workers()
        job_id = cluster.submit_job(create_run_spec(write_edges(directory / "edges.txt"), share.path / "ranks"))
        job = cluster.wait_for_job(job_id, timeout_seconds=40)
        if job["state"] != "COMPLETED" or not (share.volume / "ranks/_SUCCESS").exists():
            return describe_job(job)


enter_namespaces()
run_cases(check_missing_output_share)
