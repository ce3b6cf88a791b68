"""Jobs must work, or name the remedy, if java.io.tmpdir is mounted with noexec.

Needs `unshare --mount`, as root or in a user namespace. The mount exists only in that namespace. A foreground worker
gets its java.io.tmpdir from TMPDIR. --control mounts the directory without noexec.
"""

import os
import re
import signal
import subprocess
import sys

from harness import IS_CONTROL, LORVIK, Cluster, run_script, wait_until

if "LORVIK_IN_NAMESPACE" not in os.environ:
    command = ["unshare", "--mount", *([] if os.geteuid() == 0 else ["--map-root-user"])]
    if subprocess.run([*command, "true"]).returncode != 0:
        print("SETUP FAILED: cannot create a mount namespace")
        sys.exit(2)
    os.execvpe("unshare", [*command, sys.executable, *sys.argv], {**os.environ, "LORVIK_IN_NAMESPACE": "1"})


def check_promise(root, stack):
    mount_point = root / "tmp"
    mount_point.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "exec" if IS_CONTROL else "noexec", "tmpfs", mount_point], check=True)
    stack.callback(subprocess.run, ["umount", "--lazy", mount_point])
    cluster = Cluster(root / "cluster", stack, workers=1)
    os.kill(cluster.send_request("GET", "cluster")[1]["workers"][0]["pid"], signal.SIGKILL)
    worker = subprocess.Popen(
        [
            LORVIK,
            "worker",
            "--cluster",
            cluster.directory,
            "--data-directory",
            root / "worker",
            "--threads",
            "1",
            "--worker-memory",
            "512M",
            "--log-budget",
            "512M",
        ],
        env={**os.environ, "TMPDIR": str(mount_point)},
        stderr=stack.enter_context(open(root / "worker.log", "w")),
    )
    stack.callback(worker.wait)
    stack.callback(worker.kill)
    wait_until(
        lambda: (
            worker.poll() is not None
            or any(each["pid"] == worker.pid for each in cluster.send_request("GET", "cluster")[1]["workers"])
        ),
        40,
    )
    if worker.poll() is not None and "TMPDIR" in (root / "worker.log").read_text():
        return []
    (root / "edges.txt").write_text("1 2\n2 3\n")
    jobs = {
        "Parquet output": ["run", "pagerank", "--input", root / "edges.txt", "--output-format", "parquet"],
        "zstd": ["generate", "web", "--vertices", 1000, "--edges", 10000, "--compressed"],
    }
    violations = []
    for name, arguments in jobs.items():
        result = cluster.run_command(*arguments, "--output", root / name, "--cluster", cluster.directory, timeout=60)
        if result.returncode != 0 and not re.search("TMPDIR|noexec", result.stderr):
            violations.append(f"{name}: {result.stderr[result.stderr.find('lorvik: ') :][:90]}")
    return violations


run_script(check_promise)
