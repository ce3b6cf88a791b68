package org.lorvik.engine.job;

/**
 * Where a job writes before its output is published.
 *
 * @param jobDirectory holds temporary files and checkpoints, and is deleted when the job ends
 * @param stagingDirectory is inside the output location, and is deleted when the job ends
 */
public record JobLocations(String jobDirectory, String stagingDirectory) {
  public static final String SUCCESS_NAME = "_SUCCESS";
  public static final String GRAPH_MANIFEST_NAME = "graph.manifest";

  /** Returns the locations of a job without an {@link OutputClaim}. */
  public static JobLocations forJob(String clusterDirectory, String jobId, String outputLocation) {
    return new JobLocations(clusterDirectory + "/" + jobId, outputLocation + "/_staging-" + jobId);
  }

  /** Returns the directory of the stages' temporary files. */
  public String getShuffleDirectory() {
    return jobDirectory + "/shuffle";
  }

  /** Returns the directory of a stored graph's layouts, which all jobs share. */
  public static String getLayoutDirectory(String graphLocation) {
    return graphLocation + "/layouts";
  }

  /** Returns where attempts write a stored graph's layouts. It is deleted when the job ends. */
  public String getLayoutStagingDirectory(String graphLocation) {
    return getLayoutDirectory(graphLocation)
        + stagingDirectory.substring(stagingDirectory.lastIndexOf('/'));
  }
}
