"""A sendToNeighbors call that reaches no edge must not cause another superstep (docs/programming.md).

With --control, the vertex does not send.
"""

import re

from lorvik_cluster import IS_CONTROL, Cluster, SetupError, run_check

SOURCE = """
import org.lorvik.api.*;

public final class SingleSender implements VertexProgram {
  private final LongChannel channel;
  private final long senderId;

  public SingleSender(Schema schema, Parameters parameters) {
    schema.addLongProperty("value");
    senderId = %d;
    channel = schema.addLongChannel("values", ChannelOptions.toNeighbors(Direction.%s).withCombiner(Combiner.MIN));
  }

  public void computeVertex(Vertex vertex) {
    if (vertex.getId() == senderId) {
      vertex.sendToNeighbors(channel, 1);
    }
    vertex.voteToHalt();
  }

  public void computeMaster(Master master) {
    master.setSummary("last_superstep", Integer.toString(master.getSuperstep()));
  }
}
"""


def find_problems():
    problems = []
    with Cluster(worker_count=1) as cluster:
        edges, vertices = cluster.write_file("edges.txt", "1 2\n"), cluster.write_file("vertices.txt", "1\n2\n3\n")
        for sender_id, direction in ((2, "OUT"), (1, "IN"), (3, "BOTH")):
            program = cluster.build_jar("SingleSender", SOURCE % (0 if IS_CONTROL else sender_id, direction))
            values, errors = cluster.run_job(*program, "--input", edges, "--vertex-file", vertices)
            if values is None:
                raise SetupError(errors)
            if (superstep := re.search(r"last_superstep +(\d+)", errors)[1]) != "0":
                problems.append(f"on {direction}, computeMaster last ran after superstep {superstep}, expected 0")
    return problems


run_check(find_problems)
