"""A job that fits its workers' memory and spill budget must not fail because its messages are compressed.

The residual history of each of the 12 channels fits alone, but not all together.
--control uses `--delivery early`, which on one host selects no residuals.
The argument hosts keeps the early delivery, and selects residuals by separate hosts.
"""

import sys

from harness import Cluster, build_jar, describe_job, enter_namespaces, format_edges, run_script

HAS_HOSTS = "hosts" in sys.argv
if HAS_HOSTS:
    enter_namespaces()

SPILL_BUDGET = "4M"
SOURCE = """
import org.lorvik.api.*;
public final class ManyChannels implements VertexProgram {
  final DoubleProperty total; final DoubleChannel[] channels;
  public ManyChannels(Schema schema, Parameters parameters) {
    total = schema.addDoubleProperty("total");
    channels = new DoubleChannel[(int) parameters.getDouble("count", 8)];
    for (int index = 0; index < channels.length; index++)
      channels[index] = schema.addDoubleChannel("c" + index, ChannelOptions.toNeighbors(Direction.OUT).withCombiner(Combiner.SUM).withAlwaysDense());
  }
  public void computeVertex(Vertex vertex) {
    double sum = 0;
    for (DoubleChannel channel : channels) { sum += vertex.getCombinedMessage(channel); vertex.sendToNeighbors(channel, 1.5 + vertex.getId() * 1e-9 * vertex.getSuperstep()); }
    vertex.setValue(total, sum);
  }
  public void computeMaster(Master master) { if (master.getSuperstep() == 40) master.haltJob(); }
}
"""


def check_promise(is_control):
    with Cluster(worker_count=4, worker_memory="64M", has_separate_hosts=HAS_HOSTS and not is_control) as cluster:
        cluster.start_coordinators()
        for worker_id in cluster.worker_ids:
            cluster.start_worker(worker_id, [*cluster.get_worker_options(), "--spill-budget", SPILL_BUDGET])
        cluster.wait_for_registration()
        (cluster.directory / "edges.txt").write_bytes(format_edges(200_000, 600_000))
        cluster.complete_job(
            "graph", import_graph={"location": cluster.get_location("edges.txt"), "partition_count": 8}
        )
        jar_path = build_jar(cluster.directory, "ManyChannels", SOURCE)
        delivery = "DELIVERY_EARLY" if is_control or HAS_HOSTS else "DELIVERY_LATE"
        job_id = cluster.submit_run("ManyChannels", "graph", "output", {"count": 12}, jar_path, delivery=delivery)
        status = cluster.wait_for_end(job_id, 200)
        cluster.print_events(job_id)
        print(f"peak_spilled_bytes={status.get('peak_spilled_bytes')}")
        return [] if status["state"] == "COMPLETED" else [describe_job(status)]


run_script(check_promise)
