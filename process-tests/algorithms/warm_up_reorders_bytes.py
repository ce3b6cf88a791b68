"""A worker that joins a running job crashes in its warm-up if the program sends bytes messages.

The program allows a warm-up, and only counts the lengths of its messages. Workers with 4 threads are
added while it runs. No worker may exit, and the output must be correct.
--control returns false from allowsWarmUp.
"""

import json
import random
import re

from lorvik_cluster import IS_CONTROL, Cluster, SetupError, read_output, run_check

SUPERSTEP_COUNT = 100
SOURCE = """
import java.nio.ByteBuffer;
import org.lorvik.api.*;

public final class Vectors implements VertexProgram {
  private final ByteBuffer message = ByteBuffer.allocate(64 * Double.BYTES);
  private final LongProperty byteCount;
  private final DoubleChannel scores;
  private final BytesChannel vectors;

  public Vectors(Schema schema, Parameters parameters) {
    byteCount = schema.addLongProperty("byte_count");
    scores = schema.addDoubleChannel("scores",
        ChannelOptions.toNeighbors(Direction.OUT).withCombiner(Combiner.SUM).withAlwaysDense());
    vectors = schema.addBytesChannel("vectors", ChannelOptions.toNeighbors(Direction.OUT));
  }

  public boolean allowsWarmUp() {
    return %s;
  }

  public void computeVertex(Vertex vertex) {
    BytesMessages messages = vertex.getMessages(vectors);
    for (int index = 0; index < messages.getCount(); index++) {
      vertex.setValue(byteCount, vertex.getValue(byteCount) + messages.getBytes(index).remaining());
    }
    for (message.clear(); message.hasRemaining(); ) {
      message.putDouble(vertex.getRandom().nextDouble());
    }
    vertex.sendToNeighbors(vectors, message.flip());
    vertex.sendToNeighbors(scores, 1.0);
  }

  public void computeMaster(Master master) {
    if (master.getSuperstep() == %d) {
      master.haltJob();
    }
  }
}
""" % ("false" if IS_CONTROL else "true", SUPERSTEP_COUNT)


def find_problems():
    generator = random.Random(1)
    vertex_count = 4000
    edges = [(index % vertex_count, generator.randrange(vertex_count)) for index in range(24000)]
    expected = {str(id): 0 for id in range(vertex_count)}
    for _, target in edges:
        expected[str(target)] += 512 * SUPERSTEP_COUNT
    with Cluster(worker_count=1, thread_count=4) as cluster:
        path = cluster.write_file("edges.txt", "".join("%d %d\n" % edge for edge in edges))
        output = cluster.create_output_path()
        job_id = cluster.run_command(
            "run",
            *cluster.build_jar("Vectors", SOURCE),
            "--input",
            path,
            "--output",
            output,
            "--partitions",
            24,
            "--min-superstep-ms",
            300,
            "--detach",
        ).stdout.strip()
        for superstep in (2, 25, 50):
            cluster.wait_for_superstep(job_id, superstep)
            cluster.run_command("cluster", "add-workers", "--count", 1, check=False)
        result = cluster.run_command("job", "wait", job_id, check=False)
        problems = []
        for worker in json.loads(cluster.run_command("cluster", "status", "--json").stdout)["workers"]:
            with open(f"{cluster.cluster_directory}/logs/{worker['id']}.log") as file:
                causes = re.findall(r".*(?:SIGSEGV|OutOfMemoryError|# [JjVCv] |preload of).*", file.read())
            if not worker["alive"]:
                problems.append(f"worker {worker['id']} exited without a fault: {causes[:3]}")
        if result.returncode != 0:
            problems.append("the job failed: " + result.stderr[-500:])
        elif {id: int(value) for id, value in read_output(output).items()} != expected:
            problems.append("the output is wrong")
        events = cluster.run_command("job", "events", job_id, "--json").stdout
        if not problems and "partitions_moved" not in events:
            raise SetupError("no partition moved to an added worker")
        return problems


run_check(find_problems)
