"""A job whose workers wait for disk space must let a small job run, and keep its own partitions."""

from harness import WCC, describe_job, enter_namespaces, run_cases
from harness.spill import SpillCluster


def check_small_job(stack, priority):
    cluster = stack.enter_context(SpillCluster(worker_count=2, worker_memory="32M"))
    for worker_id in cluster.worker_ids:
        cluster.set_disk_size(worker_id, "8M")
    cluster.start_cluster()
    large_id = cluster.submit_arrays("large", 6, first_superstep=4)
    violations = cluster.check_pause(large_id, "waits for free disk space")
    run = {"input": {"location": cluster.graph}, "program": {"class_name": WCC}}
    small_id = cluster.submit_job("small", run=run, priority=priority)
    status = cluster.wait_for_end(small_id, 45)
    if status["state"] != "COMPLETED":
        violations.append(f"the small job is {describe_job(status)}")
    for worker_id in cluster.worker_ids:
        cluster.set_disk_size(worker_id, "1G")
    cluster.wait_for_end(small_id, 60)
    cluster.print_events(small_id)
    return violations + cluster.check_arrays(large_id, allows_pause=True)


def equal_priority(stack):
    return check_small_job(stack, priority=0)


def higher_priority(stack):
    return check_small_job(stack, priority=1)


enter_namespaces()
run_cases(equal_priority, higher_priority)
