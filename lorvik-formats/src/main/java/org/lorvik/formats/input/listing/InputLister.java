package org.lorvik.formats.input.listing;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lorvik.formats.input.InputOptions;
import org.lorvik.formats.input.InvalidInputException;
import org.lorvik.formats.input.file.BvGraphFiles;
import org.lorvik.storage.FileStatus;
import org.lorvik.storage.InputNames;
import org.lorvik.storage.Storage;
import org.lorvik.storage.SymbolicLinks;

/** Expands a file, directory, glob or BVGraph base name into the files to read. */
public final class InputLister {
  private static final Pattern BVGRAPH_SIDECAR = Pattern.compile(".*\\.(properties|offsets|obl)");

  private static final Pattern WILDCARD = Pattern.compile("[*?\\[]");

  /** A glob may match little of a large tree, which is then listed one directory at a time. */
  private static final int MAX_GLOB_PREFETCH_COUNT = 20_000;

  private final Storage storage;
  private final TableFormats tables;
  private final DirectoryCache directories;
  private final UnfinishedWrites writes;
  private final List<ListedFile> files = new ArrayList<>();
  private final Set<String> openDirectoryTargets = new HashSet<>();
  private final Set<String> fileLinks = new HashSet<>();
  private @Nullable PendingUploads uploads;

  private InputLister(Storage storage, TableFormats tables) {
    this.storage = storage;
    this.tables = tables;
    directories = new DirectoryCache(storage);
    writes = new UnfinishedWrites(storage, directories);
  }

  /** Lists the committed files of {@code location}, and refuses an incomplete input. */
  public static InputListing listInput(Storage storage, String location, InputOptions options)
      throws IOException {
    return listInput(storage, location, options, /* isFirstListing= */ true);
  }

  /** Unless {@code isFirstListing}, the result has a table's files of every version. */
  static InputListing listInput(
      Storage storage, String location, InputOptions options, boolean isFirstListing)
      throws IOException {
    TableFormats tables = new TableFormats(storage);
    InputLister lister = new InputLister(storage, tables);
    Optional<FileStatus> root = storage.getStatus(location);
    if (root.isEmpty() && !options.usesVersion6Rules()) {
      checkNotRecursiveGlob(location);
    }
    lister.addInput(location, root);
    boolean mayBeTable = root.isEmpty() || root.get().isDirectory();
    if (mayBeTable && isFirstListing && tables.readLogs(lister.files)) {
      // Only a listing that follows a commit is certain to have all its files, in their final size.
      lister = new InputLister(storage, tables);
      lister.addInput(location, root);
      var _ = tables.readLogs(lister.files);
    }
    InputListing listing = lister.selectFiles(location, options, mayBeTable, isFirstListing);
    if (listing.files().isEmpty() && listing.rejectedFiles().isEmpty()) {
      throw new InvalidInputException(
          location
              + (!lister.files.isEmpty()
                  ? ": the input is inside a Delta Lake, Spark streaming or Databricks table, whose"
                      + " current version has none of its files"
                  : root.isPresent()
                      ? ": the directory has no input files"
                      : ": the input does not exist"));
    }
    if (isFirstListing) {
      InputSnapshot.awaitDistinctVersions(listing.files());
    }
    return listing;
  }

  /**
   * Returns whether {@code location} is a finished write of no rows, and refuses such a directory
   * if another writer is adding to it.
   */
  public static boolean isEmptyWrite(Storage storage, String location) throws IOException {
    Optional<FileStatus> root = storage.getStatus(location).filter(FileStatus::isDirectory);
    if (root.isEmpty() || !hasOnlySuccessFile(storage, location)) {
      return false;
    }
    InputLister lister = new InputLister(storage, new TableFormats(storage));
    lister.addInput(location, root);
    var _ =
        lister.selectFiles(
            location,
            new InputOptions(Map.of()),
            /* mayBeTable= */ false,
            /* isFirstListing= */ true);
    // A writer may have published its files and removed its mark since the first listing.
    return hasOnlySuccessFile(storage, location);
  }

