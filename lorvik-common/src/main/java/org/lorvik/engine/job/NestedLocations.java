package org.lorvik.engine.job;

import java.io.IOException;
import java.util.Optional;
import java.util.regex.Pattern;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.storage.FencedDirectories;
import org.lorvik.storage.FileStatus;
import org.lorvik.storage.Locations;
import org.lorvik.storage.Storage;
import org.lorvik.storage.StorageExceptions;

/** Refuses an output that would be read or deleted as a part of another location. */
public final class NestedLocations {
  private static final String CLUSTER_DIRECTORIES = "/(cluster-[0-9a-f]{8,}|consensus|jars)";

  private NestedLocations() {}

  /** Throws JobFailedException, which names both locations. */
  public static void checkOutput(Storage storage, JobSpec spec, String storageLocation)
      throws IOException {
    ResolvedLocations locations = ResolvedLocations.resolveJob(storage, spec);
    String output = locations.output();
    Optional<String> input = locations.findOverlappingInput(output, locations.outputFileNames());
    if (input.isPresent()) {
      throw createException(spec, "overlaps the input " + input.get());
    }
    String root = storage.resolveLocation(storageLocation);
    if (output.matches("(?s)" + Pattern.quote(root) + CLUSTER_DIRECTORIES + "(/.*)?")
        || Locations.isWithin(root, output)) {
      throw createException(spec, "overlaps the cluster's files in " + storageLocation);
    }
  }

  /** Returns why no job may write below one of the ancestors of {@code location}. */
  static Optional<String> findAncestorConflict(Storage storage, String location)
      throws IOException {
    String output = storage.followLinks(location);
    Optional<String> owner = findAncestorOwner(storage, output);
    if (owner.isEmpty() && output.startsWith("file:")) {
      // A bind mount and its source directory have different ancestors.
      String resolvedOutput = storage.resolveLocation(output);
      if (!resolvedOutput.equals(output)) {
        owner = findAncestorOwner(storage, resolvedOutput);
      }
    }
    return owner.map(description -> formatConflict(location, "is inside " + description));
  }

  /** Returns whether {@code location} is a file, a stored graph or a completed output. */
  public static boolean excludesOutputs(Storage storage, String location) throws IOException {
    Optional<FileStatus> status = storage.getStatus(location);
    return status.isPresent()
        && (!status.get().isDirectory()
            || hasFile(storage, location, JobLocations.GRAPH_MANIFEST_NAME)
            || hasFile(storage, location, JobLocations.SUCCESS_NAME));
  }

  private static Optional<String> findAncestorOwner(Storage storage, String output)
      throws IOException {
    for (int end = output.lastIndexOf('/');
        end > output.indexOf('/') + 1;
        end = output.lastIndexOf('/', end - 1)) {
      Optional<String> owner = describeOwner(storage, output.substring(0, end));
      if (owner.isPresent()) {
        return owner;
      }
    }
    return Optional.empty();
  }

  private static Optional<String> describeOwner(Storage storage, String directory)
      throws IOException {
    // A job publishes before it releases its claim, so this order cannot miss both.
    Optional<String> claim = findClaim(storage, directory);
    if (hasFile(storage, directory, JobLocations.GRAPH_MANIFEST_NAME)) {
      return Optional.of("the stored graph " + directory);
    } else if (hasFile(storage, directory, JobLocations.SUCCESS_NAME)) {
      return Optional.of("the output " + directory + ", which has _SUCCESS");
    } else if (FencedDirectories.isFencedName(
        directory.substring(directory.lastIndexOf('/') + 1))) {
      return Optional.of("the staging directory " + directory);
    }
    return claim.map(location -> "another job's output, which has the claim " + location);
  }

  private static Optional<String> findClaim(Storage storage, String directory) throws IOException {
    try {
      for (FileStatus child : storage.listByPrefix(directory, FencedDirectories.NAME_PREFIX)) {
        if (FencedDirectories.isFencedName(child.getName())
            && FencedDirectories.hasMarker(storage, child.location())) {
          return Optional.of(child.location());
        }
      }
    } catch (IOException exception) {
      rethrowUnlessDenied(exception);
    }
    return Optional.empty();
  }

  private static boolean hasFile(Storage storage, String directory, String name)
      throws IOException {
    try {
      return storage.getStatus(directory + "/" + name).isPresent();
    } catch (IOException exception) {
      rethrowUnlessDenied(exception);
      return false;
    }
  }

  /** Writing an output does not require the permission to read its ancestors. */
  private static void rethrowUnlessDenied(IOException failure) throws IOException {
    if (!StorageExceptions.isAccessDenied(failure)) {
      throw failure;
    }
  }

  private static JobFailedException createException(JobSpec spec, String conflict) {
    return new JobFailedException(formatConflict(spec.getOutputLocation(), conflict));
  }

  private static String formatConflict(String output, String conflict) {
    return "output %s %s; choose an output outside it".formatted(output, conflict);
  }
}
