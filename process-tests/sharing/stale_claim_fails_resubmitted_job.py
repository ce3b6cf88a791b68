"""A job that reuses a cancelled job's output must run once that output's S3 server is back (O6, O12, J5).

Trigger: The output's server is down. The user cancels the job and submits it again with the same output, as
docs/command-line.md permits. The server returns. --control cancels and resubmits without the outage.
"""

import time

from harness import Cluster, S3Server, create_aws_environment, describe_job, enter_namespaces, run_command, run_script


def check_promise(directory, stack, is_control):
    s3 = S3Server(directory / "s3", stack)
    environment = create_aws_environment(s3.port)
    cluster = Cluster(directory / "cluster", worker_count=1, worker_memory="128M", environment=environment)
    stack.enter_context(cluster).start_cluster()
    graph = cluster.generate_graph(vertex_count=3000, edge_count=20_000, partition_count=4)
    violations = []
    for index in range(3):
        output = f"s3://bucket/ranks-{index}"
        first_id = cluster.submit_pagerank(output, graph, 500, min_superstep_ms=200)
        cluster.wait_for_superstep(first_id, 1)
        if not is_control:
            rules = f"table ip faults {{ chain input {{ type filter hook input priority 0; tcp dport {s3.port} reject with tcp reset; }}; }}\n"
            run_command("nft", "-f", "-", input_text=rules)
        cluster.run_command("job", "cancel", first_id, check=True)
        second_id = cluster.submit_pagerank(output, graph, 3)
        time.sleep(2 + 3 * index)
        if not is_control:
            run_command("nft", "delete", "table", "ip", "faults")
        status = cluster.wait_for_end(second_id)
        print(describe_job(status))
        if status["state"] != "COMPLETED":
            violations.append(describe_job(status))
    return violations


enter_namespaces()
run_script(check_promise)
