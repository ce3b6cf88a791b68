"""A job whose input's share is unmounted must yield to a queued job on local files.

Trigger: The share is unmounted while the job is queued. --control keeps it mounted.

Cause: A link on the absent share may lead to any later job's output, so JobFootprint lets no job pass.
"""

from harness import Cluster, Share, create_file_run_spec, describe_job, enter_namespaces, run_script, write_edges

TIMEOUT_SECONDS = 30


def check_promise(directory, is_control):
    share = Share(directory)
    shared_edges, local_edges = write_edges(share.path / "edges.txt"), write_edges(directory / "edges.txt")
    with Cluster(directory / "cluster") as cluster:
        cluster.start_cluster()
        running_spec = create_file_run_spec(local_edges, directory / "running", 1000, min_superstep_ms=100)
        running_id = cluster.submit_spec(running_spec)
        first_id = cluster.submit_spec(create_file_run_spec(shared_edges, directory / "first"))
        second_id = cluster.submit_spec(create_file_run_spec(local_edges, directory / "second"))
        if not is_control:
            share.unmount_share()
        cluster.call_leader("POST", f"jobs/{running_id}/cancel", {})
        cluster.wait_for_job(first_id, lambda job: job["state"] in ("PAUSED", "COMPLETED"))
        second = cluster.wait_for_end(second_id, TIMEOUT_SECONDS)
        if second["state"] == "COMPLETED":
            return None
        return f"{describe_job(second)} {TIMEOUT_SECONDS} s after {describe_job(cluster.get_status(first_id))}"


enter_namespaces()
run_script(check_promise)
