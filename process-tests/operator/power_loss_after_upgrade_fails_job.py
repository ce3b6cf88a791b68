"""A job that 950fe023 has imported must survive a power loss during a layout after the upgrade.

Damaged runs restart all stages, but that release kept no versions of a finished import, so the job must keep its graph.
--control stays on 950fe023.
"""

import os

from harness import LORVIK, Cluster, describe_job, require_setup, run_script
from harness.releases import find_release_launcher


def suspend_and_kill(cluster, job_id, stage_names):
    cluster.wait_for_job(job_id, lambda status: (status["stage"] or {}).get("name") in stage_names)
    cluster.call_leader("POST", f"jobs/{job_id}/suspend")
    stage = cluster.wait_for_job(job_id, lambda status: status["state"] == "PAUSED")["stage"]
    require_setup(stage and stage["name"] in stage_names, f"the job is suspended in {stage}, expected {stage_names}")
    cluster.kill_processes("c0", "w0")


def resume_job(cluster, job_id):
    cluster.start_cluster()
    cluster.call_leader("POST", f"jobs/{job_id}/resume")


def check_promise(is_control, directory):
    old_launcher = find_release_launcher("950fe023", directory)
    with Cluster(worker_count=1, worker_memory="64M", launcher=old_launcher) as cluster:
        cluster.start_cluster()
        cluster.complete_job("text", generate={"model": "web", "vertex_count": 600_000, "edge_count": 6_000_000})
        options = ["--input", cluster.directory / "text", "--output", cluster.directory / "output"]
        job_id = cluster.submit_command("run", "pagerank", "--iterations", 2, "--reverse", *options)
        suspend_and_kill(cluster, job_id, ["transpose edges"])
        cluster.launcher = old_launcher if is_control else LORVIK
        resume_job(cluster, job_id)
        suspend_and_kill(cluster, job_id, ["build rows"])
        for path in cluster.storage.glob("**/shuffle/*/**/*"):
            if path.is_file():
                os.truncate(path, 0)
        resume_job(cluster, job_id)
        status = cluster.wait_for_end(job_id)
        require_setup("restarts at" in cluster.read_log("c0"), "the stages did not restart")
        return None if status["state"] == "COMPLETED" else describe_job(status)


run_script(check_promise)
