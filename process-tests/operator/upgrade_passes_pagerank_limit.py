"""A PageRank job of an earlier release that is past the default iteration limit must end with correct ranks.

Trigger: A job with an unreachable tolerance is at superstep 520, beyond the limit of 494, when all processes are killed
and upgraded. --control upgrades at superstep 100. Needs LORVIK_OLD_HOME.

Cause: PageRank sent no contributions from the default limit on, so the redo differed from the recorded supersteps.
"""

import math

from harness import ENGINE_PROFILE, LORVIK, OLD_LORVIK, PAGERANK, Cluster, describe_job, read_values, run_script

PAGE_COUNT = 2000
EXPECTED_HUB_RANK = (0.85 + 0.15 / (PAGE_COUNT + 1)) / 1.85


def check_promise(is_control):
    with Cluster(worker_count=1, launcher=OLD_LORVIK, profile=ENGINE_PROFILE) as cluster:
        cluster.start_cluster()
        edge_path = cluster.directory / "edges.txt"
        edge_path.write_text("".join(f"{page} 0\n0 {page}\n" for page in range(1, PAGE_COUNT + 1)))
        job_id = cluster.submit_run(
            PAGERANK,
            edge_path,
            "ranks",
            {"tolerance": 1e-17},
            input={"location": cluster.get_location(edge_path), "partition_count": 1},
            checkpoint_interval=400,
            min_superstep_ms=5,
        )
        cluster.wait_for_superstep(job_id, 100 if is_control else 520, allows_end=False)
        cluster.kill_processes(*cluster.coordinator_ids, *cluster.worker_ids)
        cluster.launcher = LORVIK
        cluster.start_cluster()
        status = cluster.wait_for_end(job_id)
        if status["state"] != "COMPLETED":
            return describe_job(status)
        hub_rank = float(read_values(cluster.directory / "ranks")["0"])
        if math.isclose(hub_rank, EXPECTED_HUB_RANK, abs_tol=1e-12):
            return None
        return f"the job is COMPLETED with the rank {hub_rank} for vertex 0, expected {EXPECTED_HUB_RANK}"


run_script(check_promise)