  /**
   * Other tools match any depth with **. As the last component, it selects whole trees here too.
   */
  private static void checkNotRecursiveGlob(String location) {
    if (location.replaceFirst("/\\*\\*$", "").contains("**")
        && !InputNames.listGlobComponents(location).isEmpty()) {
      throw new InvalidInputException(
          location
              + ": ** is not supported in a glob; give the directory to read its whole tree, or"
              + " one * for each directory level");
    }
  }

  /** A partitioned write of no rows leaves only its marker. One with content may list files. */
  private static boolean hasOnlySuccessFile(Storage storage, String directory) throws IOException {
    return storage.listDirectory(directory).stream()
        .filter(file -> !file.getName().equals("._SUCCESS.crc"))
        .map(file -> file.getName().equals(UnfinishedWrites.SUCCESS_NAME) && file.size() == 0)
        .toList()
        .equals(List.of(true));
  }

  private InputListing selectFiles(
      String location, InputOptions options, boolean mayBeTable, boolean isFirstListing)
      throws IOException {
    List<ListedFile> currentFiles = mayBeTable ? tables.selectCurrentFiles(files) : files;
    var partitions =
        new RejectedPartitions(
            storage,
            options,
            currentFiles.stream().map(ListedFile::status).toList(),
            writes.listStagedFiles(),
            isFirstListing);
    tables.checkMissingFiles(partitions);
    List<ListedFile> acceptedFiles = new ArrayList<>();
    List<ListedFile> rejectedFiles = new ArrayList<>();
    for (ListedFile file : currentFiles) {
      (partitions.isRejected(file) ? rejectedFiles : acceptedFiles).add(file);
    }
    List<ListedFile> committedFiles =
        mayBeTable
            ? DatabricksCommits.selectCommittedFiles(storage, directories, acceptedFiles)
            : acceptedFiles;
    writes.checkWrites(committedFiles, partitions, tables);
    if (uploads != null) {
      uploads.checkUploads(committedFiles, partitions, tables);
    }
    checkDistinctTargets(committedFiles);
    return new InputListing(
        options,
        omitBvGraphSidecars(location, committedFiles),
        rejectedFiles,
        (long) files.size() - committedFiles.size() - rejectedFiles.size());
  }

  private static List<ListedFile> omitBvGraphSidecars(String location, List<ListedFile> files) {
    List<ListedFile> graphFiles = new ArrayList<>(files);
    if (files.stream().anyMatch(InputLister::isBvGraph)
        && graphFiles.removeIf(file -> BVGRAPH_SIDECAR.matcher(file.location()).matches())
        && graphFiles.size() > 1) {
      throw new InvalidInputException(
          location
              + ": the input mixes a BVGraph with other files; give one .graph file as the input");
    }
    return graphFiles;
  }

  private void addInput(String location, Optional<FileStatus> root) throws IOException {
    List<String> globs = InputNames.listGlobComponents(location);
    if (root.isPresent()) {
      addTree(root.get());
    } else if (!globs.isEmpty()) {
      String prefix = InputNames.getFixedPrefix(location);
      if (storage.getStatus(prefix).filter(status -> !status.isDirectory()).isPresent()) {
        throw new InvalidInputException(location + ": " + prefix + " is a file, not a directory");
      }
      addRootDirectory(prefix, globs);
    } else {
      Optional<FileStatus> graph = storage.getStatus(location + BvGraphFiles.EXTENSION);
      if (graph.isPresent()) {
        addTree(graph.get());
      }
    }
  }

  private static boolean isBvGraph(ListedFile file) {
    return file.location().endsWith(BvGraphFiles.EXTENSION);
  }

  private void addTree(FileStatus root) throws IOException {
    checkReadable(root);
    if (root.isDirectory()) {
      addRootDirectory(root.location(), List.of());
    } else {
      Optional<WriterMark> mark = WriterMark.findMark(root);
      if (mark.isPresent() && mark.get().scope == WriterMark.Scope.PARTIAL_COPY) {
        throw mark.get().createError(root.location());
      }
      addFile(root);
    }
  }

