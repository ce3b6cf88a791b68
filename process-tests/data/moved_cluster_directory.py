"""`cluster stop` kills exactly the processes of its own directory.

1. `cp -a C backup; mv C renamed; cluster stop --cluster backup` must not kill the processes of `renamed`.
2. `mv C renamed; cluster start --directory C; cluster stop --cluster renamed` must kill the old processes or fail.
--control omits the rename in 1, and the new cluster in 2.
"""

import contextlib
import os
import shutil
import signal
import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, run_script


def is_alive(pid):
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    return False


def start_cluster(directory, stack):
    """Returns the cluster and its pids, which are killed at the end."""
    cluster = Cluster(directory, stack, workers=1)
    document = cluster.send_request("GET", "cluster")[1]
    pids = [member["pid"] for member in document["coordinators"] + document["workers"]]
    for pid in pids:
        stack.callback(kill_process, pid, Path(f"/proc/{pid}/cmdline").read_bytes())
    # The coordinator's first writes would create the renamed directory's path again.
    time.sleep(4)
    return cluster, pids


def kill_process(pid, command_line):
    """command_line guards against a reused pid."""
    with contextlib.suppress(ProcessLookupError, FileNotFoundError):
        if Path(f"/proc/{pid}/cmdline").read_bytes() == command_line:
            os.kill(pid, signal.SIGKILL)


def check_promise(root, stack):
    violations = []
    cluster, pids = start_cluster(root / "first", stack)
    shutil.copytree(root / "first", root / "backup")
    if not IS_CONTROL:
        (root / "first").rename(root / "first-renamed")
    cluster.run_command("cluster", "stop", "--cluster", root / "backup")
    if not all(map(is_alive, pids)):
        violations.append("stopping the backup killed the original's processes")

    cluster, pids = start_cluster(root / "second", stack)
    (root / "second").rename(root / "second-renamed")
    if not IS_CONTROL:
        start_cluster(root / "second", stack)
    result = cluster.run_command("cluster", "stop", "--cluster", root / "second-renamed")
    if result.returncode == 0 and any(map(is_alive, pids)):
        violations.append(
            f"stopping the renamed directory printed {(result.stdout + result.stderr).strip()!r}, "
            f"and {sum(map(is_alive, pids))} of its processes run"
        )
    return violations


run_script(check_promise)
