"""One worker's only disk, with its data directory and TMPDIR, is full. A job on zstd input must not fail.

After the space is freed, another job must complete. Needs unshare, with user namespaces or as root.
"""

import os
import subprocess
import sys

from local_cluster import Cluster, SetupError, run_check


def fill_disk(path):
    with open(path, "wb", buffering=0) as file:
        try:
            while True:
                file.write(bytes(1 << 16))
        except OSError:
            pass


def check_full_disk(is_control):
    with Cluster() as cluster:
        cluster.start_worker("w1")
        cluster.wait_for_workers()
        edges = cluster.generate_graph("edges", "web", 200_000, 2_000_000, compressed=True, file_count=8)
        cluster.kill_process("w1")
        disk = cluster.get_path("w0")
        os.mkdir(disk)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "none", disk], check=True)
        try:
            os.mkdir(disk + "/tmp")
            cluster.start_worker("w0", log_budget=None, environment={"TMPDIR": disk + "/tmp"})
            cluster.wait_for_workers()
            cluster.start_worker("w1")
            cluster.wait_for_workers()
            if not is_control:
                fill_disk(disk + "/filler")
            first_id = cluster.submit_run("pagerank", edges, cluster.get_path("first"), {"iterations": 3})
            first = cluster.wait_for_end(first_id, 60)
            print(f"with a full disk: state={first['state']} reason={first['reason']}")
            if not is_control:
                os.remove(disk + "/filler")
            second = cluster.wait_for_end(
                cluster.submit_run("pagerank", edges, cluster.get_path("second"), {"iterations": 3})
            )
            print(f"after freeing it: state={second['state']} reason={second['reason']}")
            states = [cluster.get_status(first_id)["state"], second["state"]]
            if "FAILED" not in states and states != ["COMPLETED"] * 2:
                raise SetupError(f"the jobs did not end: {states}")
            return f"the jobs are {states}: {first['reason'] or second['reason']}" if "FAILED" in states else None
        finally:
            subprocess.run(["umount", "--lazy", disk])


if "--in-namespace" not in sys.argv:
    user_options = [] if os.geteuid() == 0 else ["--map-root-user"]
    if subprocess.run(["unshare", "--mount", *user_options, "true"]).returncode != 0:
        print("SETUP FAILED: unshare cannot create a mount namespace")
        sys.exit(2)
    os.execvp("unshare", ["unshare", "--mount", *user_options, sys.executable, *sys.argv, "--in-namespace"])
run_check(check_full_disk)
