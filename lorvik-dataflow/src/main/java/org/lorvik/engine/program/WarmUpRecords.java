package org.lorvik.engine.program;

import java.util.Arrays;
import java.util.Collections;
import org.lorvik.engine.proto.SuperstepRecord;

/** The records of a warm-up, which has no master. */
public final class WarmUpRecords {
  private WarmUpRecords() {}

  /** Returns a record with only dense channels, and with the initial aggregates and globals. */
  public static SuperstepRecord createRecord(ProgramSchema schema, int superstep) {
    return SuperstepRecord.newBuilder()
        .setSuperstep(superstep)
        .setDenseChannels(-1)
        .addAllAggregates(Arrays.stream(schema.createAggregates()).boxed().toList())
        .addAllGlobals(Collections.nCopies(schema.getGlobalCount(), 0L))
        .build();
  }
}
