package org.lorvik.testing.simulator;

import static org.lorvik.testing.simulator.Violation.checkThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.lorvik.storage.InMemoryStorage;
import org.lorvik.storage.Storage;

/**
 * Repeats each write, move and deletion in an output after all jobs have ended. A process can pause
 * just before any of them, while its successor does the same work.
 */
final class DelayedRequests {
  private static final String OUTPUT_PREFIX = "mem:/output-";

  /** One request, which writes empty files. */
  interface Request {
    void sendRequest(Storage storage) throws IOException;
  }

  private final List<Map.Entry<String, Request>> requests = new ArrayList<>();

  void recordRequest(String location, Request request) {
    if (location.startsWith(OUTPUT_PREFIX)) {
      requests.add(Map.entry(location, request));
    }
  }

  /** Checks outputs that were deleted, and outputs to which other jobs wrote the same names. */
  void checkRequests(List<String> finalLocations) {
    try {
      checkUnchanged(List.of());
      checkUnchanged(finalLocations);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void checkUnchanged(List<String> locations) throws IOException {
    InMemoryStorage storage = new InMemoryStorage();
    for (String location : locations) {
      storage.writeFile(location, new byte[1]);
    }
    Map<String, Long> expectedSizes = getSizes(storage);
    for (Map.Entry<String, Request> request : requests) {
      try {
        request.getValue().sendRequest(storage);
      } catch (IOException _) {
        // The request is fenced.
      }
      checkThat(
          getSizes(storage).equals(expectedSizes),
          Invariant.FENCING,
          () -> "a delayed request for " + request.getKey() + " changes a reused output");
    }
  }

  private static Map<String, Long> getSizes(InMemoryStorage storage) {
    Map<String, Long> sizes = new TreeMap<>();
    for (String location : storage.listAllFiles()) {
      sizes.put(location, storage.getStatus(location).orElseThrow().size());
    }
    return sizes;
  }
}
