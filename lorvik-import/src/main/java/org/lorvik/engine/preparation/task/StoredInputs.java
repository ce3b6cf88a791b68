package org.lorvik.engine.preparation.task;

import java.io.IOException;
import java.util.Optional;
import org.lorvik.engine.graph.ManifestFile;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.job.JobLocations;
import org.lorvik.engine.proto.GraphDescriptor;
import org.lorvik.storage.FileStatus;
import org.lorvik.storage.Storage;

/** Recognizes a stored graph among a job's inputs, and pins its manifest. */
public final class StoredInputs {
  private static final String GRAPH_FILE_PATTERN = "graph-(ids|edges)-\\d{5}-[0-9a-f]{16}-.*";

  private StoredInputs() {}

  /** Returns nothing for other files, and for a missing input, which its reader reports. */
  public static Optional<GraphDescriptor> findGraph(Storage storage, String location)
      throws IOException {
    if (!storage.getStatus(location).map(FileStatus::isDirectory).orElse(false)) {
      return Optional.empty();
    }
    String manifestLocation = location + "/" + JobLocations.GRAPH_MANIFEST_NAME;
    if (storage.getStatus(manifestLocation).isPresent()) {
      return Optional.of(describeGraph(storage, manifestLocation, location));
    }
    if (storage.listByPrefix(location, "graph-").stream()
        .anyMatch(file -> file.getName().matches(GRAPH_FILE_PATTERN))) {
      throw new JobFailedException(
          "file " + manifestLocation + " is missing; import the graph again");
    }
    return Optional.empty();
  }

  public static GraphDescriptor describeGraph(
      Storage storage, String manifestLocation, String dataDirectory) throws IOException {
    ManifestFile file = ManifestFile.readFile(storage, manifestLocation);
    return GraphDescriptor.newBuilder()
        .setGraphIdentity(file.manifest().getGraphIdentity())
        .addManifests(
            Manifests.createPrivateReference(StoredGraph.GRAPH_NAME, dataDirectory).toBuilder()
                .setLocation(manifestLocation)
                .setChecksum(file.checksum()))
        .build();
  }
}
