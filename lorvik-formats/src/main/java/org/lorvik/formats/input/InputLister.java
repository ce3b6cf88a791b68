package org.lorvik.formats.input;

import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.lorvik.storage.FileStatus;
import org.lorvik.storage.Storage;

/** Expands a file, directory, glob or BVGraph base name into the files to read. */
final class InputLister {
  private static final Pattern FIRST_GLOB_COMPONENT = Pattern.compile("/[^/]*[*?\\[{]");
  private static final Pattern BVGRAPH_SIDECAR = Pattern.compile(".*\\.(properties|offsets|obl)");

  private final Storage storage;
  private final TableFormats tables;
  private final List<FileStatus> files = new ArrayList<>();

  private InputLister(Storage storage) {
    this.storage = storage;
    tables = new TableFormats(storage);
  }

  static List<FileStatus> listFiles(Storage storage, String location) throws IOException {
    InputLister lister = new InputLister(storage);
    Optional<FileStatus> root = storage.getStatus(location);
    Matcher glob = FIRST_GLOB_COMPONENT.matcher(location);
    if (root.isPresent()) {
      lister.addTree(root.get());
    } else if (glob.find()) {
      lister.addMatches(location.substring(0, glob.start()), location.substring(glob.start() + 1));
    } else {
      storage.getStatus(location + BvGraphReader.EXTENSION).ifPresent(lister.files::add);
    }
    List<FileStatus> files = lister.files;
    if (root.isEmpty() || root.get().isDirectory()) {
      lister.tables.retainCurrentFiles(files);
    }
    if (files.isEmpty()) {
      throw new InvalidInputException(
          location
              + (root.isPresent()
                  ? ": the directory has no input files"
                  : ": the input does not exist"));
    }
    if (files.stream().anyMatch(InputLister::isBvGraph)
        && files.removeIf(file -> BVGRAPH_SIDECAR.matcher(file.location()).matches())
        && files.size() > 1) {
      throw new InvalidInputException(
          location
              + ": the input mixes a BVGraph with other files; give one .graph file as the input");
    }
    return files;
  }

  private static boolean isBvGraph(FileStatus file) {
    return file.location().endsWith(BvGraphReader.EXTENSION);
  }

  private void addTree(FileStatus root) throws IOException {
    if (root.isDirectory()) {
      for (FileStatus child : listVisibleChildren(root.location())) {
        addTree(child);
      }
    } else {
      files.add(root);
    }
  }

  private void addMatches(String directory, String glob) throws IOException {
    String[] firstAndRest = glob.split("/", 2);
    PathMatcher matcher;
    try {
      matcher = FileSystems.getDefault().getPathMatcher("glob:" + firstAndRest[0]);
    } catch (PatternSyntaxException exception) {
      throw new InvalidInputException(
          directory + "/" + glob + ": invalid glob: " + exception.getDescription(), exception);
    }
    for (FileStatus child : listVisibleChildren(directory)) {
      if (!matcher.matches(Path.of(child.getName()))) {
        continue;
      }
      if (firstAndRest.length == 1) {
        addTree(child);
      } else if (child.isDirectory()) {
        addMatches(child.location(), firstAndRest[1]);
      }
    }
  }

  private List<FileStatus> listVisibleChildren(String directory) throws IOException {
    List<FileStatus> children = storage.listDirectory(directory);
    tables.recordListing(directory, children);
    return children.stream()
        .filter(child -> !child.getName().startsWith("_") && !child.getName().startsWith("."))
        .toList();
  }
}
