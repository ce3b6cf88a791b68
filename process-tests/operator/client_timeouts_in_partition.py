"""Clients must give up after their documented time without a leader (20 s, 120 s while following, 60 s in Python).

Trigger: The packets to all coordinators are dropped, as in a partition of the client. --control rejects them instead.
No cluster needs to run.
"""

import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import LORVIK, ROOT, Cluster, enter_namespaces, run_command, run_script
from harness.network import Host


def measure_seconds(command):
    start_time = time.monotonic()
    result = subprocess.run(
        command, capture_output=True, text=True, env=os.environ | {"PYTHONPATH": f"{ROOT}/python/src"}
    )
    seconds = time.monotonic() - start_time
    print(f"{seconds:.0f} s: {result.stderr.strip().splitlines()[-1][:150]}")
    return seconds


def check_promise(directory, stack, is_control):
    run_command("ip", "link", "set", "lo", "up")
    cluster = stack.enter_context(Cluster(directory / "cluster", 3))
    ports = ",".join(str(each["http_port"]) for each in cluster.read_settings()["coordinators"])
    if not is_control:
        Host("127.0.0.1").set_firewall([f"tcp dport {{ {ports} }} drop"], [])
    cluster.update_settings(tls=False)
    commands = {
        ("job list", 20): [LORVIK, "job", "list", "--cluster", cluster.path],
        ("job events --follow", 120): [LORVIK, "job", "events", "job-1", "--follow", "--cluster", cluster.path],
        ("Python list_jobs", 60): [sys.executable, "-c", f"import lorvik; lorvik.Client('{cluster.path}').list_jobs()"],
    }
    if "--skip-follow" in sys.argv:
        del commands["job events --follow", 120]
    with ThreadPoolExecutor() as executor:
        durations = list(executor.map(measure_seconds, commands.values()))
    return [
        f"{name} failed after {seconds:.0f} s instead of {limit} s"
        for (name, limit), seconds in zip(commands, durations, strict=True)
        if seconds > 1.2 * limit + 5
    ]


enter_namespaces()
run_script(check_promise)
