"""A job whose stored graph is on an S3 server that is down must yield to a queued job on local files.

docs/sharing.md: "A job also yields ... if the input's server is down and is not that of the cluster's storage."
Trigger: The server is killed while the job is suspended, and the job is resumed. --control keeps the server running.
"""

from harness import Cluster, S3Server, create_aws_environment, describe_job, run_script


def check_promise(directory, stack, is_control):
    s3 = S3Server(directory / "s3", stack)
    environment = create_aws_environment(s3.port)
    cluster = Cluster(directory / "cluster", worker_count=1, worker_memory="128M", environment=environment)
    stack.enter_context(cluster).start_cluster()
    size = {"vertex_count": 3000, "edge_count": 20_000, "partition_count": 4}
    local_graph = cluster.generate_graph(**size)
    generation = {"model": "web", "stored_graph": True, **size}
    cluster.require_completion(cluster.submit_job("s3://bucket/graph", generate=generation))
    first_id = cluster.submit_pagerank("first", "s3://bucket/graph", 30, min_superstep_ms=200)
    cluster.wait_for_superstep(first_id, 3)
    cluster.run_command("job", "suspend", first_id, check=True)
    if not is_control:
        s3.kill_server()
    cluster.run_command("job", "resume", first_id, check=True)
    second = cluster.wait_for_end(cluster.submit_pagerank("second", local_graph, 3), 70)
    cluster.print_events(first_id)
    if second["state"] != "COMPLETED":
        return f"{describe_job(second)} after 70 s behind {describe_job(cluster.get_status(first_id))[:200]}"
    return None


run_script(check_promise)
