"""Suspended, preempted and concurrent jobs repeat no superstep, and have the bytes of an undisturbed run."""

import json
import os
import signal

from harness import (
    PAGERANK,
    Cluster,
    create_run_spec,
    describe_job,
    hash_output,
    require_condition,
    run_cases,
    start_managed_cluster,
    wait_until,
)

ITERATION_COUNT = 30

EXITING_SOURCE = """
import org.lorvik.api.*;

public final class Exiting implements VertexProgram {
  public Exiting(Schema schema, Parameters parameters) {
    schema.addLongProperty("value");
  }

  public void computeVertex(Vertex vertex) {
    if (vertex.getSuperstep() == 2) {
      Runtime.getRuntime().halt(3);
    }
  }
}
"""


def create_graph(cluster):
    """Also writes the expected output."""
    graph = cluster.generate_graph()
    cluster.require_completion(cluster.submit_pagerank("expected", graph, ITERATION_COUNT))
    return graph


def submit_pagerank(cluster, output, graph, priority=0, max_workers=0, **run_options):
    parameters = {"iterations": ITERATION_COUNT}
    spec = create_run_spec(graph, cluster.get_location(output), PAGERANK, parameters, **run_options)
    return cluster.submit_spec({**spec, "priority": priority, "max_workers": max_workers})


def check_completion(cluster, job_id, output, redone_partitions=()):
    status = cluster.wait_for_end(job_id, 120)
    cluster.print_events(job_id)
    if status["state"] != "COMPLETED":
        return [describe_job(status)]
    violations = []
    if hash_output(cluster.directory / output) != hash_output(cluster.directory / "expected"):
        violations.append(f"{output} differs from the expected output")
    partitions = cluster.get_status(job_id, has_partitions=True)["partitions"]
    counts = {each["compute_count"] for each in partitions if each["id"] not in redone_partitions}
    if counts != {ITERATION_COUNT + 1}:
        violations.append(f"the partitions of {job_id} have the compute counts {counts}")
    return violations


def suspended_job_survives_restart(directory, stack):
    cluster = start_managed_cluster(directory / "cluster", stack, worker_count=3)
    job_id = submit_pagerank(cluster, "ranks", create_graph(cluster), min_superstep_ms=150)
    cluster.wait_for_superstep(job_id, 3)
    status = json.loads(cluster.run_command("job", "suspend", job_id, "--json", check=True).stdout)
    violations = []
    if status["error_code"] != "SUSPENDED" or status["checkpoint_superstep"] != status["superstep"]:
        violations.append(f"job suspend returned {describe_job(status)}")

    def get_used_bytes():
        metrics = [worker["metrics"] for worker in cluster.get_live_workers()]
        return sum(each["native_memory_bytes"] + each["spilled_bytes"] + each["log_bytes"] for each in metrics)

    if not wait_until(lambda: get_used_bytes() == 0, 30):
        violations.append(f"the workers hold {get_used_bytes()} bytes of a suspended job")
    cluster.stop_cluster()
    cluster.start_cluster("--workers", 2)
    if cluster.get_status(job_id)["error_code"] != "SUSPENDED":
        violations.append(f"after a restart, {describe_job(cluster.get_status(job_id))}")
    cluster.run_command("job", "resume", job_id, check=True)
    violations += check_completion(cluster, job_id, "ranks")
    if cluster.run_command("job", "suspend", job_id).returncode != 1:
        violations.append("job suspend accepted a completed job")
    return violations


def priority_preempts_across_failover():
    with Cluster(coordinator_count=3) as cluster:
        cluster.start_cluster()
        graph = create_graph(cluster)
        low_id = submit_pagerank(cluster, "low", graph, min_superstep_ms=300)
        cluster.wait_for_superstep(low_id, 1)
        options = ["--iterations", ITERATION_COUNT, "--min-superstep-ms", 100, "--priority", 1]
        high_id = cluster.submit_command(
            "run", "pagerank", "--input", graph, "--output", cluster.directory / "high", *options
        )
        cluster.wait_for_superstep(high_id, 1)
        status = cluster.get_status(low_id)
        violations = [] if status["error_code"] == "PREEMPTED" else [describe_job(status)]
        cluster.kill_processes(cluster.find_leader())
        return violations + check_completion(cluster, high_id, "high") + check_completion(cluster, low_id, "low")


def crashing_jar_spares_other_job():
    with Cluster(worker_count=3) as cluster:
        cluster.start_cluster()
        graph = create_graph(cluster)
        program = cluster.upload_program("Exiting", EXITING_SOURCE)
        job_id = submit_pagerank(cluster, "ranks", graph, max_workers=2, min_superstep_ms=400)
        crashing_id = cluster.submit_job("crashing", run={"input": {"location": graph}, "program": program})
        require_condition(lambda: cluster.get_events(crashing_id, "worker_lost"), 60, "the crash")
        status = cluster.get_status(job_id)
        violations = [] if status["state"] == "RUNNING" else [describe_job(status)]
        cluster.run_command("job", "cancel", crashing_id, check=True)
        violations += check_completion(cluster, job_id, "ranks")
        if len(cluster.get_owners(job_id)) != 2:
            violations.append(f"the job with max_workers 2 has the owners {cluster.get_owners(job_id)}")
        return violations


def stop_saves_overtaken_job(directory, stack):
    """The first job has lost partitions and waits for the second one, which is running."""
    cluster = start_managed_cluster(directory / "cluster", stack)
    graph = create_graph(cluster)
    options = {"checkpoint_interval": 100, "min_superstep_ms": 400}
    first_id = submit_pagerank(cluster, "first", graph, min_workers=2, **options)
    cluster.wait_for_superstep(first_id, 3)
    lost_partitions = cluster.get_owners(first_id)["w0"]
    os.kill(next(each["pid"] for each in cluster.get_live_workers() if each["id"] == "w0"), signal.SIGKILL)
    second_id = submit_pagerank(cluster, "second", graph, **options)
    cluster.wait_for_superstep(second_id, 1)
    cluster.run_command("cluster", "add-workers", "--count", 1, check=True)
    require_condition(lambda: cluster.get_status(first_id)["error_code"] == "WAITING_FOR_JOB", 5, "the wait")
    cluster.stop_cluster()
    cluster.start_cluster()
    return check_completion(cluster, second_id, "second") + check_completion(
        cluster, first_id, "first", lost_partitions
    )


run_cases(
    suspended_job_survives_restart,
    priority_preempts_across_failover,
    crashing_jar_spares_other_job,
    stop_saves_overtaken_job,
)
