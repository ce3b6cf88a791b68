"""A damaged spill file must not deliver point-to-point messages to other vertices.

Each vertex of a clustered graph sends its id to itself. The messages fill the memory, so the worker's cache from ids to
indexes goes to the spill file. While superstep 1 blocks, one bit is flipped in some pages of that cache. Only these
pages hold distinct vertex indexes, since each message is repeated. --control flips no bit.
"""

import os
import signal
import struct

from harness import Cluster, SetupError, require_condition, run_script
from harness.spill import list_spill_files

VERTEX_COUNT = 600_000
FIRST_ID = 1 << 40
PAGE = struct.Struct("<512Q")
SOURCE = """
import java.io.File;
import org.lorvik.api.*;
public final class SelfMessages implements VertexProgram {
  private final LongProperty errorCount;
  private final LongChannel channel;
  public SelfMessages(Schema schema, Parameters parameters) {
    errorCount = schema.addLongProperty("error_count");
    channel = schema.addLongChannel("ids", ChannelOptions.toVertices());
  }
  public void computePartition(GraphPartition partition) {
    File blocked = new File("DIRECTORY/blocked");
    if (partition.getSuperstep() == 1 && new File("DIRECTORY/block").renameTo(blocked)) {
      while (blocked.exists()) java.util.concurrent.locks.LockSupport.parkNanos(10_000_000);
    }
  }
  public void computeVertex(Vertex vertex) {
    LongMessages messages = vertex.getMessages(channel);
    for (int index = 0; index < messages.getCount(); index++) {
      if (messages.getLong(index) != vertex.getId()) vertex.setValue(errorCount, vertex.getValue(errorCount) + 1);
    }
    if (vertex.getSuperstep() == 2) {
      vertex.voteToHalt();
      return;
    }
    for (int index = 0; index < 6; index++) vertex.sendMessage(channel, vertex.getId(), vertex.getId());
  }
}
"""


def import_graph(cluster):
    path = cluster.directory / "edges.txt"
    path.write_text(
        "".join(f"{FIRST_ID + index} {FIRST_ID + (index + 1) % VERTEX_COUNT}\n" for index in range(VERTEX_COUNT))
    )
    cluster.start_workers(["importer"])
    specification = {"location": f"file:{path}", "partition_count": 64, "vertex_order": "VERTEX_ORDER_CLUSTERED"}
    status = cluster.wait_for_end(cluster.submit_job("graph", import_graph=specification), 300)
    if status["state"] != "COMPLETED":
        raise SetupError(f"the import is {status['state']}: {status['reason']}")
    cluster.kill_processes("importer")
    return f"file:{cluster.directory / 'graph'}"


def damage_indexes(cluster):
    cluster.send_signal("w1", signal.SIGSTOP)
    page_count = 0
    for descriptor in list_spill_files(cluster.processes["w1"].pid):
        with descriptor.open("r+b", buffering=0) as file:
            while len(page := file.read(PAGE.size)) == PAGE.size:
                words = PAGE.unpack(page)
                if max(words) < VERTEX_COUNT and len(set(words)) == len(words):
                    page_count += 1
                    os.pwrite(file.fileno(), bytes([page[0] ^ 1]), file.tell() - PAGE.size)
    cluster.send_signal("w1", signal.SIGCONT)
    print(f"damaged {page_count} pages")
    if page_count == 0:
        raise SetupError("the spill file of w1 has no page of distinct vertex indexes")


def check_promise(is_control):
    with Cluster() as cluster:
        cluster.start_coordinators()
        graph = import_graph(cluster)
        cluster.start_process("w1", "worker", ["--threads", 1, "--worker-memory", "40M", "--log-budget", "2G"])
        cluster.wait_for_registration(["w1"])
        (cluster.directory / "block").touch()
        program = cluster.upload_program("SelfMessages", SOURCE.replace("DIRECTORY", str(cluster.directory)))
        job_id = cluster.submit_job("output", run={"input": {"location": graph}, "program": program})
        require_condition((cluster.directory / "blocked").exists, 180, "superstep 1 to block")
        if not is_control:
            damage_indexes(cluster)
        (cluster.directory / "blocked").unlink()
        cluster.start_workers(["w0"])
        status = cluster.wait_for_end(job_id, 300)
        cluster.print_events(job_id)
        if status["state"] != "COMPLETED":
            return [f"the job is {status['state']}: {status['reason']}"]
        rows = [row for path in (cluster.directory / "output").glob("part-*") for row in path.read_text().splitlines()]
        wrong_count = VERTEX_COUNT - sum(row.split()[1] == "0" for row in rows)
        return [f"the job is COMPLETED with {wrong_count} wrong values"] if wrong_count else []


run_script(check_promise)
