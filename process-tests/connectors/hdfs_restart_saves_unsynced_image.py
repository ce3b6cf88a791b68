"""With config/hdfs-site.xml, the NameNode must start after a power loss that follows its restart.

Hadoop does not sync an image, so the power loss empties each one that the restart saved. With --control, it does not.
"""

import os
import time

from harness import IS_CONTROL, Hdfs, SetupError, run_script, wait_until


def restart_name_node(hdfs):
    hdfs.start_node("name")
    process = hdfs.processes["name"]
    wait_until(lambda: process.poll() is not None or hdfs.run_shell("-test", "-f", "/ready").returncode == 0, 90, 1)
    return process.poll() is None


def check_restart(directory, stack):
    hdfs = Hdfs(directory / "hdfs", stack, data_node_count=2)
    hdfs.kill_node("name")
    image_directory = hdfs.directory / "name/name/current"
    synced_files = set(image_directory.glob("fsimage_*"))
    for path in synced_files:
        os.utime(path, (time.time() - 86400,) * 2)
    if not restart_name_node(hdfs):
        raise SetupError("the NameNode did not restart")
    hdfs.kill_node("name")
    for path in [] if IS_CONTROL else set(image_directory.glob("fsimage_*")) - synced_files:
        if path.suffix != ".md5":
            path.write_bytes(b"")
    return [] if restart_name_node(hdfs) else ["the NameNode does not start after the power loss"]


run_script(check_restart)
