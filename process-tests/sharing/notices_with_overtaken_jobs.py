"""SIGTERM for all workers must end them soon after the checkpoints, and repeat no superstep, also of two overtaken jobs.

--control has no overtaking job.
"""

import signal
import time
from dataclasses import replace

from harness import RECOVERY_PROFILE, Share, describe_job, enter_namespaces, run_script, wait_until
from harness.recomputation import LoggingCluster

PROFILE = replace(RECOVERY_PROFILE, has_tls=False, worker_memory="128M")


def check_promise(directory, stack, is_control):
    share = Share(directory)
    cluster = stack.enter_context(
        LoggingCluster(directory / "cluster", worker_count=5, profile=PROFILE, storage=share.path / "storage")
    )
    cluster.start_cluster()
    options = {"min_workers": 2, "min_superstep_ms": 600, "checkpoint_interval": 100}
    job_ids = [cluster.submit_logged_job(name, 20, job_options={"max_workers": 2}, **options) for name in "ab"]
    urgent_id = cluster.submit_logged_job("c", 12, job_options={"priority": 5}, min_workers=5, min_superstep_ms=600)
    cluster.wait_for_superstep(urgent_id, 1)
    cluster.call_leader("POST", f"jobs/{urgent_id}/suspend")
    for job_id in job_ids:
        cluster.wait_for_superstep(job_id, 3)
    if not is_control:
        cluster.call_leader("POST", f"jobs/{urgent_id}/resume")
        share.unmount_share()
        wait_until(lambda: all(each["job"] == urgent_id for each in cluster.get_live_workers()), 15, 0.2)
        share.mount_share()
        cluster.wait_for_superstep(urgent_id, cluster.get_status(urgent_id)["superstep"] + 2)
    print([describe_job(each) for each in cluster.list_jobs()])
    start_time = time.monotonic()
    cluster.kill_processes(*cluster.worker_ids, signal_number=signal.SIGTERM)
    exit_seconds = time.monotonic() - start_time
    print(f"all exited after {exit_seconds:.1f} s", flush=True)
    print([describe_job(each) for each in cluster.list_jobs()])
    print("\n".join(each[11:230] for each in cluster.read_log("c0").splitlines()[-45:]), flush=True)
    cluster.start_workers(cluster.worker_ids)
    cluster.call_leader("POST", f"jobs/{urgent_id}/resume")
    violations = [violation for job_id in [urgent_id, *job_ids] for violation in cluster.find_recomputation(job_id)]
    return violations + ([f"the workers exited only after {exit_seconds:.0f} s"] if exit_seconds > 20 else [])


enter_namespaces()
run_script(check_promise)
