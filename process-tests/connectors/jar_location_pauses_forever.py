"""A job whose jar_location is an absolute path must run or be refused, and must not block the queue.

Every other location of a job may be an absolute path. With --control the same jar is named with `file:`.
"""

import zipfile

from harness import IS_CONTROL, TERMINAL_STATES, WCC, Cluster, create_run_spec, run_script


def check(directory, stack):
    cluster = Cluster(directory / "cluster", stack, workers=1)
    edges = directory / "edges.txt"
    edges.write_text("1 2\n2 3\n")
    jar = directory / "program.jar"
    with zipfile.ZipFile(jar, "w") as archive:
        archive.writestr("resource", "")
    spec = create_run_spec(edges, directory / "output-1", "example.Program")
    spec["run"]["program"]["jar_location"] = f"file:{jar}" if IS_CONTROL else str(jar)
    http_status, document = cluster.send_request("POST", "jobs", {"submission_key": "first", **spec})
    print("first submission:", http_status, document)
    second = cluster.run_job(create_run_spec(edges, directory / "output-2", WCC), timeout_seconds=50)
    violations = []
    if http_status == 200:
        first = cluster.wait_for_job(document["id"], timeout_seconds=5)
        if first["state"] not in TERMINAL_STATES:
            violations.append(f"the job is still {first['state']}: {first['reason']}")
    if second["state"] != "COMPLETED":
        violations.append(f"the next job is still {second['state']} after 50 s")
    return violations


run_script(check)
