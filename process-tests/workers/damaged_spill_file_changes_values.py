"""A damaged spill file must not change a job's values.

Each program stores a marker, and counts the wrong ones that it reads. During the job, one bit of each marker
in the spill file of w1 is flipped. A write to that mapped file has the same effect as a damaged page that is read
back from disk. --control flips no bit.
"""

import os
import signal
import struct
from pathlib import Path

from fault_cluster import Cluster, SetupError, require_condition, run_script, select_cases

MARKER = 0x1234_5678_9ABC_DEF0
VERTEX_COUNT = 8000
BLOCK_BYTES = 1 << 20
MESSAGE_SOURCE = """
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
      if (messages.getLong(index) != MARKER) vertex.setValue(errorCount, vertex.getValue(errorCount) + 1);
    }
    if (vertex.getSuperstep() == 4) {
      vertex.voteToHalt();
      return;
    }
    for (int index = 0; index < 2048; index++) vertex.sendMessage(channel, vertex.getId(), MARKER);
  }
}
"""
PROPERTY_SOURCE = """
import java.io.File;
import java.nio.ByteBuffer;
import org.lorvik.api.*;
public final class Markers implements VertexProgram {
  private final LongProperty errorCount;
  private final BytesProperty markers;
  private final ByteBuffer content = ByteBuffer.allocate(20_000);
  public Markers(Schema schema, Parameters parameters) {
    errorCount = schema.addLongProperty("error_count");
    markers = schema.addBytesProperty("markers");
    schema.addOutputColumn(errorCount);
    for (int offset = 0; offset < content.limit(); offset += 8) content.putLong(offset, MARKER);
  }
  public void computePartition(GraphPartition partition) {
    File blocked = new File("DIRECTORY/blocked");
    if (partition.getSuperstep() > 0 && new File("DIRECTORY/block-" + partition.getNumber()).renameTo(blocked)) {
      while (blocked.exists()) java.util.concurrent.locks.LockSupport.parkNanos(10_000_000);
    }
  }
  public void computeVertex(Vertex vertex) {
    if (vertex.getSuperstep() == 0) {
      vertex.setValue(markers, content);
    } else if (vertex.getSuperstep() == 20) {
      vertex.setValue(errorCount, vertex.getValue(markers).equals(content) ? 0 : 1);
      vertex.voteToHalt();
    }
  }
}
"""


def submit_program(cluster, source, **options):
    path = cluster.directory / "edges.txt"
    path.write_text("".join(f"{index} {(index + 1) % VERTEX_COUNT}\n" for index in range(VERTEX_COUNT)))
    source = source.replace("MARKER", f"{MARKER}L").replace("DIRECTORY", str(cluster.directory))
    program = cluster.upload_program("Markers", source)
    return cluster.submit_job(
        "output", run={"input": {"location": f"file:{path}", "partition_count": 64}, "program": program, **options}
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
        return f"the job is {status['state']}: {status['reason']}"
    rows = [row for path in (cluster.directory / "output").glob("part-*") for row in path.read_text().splitlines()]
    wrong_count = VERTEX_COUNT - sum(row.split()[1] == "0" for row in rows)
    return f"the job is COMPLETED with {wrong_count} wrong values" if wrong_count else None


def check_messages(cluster, is_control):
    job_id = submit_program(cluster, MESSAGE_SOURCE, min_superstep_ms=3000)
    cluster.wait_for_superstep(job_id, 1, 180)
    if not is_control:
        damage_markers(cluster)
    return check_output(cluster, job_id)


def check_adopted_partitions(cluster, is_control):
    job_id = submit_program(cluster, PROPERTY_SOURCE, min_superstep_ms=300, checkpoint_interval=100)
    cluster.wait_for_superstep(job_id, 2, 180)
    lost_partition = cluster.get_owners(job_id)["w0"][0]
    cluster.send_signal("w0", signal.SIGSTOP)
    (cluster.directory / f"block-{lost_partition}").touch()
    cluster.kill_processes(["w0"])
    require_condition((cluster.directory / "blocked").exists, 180, "w1 to compute an adopted partition")
    if not is_control:
        damage_markers(cluster)
    (cluster.directory / "blocked").unlink()
    cluster.start_workers(["w2", "w3"])
    return check_output(cluster, job_id)


def check_promise(is_control):
    violations = []
    for name, check in select_cases({each.__name__: each for each in (check_messages, check_adopted_partitions)}):
        with Cluster(worker_memory="128M", log_budget="4G") as cluster:
            cluster.start_workers(["w0", "w1"])
            if violation := check(cluster, is_control):
                violations.append(f"{name}: {violation}")
    return violations


run_script(check_promise)
