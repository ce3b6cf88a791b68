package org.lorvik.engine.job;

import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.lorvik.storage.FencedDirectories;
import org.lorvik.storage.FileStatus;
import org.lorvik.storage.PreparedMove;
import org.lorvik.storage.Storage;
import org.lorvik.storage.StorageExceptions;

/**
 * A job's exclusive use of its output location. See journal/output-ownership.md.
 *
 * <p>A claim is a {@linkplain FencedDirectories fenced directory} in the output, named after the
 * job, the cluster, its storage and the leader's term. A leader creates its claim and then lists
 * the output, so of two concurrent claimants at least one sees the other. No name is reused, so a
 * delayed deletion never removes another claim.
 *
 * <p>Unless its job has completed, a claim stays beside a partial output. Only storage shows that,
 * because a restored log may lack the claim or the publication.
 *
 * @param input may be a stored graph, whose layouts the job stages likewise. Empty if there is
 *     none.
 * @param storageLocation the cluster's storage, which tells it from its copies. If it is empty, the
 *     claims of all copies count as the job's own.
 */
public record OutputClaim(
    Storage storage,
    String input,
    String output,
    String clusterName,
    String storageLocation,
    String jobId) {
  public String getDirectoryName(long term) {
    return getNamePrefix() + term + FencedDirectories.NAME_SUFFIX;
  }

  /**
   * Creates the claim of {@code term}, for a job that has no committed claim.
   *
   * @param publishedNames the files that release 0.1.0 may already have published for this job
   * @return why the output is in use, in which case the claim is withdrawn
   */
  public Optional<String> acquireClaim(long term, Set<String> publishedNames) throws IOException {
    String name = getDirectoryName(term);
    OutputChecks.checkDirectory(storage, output);
    Optional<String> conflict = NestedLocations.findAncestorConflict(storage, output);
    if (conflict.isPresent()) {
      return conflict;
    }
    Predicate<String> isOwnName = child -> isOwnDirectory(child) || publishedNames.contains(child);
    // A claim beside existing files would mark them as a partial output if this attempt failed.
    if (isDirectory(storage, output)) {
      conflict = OutputChecks.findConflict(storage, output, isOwnName);
      if (conflict.isPresent()) {
        withdrawClaim(term);
        return conflict;
      }
    }
    FencedDirectories.createDirectory(storage, output + "/" + name);
    // A job that claimed an ancestor meanwhile may have listed it before this claim existed.
    conflict = OutputChecks.findConflict(storage, output, isOwnName);
    if (conflict.isEmpty()) {
      conflict = NestedLocations.findAncestorConflict(storage, output);
    }
    if (conflict.isEmpty()) {
      // A listing is not atomic: it can miss both the files and the claim of a job that ends during
      // it.
      conflict = OutputChecks.findConflict(storage, output, isOwnName);
    }
    if (conflict.isPresent()) {
      // The conflict is newer than the first listing, so this job has not published it.
      FencedDirectories.deleteDirectory(storage, output + "/" + name);
    } else if (!input.isEmpty()) {
      createLayoutStagingDirectory(name);
    }
    return conflict;
  }

  /** Like {@link #abandonPublication}, for only the uncommitted claim of {@code term}. */
  public void withdrawClaim(long term) throws IOException {
    String name = getDirectoryName(term);
    abandonClaims(name::equals);
  }

  /** Deletes a completed job's claims of all terms, with their staged files. */
  public void releaseClaims() throws IOException {
    deleteDirectories(this::isOwnDirectory);
  }

  /**
   * Like {@link #releaseClaims}, for a job that may have moved only some of its files to the
   * output. Their claim then stays, without staged files, so that readers refuse them. Deleting
   * them instead cannot be fenced, and could hit the files of the output's next owner.
   *
   * @return whether the claim was released
   */
  public boolean abandonPublication() throws IOException {
    return abandonClaims(this::isOwnDirectory);
  }

  private boolean abandonClaims(Predicate<String> isSelectedName) throws IOException {
    boolean hasClaim = false;
    for (FileStatus child : listChildren(storage, output)) {
      if (isSelectedName.test(child.getName())
          && FencedDirectories.hasMarker(storage, child.location())) {
        hasClaim = true;
        deleteStagedFiles(child.location());
      }
    }
    // No move takes effect after that deletion.
    if (hasClaim && hasPartialOutput()) {
      deleteLayoutStagingDirectories(isSelectedName);
      return false;
    }
    deleteDirectories(isSelectedName);
    return true;
  }

  private void deleteStagedFiles(String claim) throws IOException {
    List<PreparedMove> moves =
        storage.listRecursively(claim, Integer.MAX_VALUE).orElse(List.of()).stream()
            .map(file -> new PreparedMove(file.getName(), /* token= */ ""))
            .toList();
    if (!moves.isEmpty()) {
      storage.abortMoves(claim, output, moves);
    }
    for (FileStatus child : storage.listDirectory(claim)) {
      if (!child.location().equals(FencedDirectories.getMarkerLocation(claim))) {
        storage.deleteRecursively(child.location());
      }
    }
  }

  private boolean hasPartialOutput() throws IOException {
    List<String> names = storage.listDirectory(output).stream().map(FileStatus::getName).toList();
    // No job publishes a name with a leading dot.
    return !names.contains(JobLocations.SUCCESS_NAME)
        && names.stream()
            .anyMatch(
                name -> !name.startsWith(FencedDirectories.NAME_PREFIX) && !name.startsWith("."));
  }

  private void deleteDirectories(Predicate<String> isSelectedName) throws IOException {
    deleteStagingDirectories(storage, output, isSelectedName);
    deleteLayoutStagingDirectories(isSelectedName);
  }

  private void deleteLayoutStagingDirectories(Predicate<String> isSelectedName) throws IOException {
    try {
      if (!input.isEmpty() && isDirectory(storage, input)) {
        String layouts = JobLocations.getLayoutDirectory(input);
        if (deleteStagingDirectories(storage, layouts, isSelectedName)) {
          storage.deleteEmptyDirectory(layouts);
        }
      }
    } catch (IOException exception) {
      // The job has staged nothing in the layouts of another user.
      if (!StorageExceptions.isAccessDenied(exception)) {
        throw exception;
      }
    }
  }

  /** Deletes the selected children of {@code parent}, and returns whether there were any. */
  private static boolean deleteStagingDirectories(
      Storage storage, String parent, Predicate<String> isSelectedName) throws IOException {
    boolean hasDeleted = false;
    for (FileStatus child : listChildren(storage, parent)) {
      if (isSelectedName.test(child.getName())) {
        FencedDirectories.deleteDirectory(storage, child.location());
        hasDeleted = true;
      }
    }
    return hasDeleted;
  }

  private static List<FileStatus> listChildren(Storage storage, String parent) throws IOException {
    return isDirectory(storage, parent) ? storage.listDirectory(parent) : List.of();
  }

  private void createLayoutStagingDirectory(String name) {
    try {
      if (storage.getStatus(input + "/" + JobLocations.GRAPH_MANIFEST_NAME).isPresent()) {
        FencedDirectories.createDirectory(
            storage, JobLocations.getLayoutDirectory(input) + "/" + name);
      }
    } catch (IOException _) {
      // The input is a file or a read-only graph, so the job builds layouts in its own directory.
    }
  }

  /** Includes the unfenced staging directory of a job that release 0.1.0 started. */
  public boolean isOwnDirectory(String name) {
    return name.startsWith(getNamePrefix()) || name.equals(FencedDirectories.NAME_PREFIX + jobId);
  }

  private String getNamePrefix() {
    String prefix = FencedDirectories.NAME_PREFIX + jobId + "." + clusterName + ".";
    return storageLocation.isEmpty()
        ? prefix
        : prefix + HexFormat.of().toHexDigits(storageLocation.hashCode()) + ".";
  }

  private static boolean isDirectory(Storage storage, String location) throws IOException {
    return storage.getStatus(location).map(FileStatus::isDirectory).orElse(false);
  }
}
