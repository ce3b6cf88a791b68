"""A committed file that is missing must fail the job, also if its table has no other selected file (I3).

Trigger: The input spans two Delta Lake tables, and the only data directory of one is deleted. --control keeps it.

Cause: TableFormats read only the logs of tables that contain a listed file.
"""

import shutil

import deltalake
import pyarrow

from harness import run_input_cases


def check_missing_directory(cluster, has_trigger):
    tables = cluster.create_path("tables")
    for source, name in enumerate(["a", "b"]):
        rows = pyarrow.table({"source": [source], "target": [9], "day": [7]})
        deltalake.write_deltalake(tables / name, rows, partition_by=["day"])
    if has_trigger:
        shutil.rmtree(tables / "b/day=7")
    for location in [tables, tables / "*/day=7"]:
        result = cluster.run_job("wcc", location)
        is_refused = has_trigger and result.is_refused("b/day=7/.*missing")
        if not is_refused and (violation := result.compare_summary(edge_count=2)):
            return violation
    return None


run_input_cases([check_missing_directory])
