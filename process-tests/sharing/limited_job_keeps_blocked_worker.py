"""A job with --max-workers must not stay on a faulty worker while it could get a healthy one.

urgent_read_only, urgent_partition: A job with priority 0 runs on w0. The free worker w1 has a read-only mount of the
outputs, or cannot reach S3. A job with priority 1 and max_workers=1 must preempt the first one.
idle_mtu: The only worker of an import with max_workers=1 drops large packets, and the other worker is idle.
--control leaves the faults out, and in idle_mtu keeps the fault but omits max_workers.
"""

from dataclasses import replace

from harness import RECOVERY_PROFILE, Cluster, create_run_spec, describe_job, enter_namespaces, run_cases
from harness.routed_storage import STORAGE_ADDRESS, RoutedS3

PROFILE = replace(RECOVERY_PROFILE, has_tls=False, worker_memory="128M", has_coordinator_hosts=False)
GENERATION = {"model": "web", "vertex_count": 3000, "edge_count": 20_000, "stored_graph": True, "partition_count": 4}


def check_urgent_job(cluster, graph, root, start_faulty_worker, timeout_seconds):
    cluster.start_cluster(["w0"])
    cluster.require_completion(cluster.submit_job(graph, generate=GENERATION))
    spec = create_run_spec(graph, f"{root}/long", parameters={"iterations": 5000}, min_superstep_ms=30_000)
    long_id = cluster.submit_spec(spec | {"max_workers": 1})
    cluster.wait_for_job(long_id, lambda each: each["state"] == "RUNNING")
    start_faulty_worker()
    spec = create_run_spec(graph, f"{root}/urgent", parameters={"iterations": 3})
    urgent_id = cluster.submit_spec(spec | {"max_workers": 1, "priority": 1})
    status = cluster.wait_for_end(urgent_id, timeout_seconds)
    cluster.print_events(urgent_id)
    cluster.print_events(long_id)
    eviction_count = sum("evicting worker" in line for line in cluster.read_log("c0").splitlines())
    if status["state"] != "COMPLETED":
        return f"after {timeout_seconds} s ({eviction_count} evictions) the urgent job is {describe_job(status)[:250]}"
    return None


def urgent_read_only(directory, stack, is_control):
    cluster = stack.enter_context(Cluster(directory / "cluster", profile=PROFILE))
    outputs = directory / "outputs"
    outputs.mkdir()

    def start_faulty_worker():
        script = f'mount --bind -o ro {outputs} {outputs} && exec "$@"'
        cluster.start_worker("w1", prefix=[] if is_control else ["unshare", "--mount", "sh", "-c", script, "sh"])
        cluster.wait_for_registration()

    return check_urgent_job(cluster, f"file:{directory}/graph", f"file:{outputs}", start_faulty_worker, 75)


def urgent_partition(directory, stack, is_control):
    s3 = RoutedS3(directory / "s3", stack)
    options = {"storage": f"{s3.url}/storage", "environment": s3.environment, "has_separate_hosts": True}
    cluster = stack.enter_context(Cluster(directory / "cluster", profile=PROFILE, **options))
    stack.callback(cluster.bridge.delete_links)
    cluster.get_host("w0"), cluster.get_host("w1")
    for worker_id in cluster.worker_ids:
        cluster.get_host(worker_id).configure_interfaces(f"route add {STORAGE_ADDRESS} via 10.213.0.1")

    def start_faulty_worker():
        cluster.start_workers(["w1"])
        if not is_control:
            cluster.set_firewall("w1", [], [f"ip daddr {STORAGE_ADDRESS} drop"])

    return check_urgent_job(cluster, f"{s3.url}/graph", s3.url, start_faulty_worker, 240)


def idle_mtu(directory, stack, is_control):
    cluster = stack.enter_context(Cluster(directory / "cluster", profile=PROFILE, has_separate_hosts=True))
    stack.callback(cluster.bridge.delete_links)
    cluster.start_cluster(["w0"])
    cluster.set_firewall("w0", [], ["meta length > 400 drop"])
    generation = GENERATION | {"partition_count": 256}
    job_id = cluster.submit_job("graph", generate=generation, **({} if is_control else {"max_workers": 1}))
    cluster.wait_for_job(job_id, lambda each: each["state"] != "QUEUED")
    cluster.start_processes("w1")
    status = cluster.wait_for_end(job_id, 110)
    cluster.print_events(job_id)
    return None if status["state"] == "COMPLETED" else f"beside an idle worker: {describe_job(status)[:300]}"


enter_namespaces()
run_cases(urgent_read_only, idle_mtu, urgent_partition)
