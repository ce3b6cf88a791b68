package org.lorvik.api;

/** The view of {@link VertexProgram#computeMaster}. Valid only during that call. */
public interface Master extends SuperstepContext {
  void setGlobal(DoubleGlobal global, double value);

  void setGlobal(LongGlobal global, long value);

  /** Adds an entry to the job's summary, which the job status shows. */
  void setSummary(String name, String value);

  /** Runs the next superstep for every vertex, also for those that have voted to halt. */
  void activateAllVertices();

  /** Ends the job after this superstep. Messages in flight are dropped. */
  void haltJob();
}
