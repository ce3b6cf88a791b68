"""After one worker's exit, an adopter that exhausts its overdraft fails the job.

The job may pause, but must complete once a large worker has joined.
RLIMIT_FSIZE (prlimit) stands in for a disk with 16 MiB of free space.
The control has the same workers, and kills none.
"""

from local_cluster import FINAL_STATES, Cluster, SetupError, build_jar, run_check, wait_until

SOURCE = """
import java.nio.ByteBuffer;
import org.lorvik.api.*;

public final class Padding implements VertexProgram {
  private final BytesProperty padding;
  private final ByteBuffer content = ByteBuffer.allocate(2048);

  public Padding(Schema schema, Parameters parameters) {
    schema.addLongProperty("value");
    padding = schema.addBytesProperty("padding");
  }

  @Override
  public void computeVertex(Vertex vertex) {
    if (vertex.getSuperstep() == 0) {
      vertex.setValue(padding, content);
    } else if (vertex.getSuperstep() == 40) {
      vertex.voteToHalt();
    }
  }
}
"""


def check_recovery(is_control):
    with Cluster() as cluster:
        for worker_id in "w0", "w1":
            cluster.start_worker(worker_id, memory="300M", prefix=["prlimit", f"--fsize={16 << 20}"])
        jar_path = build_jar(cluster.directory, "Padding", SOURCE)
        cluster.wait_for_workers()
        graph = cluster.generate_graph("graph", "road", 100_000, 300_000, stored_graph=True, partition_count=2)
        job_id = cluster.submit_run(
            "Padding",
            graph,
            cluster.get_path("output"),
            jar_path=jar_path,
            min_superstep_ms=100,
            checkpoint_interval=100,
        )
        cluster.wait_for_superstep(job_id, 5)
        if not is_control:
            cluster.kill_process("w1")
        if not wait_until(lambda: cluster.get_status(job_id)["state"] in FINAL_STATES + ("PAUSED",), 90):
            raise SetupError("the job neither ended nor paused within 90 s")
        cluster.start_worker("w2", memory="1G")
        status = cluster.wait_for_end(job_id, 60)
        print(f"state={status['state']} reason={status['reason']}")
        return (
            None
            if status["state"] == "COMPLETED"
            else f"the job is {status['state']} after one worker's exit: {status['reason']}"
        )


run_check(check_recovery)
