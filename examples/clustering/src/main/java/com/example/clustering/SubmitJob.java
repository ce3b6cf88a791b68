package com.example.clustering;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Path;
import org.lorvik.client.JobRequest;
import org.lorvik.client.JobState;
import org.lorvik.client.JobStatus;
import org.lorvik.client.LorvikClient;

/** Runs {@link LocalClustering} on a cluster, prints its events, and cancels it on Ctrl-C. */
public final class SubmitJob {
  private SubmitJob() {}

  /** Takes a cluster directory or file, and the locations of the input and the output. */
  public static void main(String[] arguments)
      throws IOException, InterruptedException, URISyntaxException {
    if (arguments.length != 3) {
      System.err.println("usage: java -jar clustering.jar CLUSTER file:/INPUT file:/OUTPUT");
      System.exit(2);
    }
    LorvikClient client = LorvikClient.forCluster(Path.of(arguments[0]));
    Path jar = Path.of(SubmitJob.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    String jobId =
        client.submitJob(
            JobRequest.createRun(LocalClustering.class.getName(), arguments[1], arguments[2])
                .setJarLocation(client.uploadJar(jar)));
    // Cancelling a job that has ended does nothing.
    Runtime.getRuntime().addShutdownHook(new Thread(() -> cancelJob(client, jobId)));
    System.out.println("submitted " + jobId);

    client.followEvents(jobId, event -> System.out.println(event.json()));
    JobStatus status = client.getJobStatus(jobId);
    if (status.state() != JobState.COMPLETED) {
      System.err.println(status.state() + ": " + status.reason());
      System.exit(1);
    }
    System.out.println(status.summary());
  }

  private static void cancelJob(LorvikClient client, String jobId) {
    try {
      client.cancelJob(jobId);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }
}
