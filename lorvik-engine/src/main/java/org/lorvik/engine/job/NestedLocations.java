package org.lorvik.engine.job;

import java.io.File;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Stream;
import org.lorvik.engine.proto.InputSpec;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.storage.FencedDirectories;
import org.lorvik.storage.Storage;

/** Refuses an output that would be read or deleted as a part of another location. */
public final class NestedLocations {
  private static final String FILE_SCHEME = "file:";
  private static final String CLUSTER_DIRECTORIES = "/(cluster-[0-9a-f]{8,}|consensus|jars)";

  private NestedLocations() {}

  /** Throws JobFailedException, which names both locations. */
  public static void checkOutput(Storage storage, JobSpec spec, String storageLocation) {
    String output = resolveLinks(spec.getOutputLocation());
    InputSpec input = spec.hasRun() ? spec.getRun().getInput() : spec.getImportGraph();
    for (String location : List.of(input.getLocation(), input.getVertexFileLocation())) {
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
    for (int end = output.lastIndexOf('/');
        end > output.indexOf('/') + 1;
        end = output.lastIndexOf('/', end - 1)) {
      String ancestor = output.substring(0, end);
      if (hasFile(storage, ancestor, JobLocations.GRAPH_MANIFEST_NAME)) {
        throw createException(spec, "is inside the stored graph " + ancestor);
      } else if (hasFile(storage, ancestor, JobLocations.SUCCESS_NAME)) {
        throw createException(spec, "is inside the output " + ancestor + ", which has _SUCCESS");
      } else if (FencedDirectories.isFencedName(
          ancestor.substring(ancestor.lastIndexOf('/') + 1))) {
        throw createException(spec, "is inside the staging directory " + ancestor);
      }
    }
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
    return new JobFailedException(
        "output %s %s; choose an output outside it".formatted(spec.getOutputLocation(), conflict));
  }
}
