package org.lorvik.testing.simulator;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.program.JobMaster;
import org.lorvik.engine.proto.GraphRequirements;
import org.lorvik.engine.proto.PreparedGraph;
import org.lorvik.engine.proto.ProgramHeap;
import org.lorvik.engine.proto.ShardReport;
import org.lorvik.engine.proto.SuperstepRecord;

/** Reports that the program retains {@code heapBytes}, as the master process of a jar does. */
record MeasuredMaster(JobMaster delegate, long heapBytes) implements JobMaster {
  @Override
  public GraphRequirements loadProgram() throws IOException {
    GraphRequirements.Builder requirements = delegate.loadProgram().toBuilder();
    if (heapBytes > 0) {
      requirements.setProgramHeap(ProgramHeap.newBuilder().setSharedBytes(heapBytes));
    }
    return requirements.build();
  }

  @Override
  public SuperstepRecord buildRecord(
      PreparedGraph graph, @Nullable SuperstepRecord previous, List<ShardReport> reports) {
    return delegate.buildRecord(graph, previous, reports);
  }

  @Override
  public boolean canReproduceDigest(SuperstepRecord record) {
    return delegate.canReproduceDigest(record);
  }
}
