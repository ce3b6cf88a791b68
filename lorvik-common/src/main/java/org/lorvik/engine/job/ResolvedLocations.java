package org.lorvik.engine.job;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.lorvik.engine.proto.InputSpec;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.storage.Locations;
import org.lorvik.storage.ResolvedInput;
import org.lorvik.storage.Storage;

/**
 * Everything that a job reads and writes, with its aliases resolved.
 *
 * @param inputs by their locations in the job's specification
 */
public record ResolvedLocations(String output, Map<String, ResolvedInput> inputs) {
  /** Accesses the storage, so this may block. */
  public static ResolvedLocations resolveJob(Storage storage, JobSpec spec) throws IOException {
    return resolveLocations(storage, spec.getOutputLocation(), listInputs(spec));
  }

  /** Returns the locations of the graph and the tables, with "" for each that is not set. */
  public static List<String> listInputs(JobSpec spec) {
    InputSpec input = spec.hasRun() ? spec.getRun().getInput() : spec.getImportGraph();
    return List.of(
        input.getLocation(),
        input.getVertexFileLocation(),
        spec.getRun().getProgram().getSourceFile().getLocation(),
        spec.getRun().getProgram().getVertexValues().getLocation());
  }

  /** Like {@link #resolveJob}. Skips the empty elements of {@code inputLocations}. */
  public static ResolvedLocations resolveLocations(
      Storage storage, String output, List<String> inputLocations) throws IOException {
    Map<String, ResolvedInput> inputs = new LinkedHashMap<>();
    for (String location : inputLocations) {
      if (!location.isEmpty()) {
        inputs.put(location, ResolvedInput.resolveInput(storage, location));
      }
    }
    return new ResolvedLocations(storage.resolveLocation(output), inputs);
  }

  /** Returns whether either job reads or writes the other's output. */
  public boolean conflictsWithJob(ResolvedLocations other) {
    return overlapsDirectory(other.output) || other.overlapsDirectory(output);
  }

  /** Returns whether the output or an input overlaps the resolved {@code directory}. */
  public boolean overlapsDirectory(String directory) {
    return Locations.isWithin(output, directory)
        || Locations.isWithin(directory, output)
        || findOverlappingInput(directory).isPresent();
  }

  Optional<String> findOverlappingInput(String directory) {
    return inputs.entrySet().stream()
        .filter(input -> input.getValue().overlapsDirectory(directory))
        .map(Map.Entry::getKey)
        .findFirst();
  }
}
