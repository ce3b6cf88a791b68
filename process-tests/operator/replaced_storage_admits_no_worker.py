"""After an idle cluster's `storage` is changed to a new, empty location, no worker ever joins.

Imports the unchanged harness.py of the area `operator`. --control restarts without the change.
"""

import json

from harness import (
    IS_CONTROL,
    SMALL_WORKER,
    Cluster,
    SetupError,
    find_free_base_port,
    run_check,
    run_lorvik,
    wait_until,
)


def check_promise(workspace):
    root = workspace.root
    (root / "edges.txt").write_text("1 2\n2 3\n")
    cluster = Cluster(root / "cluster.json")
    run_lorvik(
        "cluster",
        "init",
        "--file",
        cluster.path,
        "--hosts",
        "127.0.0.1",
        "--storage",
        root / "storage",
        "--base-port",
        find_free_base_port(3),
    )

    def start_processes():
        return [
            workspace.start_process(
                name, role, "--cluster", cluster.path, "--id", name, "--data-directory", root / name, *options
            )
            for name, role, options in [("c0", "coordinator", []), ("w0", "worker", SMALL_WORKER)]
        ]

    processes = start_processes()
    wait_until(cluster.list_live_workers, 40, "the worker's registration")
    for process in processes:
        process.kill()
        process.wait()
    if not IS_CONTROL:
        (root / "new-storage").mkdir()
        document = json.loads(cluster.path.read_text())
        cluster.path.write_text(json.dumps({**document, "storage": f"file:{root}/new-storage"}))
    coordinator, _ = start_processes()
    try:
        cluster.call_api("leader")
    except SetupError:
        if coordinator.poll() is not None and "new-storage" in (root / "c0.log").read_text():
            return []  # A refusal that names the storage is a visible failure.
        raise
    job = cluster.wait_for_end(
        cluster.submit_job("run", "wcc", "--input", root / "edges.txt", "--output", root / "components"), 35
    )
    print((root / "w0.log").read_text().splitlines()[-1])
    if job["state"] == "COMPLETED" or (not IS_CONTROL and "new-storage" in (job["reason"] or "")):
        return []
    return [f"the running worker is never admitted, and the job stays {job['state']}: {job['reason']}"]


run_check(check_promise)
