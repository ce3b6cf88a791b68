"""A table's first commit during the listing of an input must not evict a worker (I1, F25).

Trigger: The input spans two Delta Lake tables on S3. The log of the second appears between the input's two listings.
--control uploads it before the job.

Cause: TableFormats kept the first listing's result that the directory is no table.
"""

import json

from harness import WCC, Cluster, S3Proxy, S3Server, describe_job, require_setup, run_script

COMMIT_PATH = "_delta_log/00000000000000000000.json"
COMMIT = json.dumps({"add": {"path": "committed.txt"}}).encode()


def check_promise(directory, stack, is_control):
    s3 = S3Server(directory / "s3", stack)
    proxy = S3Proxy(s3, stack)
    s3.put_object("tables/a/committed.txt", b"1 2\n")
    s3.put_object(f"tables/a/{COMMIT_PATH}", COMMIT)
    s3.put_object("tables/b/committed.txt", b"2 3\n")
    s3.put_object("tables/b/uncommitted.txt", b"3 4\n")
    if is_control:
        s3.put_object(f"tables/b/{COMMIT_PATH}", COMMIT)

    def commit_second_table(request):
        if request.key == f"tables/a/{COMMIT_PATH}" and not s3.list_keys("tables/b/_delta_log"):
            s3.put_object(f"tables/b/{COMMIT_PATH}", COMMIT)

    proxy.intercept = commit_second_table
    cluster = Cluster(directory / "cluster", worker_memory="128M", environment=proxy.environment)
    stack.enter_context(cluster).start_cluster()
    job_id = cluster.submit_run(WCC, "s3://bucket/tables", "components")
    status = cluster.wait_for_end(job_id)
    require_setup(s3.list_keys("tables/b/_delta_log"), "the job did not read the first table's log")
    violations = [f"{each['worker']} was lost: {each['cause']}" for each in cluster.get_events(job_id, "worker_lost")]
    if status["state"] != "COMPLETED" or status["edge_count"] != 2:
        violations.append(f"{describe_job(status)} edge_count={status['edge_count']}, expected 2")
    return violations


run_script(check_promise)
