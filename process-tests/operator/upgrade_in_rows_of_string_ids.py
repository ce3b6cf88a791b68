"""A pagerank on string ids that 950fe023 has left in the stage "build rows" must complete after the upgrade.

Its graph has no edge lists, so the layout cannot be built again from it. --control stays on 950fe023.
"""

from harness import LORVIK, Cluster, describe_job, require_setup, run_script
from harness.releases import find_release_launcher


def read_rows(output_directory):
    return [row for path in sorted(output_directory.glob("part-*")) for row in path.read_text().splitlines()]


def check_promise(is_control, directory):
    old_launcher = find_release_launcher("950fe023", directory)
    edges = directory / "edges.txt"
    with edges.open("w") as file:
        for index in range(1_500_000):
            file.write(f"page{index // 10:06} page{index * index % 149_993:06}\n")
    with Cluster(worker_count=1, worker_memory="256M", launcher=old_launcher) as cluster:
        cluster.start_cluster()
        options = ["run", "pagerank", "--iterations", 2, "--partitions", 64, "--input", edges, "--output"]
        cluster.require_completion(cluster.submit_command(*options, directory / "expected"))
        job_id = cluster.submit_command(*options, directory / "output")
        cluster.wait_for_job(job_id, lambda status: (status["stage"] or {}).get("name") == "build rows")
        cluster.call_leader("POST", f"jobs/{job_id}/suspend")
        stage = cluster.wait_for_job(job_id, lambda status: status["state"] == "PAUSED")["stage"]
        require_setup(stage and stage["name"] == "build rows", f"the job is suspended in {stage}")
        cluster.kill_processes("c0", "w0")
        cluster.launcher = old_launcher if is_control else LORVIK
        cluster.start_cluster()
        cluster.call_leader("POST", f"jobs/{job_id}/resume")
        status = cluster.wait_for_end(job_id)
        if status["state"] != "COMPLETED":
            return describe_job(status)
        expected_rows = read_rows(directory / "expected")
        require_setup(expected_rows, "the reference output has no rows")
        return None if read_rows(directory / "output") == expected_rows else "the output differs from 950fe023's"


run_script(check_promise)