  private void addFile(FileStatus file) throws IOException {
    files.add(new ListedFile(file, storage.followLinks(file.location()), null));
  }

  private void addRootDirectory(String directory, List<String> globs) throws IOException {
    // An upload that completes between the two listings is in at least one of them.
    uploads = new PendingUploads(storage, directory, globs);
    addChildren(directory, globs);
    writes.addTableAncestors(storage.followLinks(directory), globs);
  }

  /** Adds the trees whose paths below {@code directory} match {@code globs}, one per component. */
  private void addChildren(String directory, List<String> globs) throws IOException {
    String target = storage.followLinks(directory);
    if (globs.isEmpty() && !openDirectoryTargets.add(target)) {
      throw new InvalidInputException(
          "%s: a symbolic link leads back to its own ancestor %s; remove the link"
              .formatted(directory, target));
    }
    Predicate<String> matcher = globs.isEmpty() ? _ -> true : compileGlob(directory, globs);
    directories.prefetchTree(
        directory, globs.isEmpty() ? Integer.MAX_VALUE : MAX_GLOB_PREFETCH_COUNT);
    List<FileStatus> children =
        directories.listDirectory(
            directory, matcher.or(InputNames::mayBeHidden).or(WriterMark::mayBeMark));
    Set<String> names = children.stream().map(FileStatus::getName).collect(Collectors.toSet());
    tables.recordListing(directory, target, names, globs);
    writes.addDirectory(children, globs);
    for (FileStatus entry : children) {
      if (InputNames.isHidden(entry)
          || !matcher.test(entry.getName())
          || WriterMark.findMark(entry).isPresent()) {
        continue;
      }
      FileStatus child = entry.requireTarget(storage);
      if (child.isDirectory()) {
        checkReadable(child);
        if (globs.isEmpty() || WILDCARD.matcher(globs.getFirst()).find()) {
          TableFormats.checkNotHiveTransaction(child, directories);
        }
        addChildren(child.location(), globs.stream().skip(1).toList());
      } else if (globs.size() <= 1) {
        checkReadable(child);
        addFile(child);
        if (!files.getLast().target().equals(target + "/" + child.getName())) {
          fileLinks.add(child.location());
        }
      }
    }
    openDirectoryTargets.remove(target);
  }

  private static void checkReadable(FileStatus file) {
    if (!file.defect().isEmpty()) {
      throw new InvalidInputException(
          "cannot read the input " + file.location() + ": " + file.defect());
    }
  }

  /** Returns whether {@code globs} select {@code path}, which is relative to {@code directory}. */
  static boolean matchesGlobs(String directory, List<String> globs, String path) {
    String[] names = path.split("/", -1);
    return names.length >= globs.size()
        && IntStream.range(0, globs.size())
            .allMatch(
                index -> compileGlob(directory, List.of(globs.get(index))).test(names[index]));
  }

  private static Predicate<String> compileGlob(String directory, List<String> globs) {
    try {
      return InputNames.compileGlob(globs.getFirst());
    } catch (PatternSyntaxException exception) {
      throw new InvalidInputException(
          "%s/%s: invalid glob: %s"
              .formatted(directory, String.join("/", globs), exception.getDescription()),
          exception);
    }
  }

  private void checkDistinctTargets(List<ListedFile> selectedFiles) throws IOException {
    Map<String, String> locationsByLastLink = new HashMap<>();
    Map<String, String> locationsByTarget = new HashMap<>();
    for (ListedFile file : selectedFiles) {
      String other = locationsByTarget.put(file.target(), file.location());
      // A content-addressed store, such as git-annex, links distinct equal files to one target.
      if (other != null && fileLinks.containsAll(List.of(other, file.location()))) {
        locationsByLastLink.put(SymbolicLinks.findLastLink(other), other);
        other = locationsByLastLink.get(SymbolicLinks.findLastLink(file.location()));
      }
      if (other != null && file.size() > 0) {
        throw new InvalidInputException(
            "%s: a symbolic link makes this the same file as %s, so it would be read twice; remove the link, or give a glob that matches only one"
                .formatted(file.location(), other));
      }
    }
  }
}
