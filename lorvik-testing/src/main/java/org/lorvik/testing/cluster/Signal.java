package org.lorvik.testing.cluster;

import java.io.IOException;

/** The signals that inject faults. */
public enum Signal {
  INT,
  TERM,
  KILL,
  STOP,
  CONT;

  /** Sends this signal to one process. */
  public void sendToProcess(long pid) throws IOException, InterruptedException {
    if (pid <= 1) {
      throw new IllegalArgumentException("pid must name one process of a test, but is " + pid);
    }
    if (new ProcessBuilder("sh", "-c", "kill -s " + name() + " " + pid).start().waitFor() != 0) {
      throw new IOException("cannot send SIG" + name() + " to process " + pid);
    }
  }
}
