"""A damaged spill file must not change a job's values.

The program sends markers, and counts the wrong ones that it receives. While it blocks in its last partition, one bit
of each marker in the spill file is flipped. The other partitions have sent the markers, or with --unfinished-outbox the
blocked one. With --waiting-partitions they are in the other partitions' arrays, and with --running-partition in the
blocked one's. A running partition is pinned, so the file need not have its markers.
With --suspended-partition, they are in the array of a running partition that has lost its memory to another thread.
With check_adopted_partitions, the markers are a bytes property, and the program blocks in an adopted partition.
With check_algorithm NAME, one bit of every page is flipped during a built-in algorithm. --control flips no bit.
"""

import os
import random
import signal
import struct
import sys

from harness import Cluster, SetupError, read_output, require_condition, run_script
from harness.spill import list_spill_files

MARKER = 0x1234_5678_9ABC_DEF0
VERTEX_COUNT = 8000
BLOCK_BYTES = 1 << 20
CLASS_NAMES = {"cdlp": "LabelPropagation", "pagerank": "PageRank", "wcc": "ConnectedComponents"}
MESSAGE_SOURCE = """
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
ARRAY_SOURCE = """
import java.io.File;
import org.lorvik.api.*;
public final class Markers implements VertexProgram {
  private final LongProperty errorCount;
  private final PartitionArray<LongArray> markers;
  public Markers(Schema schema, Parameters parameters) {
    errorCount = schema.addLongProperty("error_count");
    markers = schema.addPartitionArray("markers", LongArray.class);
  }
  public void computePartition(GraphPartition partition) {
    if (partition.getSuperstep() > 0) return;
    boolean isLast = partition.getNumber() == 63;
    LongArray array = partition.getArray(markers);
    array.setLength(400_000);
    for (int index = 0; index < 400_000; index++) array.setLong(index, isLast == DAMAGES_LAST ? MARKER : 0);
    File blocked = new File("DIRECTORY/blocked");
    if (isLast && new File("DIRECTORY/block").renameTo(blocked)) {
      while (blocked.exists()) java.util.concurrent.locks.LockSupport.parkNanos(10_000_000);
    }
  }
  public void computeVertex(Vertex vertex) {
    if (vertex.getSuperstep() == 2) {
      vertex.setValue(errorCount, vertex.getPartition().getArray(markers).getLong(vertex.getPosition()) % 2);
      vertex.voteToHalt();
    }
  }
}
"""
GROWING_SOURCE = """
import java.io.File;
import org.lorvik.api.*;
public final class Markers implements VertexProgram {
  private final LongProperty errorCount;
  private LongArray markers;
  public Markers(Schema schema, Parameters parameters) {
    errorCount = schema.addLongProperty("error_count");
  }
  public void computePartition(GraphPartition partition) {
    int number = partition.getNumber();
    int length = number < 2 ? 6_000_000 : partition.getVertexCount();
    markers = partition.createScratchArray(LongArray.class, length);
    for (int index = 0; index < length; index++) markers.setLong(index, MARKER);
    if (number >= 2) return;
    new File("DIRECTORY/filled-" + number).mkdir();
    File other = new File("DIRECTORY/filled-" + (1 - number));
    while (!other.exists()) java.util.concurrent.locks.LockSupport.parkNanos(10_000_000);
    partition.createScratchArray(LongArray.class, length);
    File blocked = new File("DIRECTORY/blocked");
    if (new File("DIRECTORY/block").renameTo(blocked)) {
      while (blocked.exists()) java.util.concurrent.locks.LockSupport.parkNanos(10_000_000);
    }
  }
  public void computeVertex(Vertex vertex) {
    vertex.setValue(errorCount, markers.getLong(vertex.getPosition()) % 2);
    vertex.voteToHalt();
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


def damage_spill_file(cluster, damage_block):
    """Replaces each block of the spill file of w1 by damage_block(block), and returns whether one has changed."""
    cluster.send_signal("w1", signal.SIGSTOP)
    block_count, is_damaged = 0, False
    for descriptor in list_spill_files(cluster.processes["w1"].pid):
        with descriptor.open("r+b", buffering=0) as file:
            while block := file.read(BLOCK_BYTES):
                damaged_block = damage_block(block)
                block_count += 1
                is_damaged |= damaged_block != block
                os.pwrite(file.fileno(), damaged_block, file.tell() - len(block))
    cluster.send_signal("w1", signal.SIGCONT)
    if block_count == 0:
        raise SetupError("w1 has spilled nothing")
    return is_damaged


def damage_markers(cluster, are_pinned=False):
    marker, wrong_marker = struct.pack("<q", MARKER), struct.pack("<q", MARKER ^ 1)
    if not damage_spill_file(cluster, lambda block: block.replace(marker, wrong_marker)) and not are_pinned:
        raise SetupError("the spill file of w1 has no marker")


def flip_page_bits(block):
    damaged_block = bytearray(block)
    for offset in range(1029, len(block), 4096):
        damaged_block[offset] ^= 1
    return damaged_block


def check_output(cluster, job_id):
    status = cluster.wait_for_end(job_id, 300)
    cluster.print_events(job_id)
    print((cluster.directory / "logs/w1.log").read_text())
    if status["state"] != "COMPLETED":
        return [f"the job is {status['state']}: {status['reason']}"]
    rows = [row for path in (cluster.directory / "output").glob("part-*") for row in path.read_text().splitlines()]
    wrong_count = VERTEX_COUNT - sum(row.split()[1] == "0" for row in rows)
    return [f"the job is COMPLETED with {wrong_count} wrong values"] if wrong_count else []


def check_last_partition(cluster, source, is_control):
    (cluster.directory / "block").touch()
    damages_last = "--unfinished-outbox" in sys.argv or "--running-partition" in sys.argv
    job_id = submit_program(cluster, source.replace("DAMAGES_LAST", str(damages_last).lower()))
    require_condition((cluster.directory / "blocked").exists, 120, "the last partition to block")
    if not is_control:
        damage_markers(cluster, are_pinned=damages_last)
    (cluster.directory / "blocked").unlink()
    cluster.start_workers(["w0"])
    return check_output(cluster, job_id)


def check_adopted_partitions(cluster, is_control):
    job_id = submit_program(cluster, PROPERTY_SOURCE, min_superstep_ms=300, checkpoint_interval=100)
    cluster.wait_for_superstep(job_id, 2, 180)
    lost_partition = cluster.get_owners(job_id)["w0"][0]
    cluster.send_signal("w0", signal.SIGSTOP)
    (cluster.directory / f"block-{lost_partition}").touch()
    cluster.kill_processes("w0")
    require_condition((cluster.directory / "blocked").exists, 180, "w1 to compute an adopted partition")
    if not is_control:
        damage_markers(cluster)
    (cluster.directory / "blocked").unlink()
    cluster.start_workers(["w2", "w3"])
    return check_output(cluster, job_id)


def check_algorithm(algorithm, is_control):
    with Cluster(worker_memory="16M") as cluster:
        cluster.start_coordinators()
        path = cluster.directory / "edges.txt"
        generator = random.Random(1)
        path.write_text("".join(f"{index % 300_000} {generator.randrange(300_000)}\n" for index in range(3_000_000)))
        cluster.start_workers(["w1"])
        parameters = {"iterations": "10"} if algorithm in ("pagerank", "cdlp") else {}
        run = {
            "input": {"location": f"file:{path}", "partition_count": 64, "vertex_order": "VERTEX_ORDER_ID"},
            "program": {"class_name": f"org.lorvik.algorithms.{CLASS_NAMES[algorithm]}", "parameters": parameters},
        }
        statuses = [cluster.wait_for_end(cluster.submit_job("expected", run=run), 300)]
        job_id = cluster.submit_job("output", run={**run, "min_superstep_ms": 1000})
        cluster.wait_for_superstep(job_id, 1, 180)
        damage_spill_file(cluster, bytes if is_control else flip_page_bits)
        if not is_control:
            require_condition(lambda: cluster.processes["w1"].poll(), 120, "w1 to find the damage")
        cluster.start_workers(["w0"])
        statuses.append(cluster.wait_for_end(job_id, 300))
        expected, actual = (read_output(cluster.directory / name) for name in ("expected", "output"))
        violations = [
            f"a job is {each['state']}: {each['reason']}" for each in statuses if each["state"] != "COMPLETED"
        ]
        return violations or ([] if expected and actual == expected else ["the output differs from the undamaged one"])


def check_promise(is_control):
    if "check_algorithm" in sys.argv:
        return check_algorithm(sys.argv[sys.argv.index("check_algorithm") + 1], is_control)
    is_suspended = "--suspended-partition" in sys.argv
    with Cluster(worker_memory="128M", log_budget="4G", thread_count=2 if is_suspended else 1) as cluster:
        cluster.start_coordinators()
        if "check_adopted_partitions" in sys.argv:
            cluster.start_workers(["w0", "w1"])
            return check_adopted_partitions(cluster, is_control)
        cluster.start_workers(["w1"])
        if is_suspended:
            return check_last_partition(cluster, GROWING_SOURCE, is_control)
        uses_array = "--waiting-partitions" in sys.argv or "--running-partition" in sys.argv
        return check_last_partition(cluster, ARRAY_SOURCE if uses_array else MESSAGE_SOURCE, is_control)


run_script(check_promise)
