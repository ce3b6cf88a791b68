"""Cancelling a job of release 950fe023 in an upgraded copy of its cluster must leave the original's job intact.

Trigger: The stopped cluster is copied with its storage to try the upgrade, and the job is cancelled in the copy.
--control lets this release accept the job.

Cause: The claim of an earlier release names no storage, so the copy takes it for its own.
"""

import shutil

from harness import LORVIK, SMALL_WORKER, describe_job, find_release_launcher, run_script


def check_promise(workspace, is_control):
    root = workspace.root
    original = workspace.create_cluster("original", LORVIK if is_control else find_release_launcher("950fe023", root))
    copy = workspace.create_cluster("copy")
    original.start_cluster("--workers", 1, *SMALL_WORKER)
    (root / "edges.txt").write_text("".join(f"{index} {index * 7 % 101}\n" for index in range(100)))
    job_id = original.submit_pagerank(root / "ranks", root / "edges.txt", 100, min_superstep_ms=200)
    original.wait_for_superstep(job_id, 3, allows_end=False)
    original.stop_cluster()
    shutil.copytree(original.path, copy.path)
    copy.update_settings(storage=f"file:{copy.path}/storage")
    copy.start_cluster()
    print("in the copy:", describe_job(copy.get_status(job_id)))
    copy.run_command("job", "cancel", job_id, check=True)
    copy.wait_for_end(job_id)
    copy.stop_cluster()

    original.launcher = LORVIK
    original.start_cluster()
    status = original.wait_for_end_or_pause(job_id, 120)
    return None if status["state"] == "COMPLETED" else f"the original's job lost its claim: {describe_job(status)}"


run_script(check_promise)
