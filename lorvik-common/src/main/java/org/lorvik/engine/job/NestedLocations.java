package org.lorvik.engine.job;

import java.io.File;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Stream;
import org.lorvik.engine.proto.InputSpec;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.storage.FencedDirectories;
import org.lorvik.storage.FileStatus;
import org.lorvik.storage.Storage;

/** Refuses an output that would be read or deleted as a part of another location. */
public final class NestedLocations {
  private static final String FILE_SCHEME = "file:";
  private static final String CLUSTER_DIRECTORIES = "/(cluster-[0-9a-f]{8,}|consensus|jars)";

  private NestedLocations() {}

  /** Throws JobFailedException, which names both locations. */
  public static void checkOutput(JobSpec spec, String storageLocation) {
    String output = resolveLinks(spec.getOutputLocation());
    InputSpec input = spec.hasRun() ? spec.getRun().getInput() : spec.getImportGraph();
    for (String location :
        List.of(
            input.getLocation(),
            input.getVertexFileLocation(),
            spec.getRun().getProgram().getSourceFile().getLocation(),
            spec.getRun().getProgram().getVertexValues().getLocation())) {
      if (!location.isEmpty()) {
        String resolved = resolveLinks(location);
        if (isWithin(output, Pattern.quote(resolved))
            || isWithinGlob(output, resolved)
            || isWithin(resolved, Pattern.quote(output))) {
          throw createException(spec, "overlaps the input " + location);
        }
      }
    }
    String root = resolveLinks(storageLocation);
    if (isWithin(output, Pattern.quote(root) + CLUSTER_DIRECTORIES)
        || isWithin(root, Pattern.quote(output))) {
      throw createException(spec, "overlaps the cluster's files in " + storageLocation);
    }
  }

  /** Returns why no job may write below one of the ancestors of {@code location}. */
  static Optional<String> findAncestorConflict(Storage storage, String location) {
    String output = resolveLinks(location);
    for (int end = output.lastIndexOf('/');
        end > output.indexOf('/') + 1;
        end = output.lastIndexOf('/', end - 1)) {
      Optional<String> owner = describeOwner(storage, output.substring(0, end));
      if (owner.isPresent()) {
        return Optional.of(formatConflict(location, "is inside " + owner.get()));
      }
    }
    return Optional.empty();
  }

  private static Optional<String> describeOwner(Storage storage, String directory) {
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

  private static Optional<String> findClaim(Storage storage, String directory) {
    try {
      for (FileStatus child : storage.listByPrefix(directory, FencedDirectories.NAME_PREFIX)) {
        if (FencedDirectories.isFencedName(child.getName())
            && FencedDirectories.hasMarker(storage, child.location())) {
          return Optional.of(child.location());
        }
      }
    } catch (IOException _) {
      // Writing an output does not require the permission to list its ancestors.
    }
    return Optional.empty();
  }

  private static boolean isWithin(String location, String directoryRegex) {
    return location.matches("(?s)" + directoryRegex + "(/.*)?");
  }

  private static boolean isWithinGlob(String location, String glob) {
    // A Path has no empty components.
    String pathGlob = glob.replaceAll("/+", "/");
    try {
      return Stream.of(pathGlob, pathGlob + "/**")
          .anyMatch(
              pattern ->
                  FileSystems.getDefault()
                      .getPathMatcher("glob:" + pattern)
                      .matches(Path.of(location)));
    } catch (PatternSyntaxException _) {
      // The input is a literal name, or its reader reports the malformed glob.
      return false;
    }
  }

  private static boolean hasFile(Storage storage, String directory, String name) {
    try {
      return storage.getStatus(directory + "/" + name).isPresent();
    } catch (IOException _) {
      // Writing an output does not require the permission to read its ancestors.
      return false;
    }
  }

  private static String resolveLinks(String location) {
    try {
      return location.startsWith(FILE_SCHEME)
          ? FILE_SCHEME + new File(location.substring(FILE_SCHEME.length())).getCanonicalPath()
          : location;
    } catch (IOException _) {
      // The first access to the location reports the cause.
      return location;
    }
  }

  private static JobFailedException createException(JobSpec spec, String conflict) {
    return new JobFailedException(formatConflict(spec.getOutputLocation(), conflict));
  }

  private static String formatConflict(String output, String conflict) {
    return "output %s %s; choose an output outside it".formatted(output, conflict);
  }
}
