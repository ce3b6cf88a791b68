package org.lorvik.engine.compute;

import org.lorvik.engine.job.JobFailedException;

/** A channel's rule for the changes of one property. Every setValue call checks it. */
public interface PropertyConstraint {
  boolean forbidsChange(long oldBits, long newBits);

  /** Returns the failure of a job that made a forbidden change. */
  JobFailedException describeChange(
      PartitionTopology topology, int vertex, int superstep, long oldBits, long newBits);
}
