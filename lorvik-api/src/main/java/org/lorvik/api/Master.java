package org.lorvik.api;

/** The view of {@link VertexProgram#computeMaster}. Valid only during that call. */
public interface Master extends SuperstepContext {
  void setGlobal(DoubleGlobal global, double value);

  void setGlobal(LongGlobal global, long value);

  /** Adds an entry to the job's summary, which the job status shows. */
  void setSummary(String name, String value);

  /** Runs the next superstep for every vertex, also for those that have voted to halt. */
  void activateAllVertices();

  /**
   * Estimates the number of supersteps after this one, so that partitions move between workers only
   * if the rest of the job repays the cost. It changes no result. In a superstep without this call,
   * the job is expected to run as long again as it has run. A negative count means 0.
   */
  default void setRemainingSuperstepCount(int count) {}

  /** Ends the job after this superstep. Messages in flight are dropped. */
  void haltJob();
}
