"""A damaged spill file must not change a job's values.

The program sends markers, and counts the wrong ones that it receives. While it blocks in its last partition, one bit
of each marker in the spill file is flipped. A write to that mapped file has the same effect as a damaged page that is
read back from disk. The other partitions have sent the markers, or with --unfinished-outbox the blocked one.
--control flips no bit.
"""

import os
import signal
import struct
import sys
from pathlib import Path

from fault_cluster import Cluster, SetupError, require_condition, run_script

MARKER = 0x1234_5678_9ABC_DEF0
VERTEX_COUNT = 8000
BLOCK_BYTES = 1 << 20
SOURCE = """
import java.io.File;
import org.lorvik.api.*;
public final class Markers implements VertexProgram {
  private final LongProperty errorCount;
  private final LongChannel channel;
  public Markers(Schema schema, Parameters parameters) {
    errorCount = schema.addLongProperty("error_count");
    channel = schema.addLongChannel("markers", ChannelOptions.toVertices());
  }
  public void computeVertex(Vertex vertex) {
    LongMessages messages = vertex.getMessages(channel);
    for (int index = 0; index < messages.getCount(); index++) {
      if (messages.getLong(index) % 2 != 0) vertex.setValue(errorCount, vertex.getValue(errorCount) + 1);
    }
    if (vertex.getSuperstep() == 2) {
      vertex.voteToHalt();
      return;
    }
    boolean isLast = vertex.getPartition().getNumber() == 63;
    long value = isLast == DAMAGES_LAST ? MARKER : 0;
    for (int index = 0; index < 2048; index++) vertex.sendMessage(channel, vertex.getId(), value);
    File blocked = new File("DIRECTORY/blocked");
    if (isLast && vertex.getPosition() == 100 && new File("DIRECTORY/block").renameTo(blocked)) {
      while (blocked.exists()) java.util.concurrent.locks.LockSupport.parkNanos(10_000_000);
    }
  }
}
"""


def submit_program(cluster):
    path = cluster.directory / "edges.txt"
    path.write_text("".join(f"{index} {(index + 1) % VERTEX_COUNT}\n" for index in range(VERTEX_COUNT)))
    source = SOURCE.replace("MARKER", f"{MARKER}L").replace("DIRECTORY", str(cluster.directory))
    program = cluster.upload_program(
        "Markers", source.replace("DAMAGES_LAST", str("--unfinished-outbox" in sys.argv).lower())
    )
    return cluster.submit_job(
        "output", run={"input": {"location": f"file:{path}", "partition_count": 64}, "program": program}
    )


def damage_markers(cluster):
    cluster.send_signal("w1", signal.SIGSTOP)
    marker, marker_count = struct.pack("<q", MARKER), 0
    for descriptor in Path(f"/proc/{cluster.processes['w1'].pid}/fd").iterdir():
        if "/spill" in os.path.realpath(descriptor):
            with descriptor.open("r+b", buffering=0) as file:
                while block := file.read(BLOCK_BYTES):
                    marker_count += block.count(marker)
                    damaged_block = block.replace(marker, struct.pack("<q", MARKER ^ 1))
                    os.pwrite(file.fileno(), damaged_block, file.tell() - len(block))
    cluster.send_signal("w1", signal.SIGCONT)
    if marker_count == 0:
        raise SetupError("the spill file of w1 has no marker")


def check_output(cluster, job_id):
    status = cluster.wait_for_end(job_id, 300)
    cluster.print_events(job_id)
    print((cluster.directory / "logs/w1.log").read_text())
    if status["state"] != "COMPLETED":
        return [f"the job is {status['state']}: {status['reason']}"]
    rows = [row for path in (cluster.directory / "output").glob("part-*") for row in path.read_text().splitlines()]
    wrong_count = VERTEX_COUNT - sum(row.split()[1] == "0" for row in rows)
    return [f"the job is COMPLETED with {wrong_count} wrong values"] if wrong_count else []


def check_promise(is_control):
    with Cluster(worker_memory="128M", log_budget="4G") as cluster:
        cluster.start_workers(["w1"])
        (cluster.directory / "block").touch()
        job_id = submit_program(cluster)
        require_condition((cluster.directory / "blocked").exists, 120, "the last partition to block")
        if not is_control:
            damage_markers(cluster)
        (cluster.directory / "blocked").unlink()
        cluster.start_workers(["w0"])
        return check_output(cluster, job_id)


run_script(check_promise)
