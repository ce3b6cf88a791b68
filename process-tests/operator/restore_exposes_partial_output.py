"""A job refuses a partly published output, also after the only coordinator is restored from a backup.

A writer of three edge files and `wcc` on its output are queued in the backup. The cluster is killed during the
writer's publication, whose renames strace delays. The coordinator then starts on the backup, with its
mark deleted (docs/faults.md). --control starts it on its latest directory.
"""

import os
import shutil
import subprocess

from harness import WCC, Cluster, describe_job, require_condition, run_script

EDGE_COUNT = 3_000_000


def check_promise(is_control, directory, stack):
    cluster = stack.enter_context(Cluster(directory / "cluster", worker_count=1))
    edges = directory / "edges"
    cluster.start_coordinators()
    generation = {"model": "web", "vertex_count": 300_000, "edge_count": EDGE_COUNT, "file_count": 3}
    blocker_id = cluster.submit_job("blocker", generate={"model": "web", "vertex_count": 100, "edge_count": 500})
    writer_id = cluster.submit_job(edges, generate=generation)
    reader_id = cluster.submit_run(WCC, edges, "components")
    print("in the backup:", [cluster.get_status(each)["state"] for each in (blocker_id, writer_id, reader_id)])
    cluster.pause_processes("c0")
    shutil.copytree(cluster.get_data_directory("c0"), directory / "backup")
    cluster.resume_processes("c0")

    tracer_options = ["-f", "-qq", "-o", os.devnull, "-e", "trace=/^rename", "-e", "inject=/^rename:delay_enter=1s"]
    tracer = subprocess.Popen(["strace", *tracer_options, "-p", str(cluster.processes["c0"].pid)])
    stack.callback(tracer.kill)
    cluster.start_processes("w0")
    require_condition(lambda: len(list(edges.glob("part-*"))) == 2, 90, "two published files", 0.02)
    cluster.kill_processes("c0", "w0")
    print("before the restart:", sorted(os.listdir(edges)))
    if not is_control:
        shutil.rmtree(cluster.get_data_directory("c0"))
        shutil.copytree(directory / "backup", cluster.get_data_directory("c0"))
        next(cluster.storage.glob("consensus/*/c0/mark")).unlink()
    cluster.start_processes("c0", "w0")

    writer, reader = cluster.wait_for_end(writer_id), cluster.wait_for_end(reader_id)
    print(describe_job(writer), describe_job(reader), sorted(os.listdir(edges)), sep="\n")
    if reader["state"] == "COMPLETED" and reader["edge_count"] != EDGE_COUNT:
        return f"the writer is {writer['state']}, and its reader is COMPLETED with {reader['edge_count']} edges, expected {EDGE_COUNT}"
    return None


run_script(check_promise)
