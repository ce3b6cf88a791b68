"""A worker that joins a running cdlp job on a graph with two large hubs dies of SIGSEGV in its warm-up.

Workers with 4 threads are added one at a time. No worker may exit.
--control gives the added workers 1 thread, so that their chunks stay in order.
"""

import json
import random
import re
import time

from lorvik_cluster import IS_CONTROL, Cluster, SetupError, run_check

ATTEMPT_COUNT = 4


def get_workers(cluster):
    status = json.loads(cluster.run_command("cluster", "status", "--json").stdout)
    return {worker["id"]: worker for worker in status["workers"]}


def find_problems():
    generator = random.Random(1)
    ids = [generator.getrandbits(63) for _ in range(400000)]
    lines = [f"{id} {hub}\n" for id in ids for hub in (0, 2**63 - 1)]
    # Mutual links keep the labels of the hubs' neighbours distinct.
    lines += [f"{id} {ids[index ^ 1]}\n" for index, id in enumerate(ids)]
    with Cluster(worker_count=1, thread_count=4) as cluster:
        job_id = cluster.run_command(
            "run",
            "cdlp",
            "--input",
            cluster.write_file("edges.txt", "".join(lines)),
            "--output",
            cluster.create_output_path(),
            "--partitions",
            8000,
            "--iterations",
            10000,
            "--min-superstep-ms",
            500,
            "--detach",
        ).stdout.strip()
        cluster.wait_for_superstep(job_id, 2)
        for attempt in range(1, ATTEMPT_COUNT + 1):
            cluster.run_command(
                "cluster", "add-workers", "--count", 1, "--threads", 1 if IS_CONTROL else 4, check=False
            )
            deadline = time.time() + 60
            while (worker := get_workers(cluster)[f"w{attempt}"])["alive"] and not worker["partitions"]:
                if time.time() > deadline:
                    raise SetupError(f"no partition moved to w{attempt}")
                time.sleep(0.5)
            if not worker["alive"]:
                with open(f"{cluster.cluster_directory}/logs/w{attempt}.log") as file:
                    causes = re.findall(r".*(?:SIGSEGV|OutOfMemoryError|# [JjVCv] ).*", file.read())
                return [f"worker w{attempt} exited without a fault: {causes[:3]}"]
            # The next worker then gets half of the partitions again.
            cluster.run_command("cluster", "drain", f"w{attempt}")
            while get_workers(cluster)[f"w{attempt}"]["partitions"] and time.time() < deadline:
                time.sleep(0.5)
        return []


run_check(find_problems)
