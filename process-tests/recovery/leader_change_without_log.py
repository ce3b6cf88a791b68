"""A leader change must not roll back the partitions of running workers, also without a message log.

Trigger: The leader is killed during a job with checkpoint_interval 0. --control kills nothing.
"""

from harness import run_script
from harness.recomputation import LoggingCluster


def check_promise(is_control):
    with LoggingCluster(coordinator_count=3, worker_count=3, worker_memory="128M") as cluster:
        cluster.start_cluster()
        job_id = cluster.submit_logged_job("counts", 40, min_superstep_ms=100, checkpoint_interval=0)
        cluster.wait_for_superstep(job_id, 15)
        leader_id = cluster.find_leader()
        if not is_control:
            cluster.kill_processes(leader_id)
        return cluster.find_recomputation(job_id, {cluster.processes[leader_id].pid})


run_script(check_promise)
