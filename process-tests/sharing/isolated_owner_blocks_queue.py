"""One worker that cannot reach the others must not keep a queued job from healthy, idle workers.

A job with max_workers=2 starts on w0, whose firewall drops the traffic of the other workers, but not the leader's.
Three healthy workers join. A second job, which needs one worker, must complete on them. --control sets no firewall.
"""

from dataclasses import replace

from harness import RECOVERY_PROFILE, Cluster, create_run_spec, describe_job, enter_namespaces, run_script, wait_until

PROFILE = replace(RECOVERY_PROFILE, has_tls=False, worker_memory="128M", has_coordinator_hosts=False)
JOINER_IDS = ["w1", "w2", "w3"]
TIMEOUT_SECONDS = 60


def check_promise(is_control):
    with Cluster(worker_count=4, profile=PROFILE, has_separate_hosts=True) as cluster:
        cluster.start_cluster(["w0"])
        graph = cluster.generate_graph(vertex_count=3000, edge_count=20_000, partition_count=8)
        output = cluster.get_location("long")
        spec = create_run_spec(graph, output, parameters={"iterations": 5000}, min_superstep_ms=500)
        cluster.wait_for_superstep(cluster.submit_spec(spec | {"max_workers": 2}), 2)
        if not is_control:
            addresses = [cluster.get_host(each).address for each in JOINER_IDS]
            rules = [[f"ip {field} {each} drop" for each in addresses] for field in ("saddr", "daddr")]
            cluster.set_firewall("w0", *rules)
        cluster.start_workers(JOINER_IDS)

        def list_blocked_ids():
            return [each for each in JOINER_IDS if f"worker {each} gets no work" in cluster.read_log("c0")]

        # Each failed move takes about 16 s.
        wait_until(lambda: list_blocked_ids() == JOINER_IDS, 10 if is_control else 90, 1)
        status = cluster.wait_for_end(cluster.submit_pagerank("second", graph, 3), TIMEOUT_SECONDS)
        if status["state"] == "COMPLETED":
            return None
        idle_ids = sorted(each["id"] for each in cluster.get_live_workers() if not each["job"])
        return (
            f"the second job is {status['state']} after {TIMEOUT_SECONDS} s, beside the idle workers {idle_ids}; "
            f"the blocklist has {list_blocked_ids()}: {describe_job(status)}"
        )


enter_namespaces()
run_script(check_promise)
