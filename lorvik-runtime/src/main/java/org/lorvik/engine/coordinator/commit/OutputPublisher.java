package org.lorvik.engine.coordinator.commit;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.lorvik.engine.coordinator.commit.ResumableFileAction.DirectoryAction;
import org.lorvik.engine.coordinator.context.ActiveJob;
import org.lorvik.engine.coordinator.context.LeaderContext;
import org.lorvik.engine.coordinator.failover.JobFailureHandler;
import org.lorvik.engine.coordinator.metadata.JobError;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.job.JobLocations;
import org.lorvik.engine.job.PublishedFiles;
import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.ErrorCode;
import org.lorvik.engine.proto.Failure;
import org.lorvik.engine.proto.JobState;
import org.lorvik.engine.proto.OutputManifest;
import org.lorvik.engine.proto.PreparedPublication;
import org.lorvik.engine.proto.StagedDirectory;
import org.lorvik.engine.proto.StateChanged;
import org.lorvik.storage.CorruptFileException;
import org.lorvik.storage.FileStatus;
import org.lorvik.storage.PreparedMove;
import org.lorvik.storage.Storage;

/**
 * Moves a job's staged files to its output, verifies them, and then moves {@code _SUCCESS}. Leaders
 * complete only the moves that the log holds, and each takes effect once, so a deposed leader adds
 * nothing later.
 */
public final class OutputPublisher {
  private static final String FAILURE_PREFIX = "cannot publish the output: ";
  private static final int MAX_MOVE_ATTEMPT_COUNT = 2;
  // Readers find these files by their names, and a stored graph's files only by its manifest.
  private static final Pattern ROW_FILE_NAME = Pattern.compile("part-.*|_vertices");

  private final ActiveJob job;
  private final LeaderContext context;
  private final JobFailureHandler failures;
  private final Storage storage;
  private final String output;
  private final String stagingDirectory;
  private final OutputManifest manifest;
  private final OutputPresence presence;

  // The results of this leader's earlier attempts.
  private final Map<String, String> tokens = new ConcurrentSkipListMap<>();
  private final ResumableFileAction preparation = new ResumableFileAction();
  private final ResumableFileAction completion = new ResumableFileAction();

  OutputPublisher(ActiveJob job, LeaderContext context, JobFailureHandler failures) {
    this.job = job;
    this.context = context;
    this.failures = failures;
    this.storage = context.getStorage();
    this.output = job.getSpec().getOutputLocation();
    this.stagingDirectory = job.getLocations().stagingDirectory();
    this.presence = new OutputPresence(storage, job.getReplicated());
    this.manifest = job.getReplicated().getOutcome().getOutput();
  }

  static Set<String> listFileNames(OutputManifest manifest) {
    Set<String> names = new HashSet<>(Set.of(JobLocations.SUCCESS_NAME));
    manifest.getDirectoriesList().forEach(directory -> names.addAll(directory.getFileNamesList()));
    return names;
  }

  /** Has no effect once a leader may be moving {@code _SUCCESS}. */
  public static void cancelPublication(ActiveJob job, String reason, Runnable onApplied) {
    StateChanged.Builder result =
        StateChanged.newBuilder().setState(JobState.CANCELLED).setReason(reason);
    job.proposeCommand(Command.newBuilder().setEndPublication(result), onApplied);
  }

  static List<PreparedMove> listMoves(Collection<String> names, Map<String, String> tokens) {
    return names.stream()
        .map(name -> new PreparedMove(name, tokens.getOrDefault(name, "")))
        .toList();
  }

  static void failPublication(ActiveJob job, String cause) {
    job.proposeCommand(Command.newBuilder().setEndPublication(createFailedState(cause)), () -> {});
  }

  private static StateChanged createFailedState(String cause) {
    return new JobError(ErrorCode.PUBLICATION_FAILED, FAILURE_PREFIX + cause)
        .toState(JobState.FAILED);
  }

  /** Continues after the last committed step, until the job has a publication result. */
  void publishOutput() {
    if (job.getReplicated().hasPublicationResult()) {
      return;
    }
    if (!job.getReplicated().hasPublication()) {
      runStep(() -> Command.newBuilder().setPreparePublication(prepareMoves()));
      return;
    }
    PreparedPublication publication = job.getReplicated().getPublication();
    if (publication.getMovedFilesDigest().isEmpty()) {
      runStep(() -> Command.newBuilder().setConfirmMoves(confirmMoves(publication)));
      return;
    }
    StateChanged finalState = job.getReplicated().getOutcome().getFinalState();
    runStep(
        () -> {
          moveSuccessFile(publication);
          return Command.newBuilder().setEndPublication(finalState);
        },
        () -> {},
        cause -> abandonPublication(publication, cause));
  }

  private void runStep(Callable<Command.Builder> step) {
    runStep(step, this::publishOutput, cause -> failPublication(job, cause));
  }

  private void runStep(
      Callable<Command.Builder> step, Runnable onCommitted, Consumer<String> onFailed) {
    context.runWithRetries(
        step,
        command -> job.proposeCommand(command, onCommitted),
        (failure, isRetried) -> {
          if (!isRetried) {
            onFailed.accept(failure.getMessage());
          } else if (failure.getKind() == Failure.Kind.STORAGE_UNAVAILABLE) {
            failures.handleError(
                ErrorCode.OUTPUT_UNAVAILABLE, FAILURE_PREFIX + failure.getMessage());
          }
          return !job.getReplicated().hasPublicationResult();
        });
  }

  /** Fails the job unless an earlier request, of any leader, has moved {@code _SUCCESS}. */
  private void abandonPublication(PreparedPublication publication, String cause) {
    StateChanged finalState = job.getReplicated().getOutcome().getFinalState();
    runStep(
        () -> {
          // No delayed request takes effect after these two.
          storage.abortMoves(stagingDirectory, output, listSuccessMove(publication));
          storage.deleteRecursively(stagingDirectory + "/" + JobLocations.SUCCESS_NAME);
          return Command.newBuilder()
              .setEndPublication(
                  hasOwnSuccessFile(publication) ? finalState : createFailedState(cause));
        },
        () -> {},
        _ -> failPublication(job, cause));
  }

  private PreparedPublication prepareMoves() throws IOException {
    checkClaim();
    checkEarlierPublication();
    storage.writeMarker(
        stagingDirectory + "/" + JobLocations.SUCCESS_NAME,
        SuccessFile.forJob(context, job.getReplicated()).identity());
    DirectoryAction prepare =
        (directory, names) ->
            storage.prepareMoves(directory, output, names).stream()
                .filter(move -> !move.token().isEmpty())
                .forEach(move -> tokens.put(move.name(), move.token()));
    preparation.processFiles(
        manifest.getDirectoriesList(), storage.getRequestConcurrency(output), prepare);
    prepare.processDirectory(stagingDirectory, List.of(JobLocations.SUCCESS_NAME));
    return PreparedPublication.newBuilder()
        .putAllMoveTokens(tokens)
        .setSuccessFileIdentity(readSuccessIdentity(stagingDirectory))
        .build();
  }

  /**
   * Throws JobFailedException if this job's files would mix with those that it published before its
   * log was restored. Those cannot be deleted, because a deletion is not fenced.
   */
  private void checkEarlierPublication() throws IOException {
    Set<String> stagedNames = listFileNames(manifest);
    for (FileStatus file : storage.listDirectory(output)) {
      String name = file.getName();
      boolean isConflict =
          name.equals(JobLocations.SUCCESS_NAME)
              ? !PublishedFiles.findDefects(storage, output, manifest.getDirectoriesList())
                  .isEmpty()
              : ROW_FILE_NAME.matcher(name).matches() && !stagedNames.contains(name);
      if (isConflict) {
        throw new JobFailedException(
            "output %s contains %s from a publication with other files".formatted(output, name));
      }
    }
  }

  /** Moves all files but {@code _SUCCESS}, and returns their digest. */
  private String confirmMoves(PreparedPublication publication) throws IOException {
    completeMoves(publication);
    String digest = digestMovedFiles();
    checkClaim();
    return digest;
  }

  private void completeMoves(PreparedPublication publication) throws IOException {
    List<StagedDirectory> directories = manifest.getDirectoriesList();
    checkClaim();
    // Once _SUCCESS is visible, a consumer may have moved the other files away.
    if (!hasMovedSuccessFile()) {
      // A graph's manifest is in the last directory, and tells readers that the graph is complete.
      if (listFileNames(manifest).contains(JobLocations.GRAPH_MANIFEST_NAME)) {
        moveAndVerifyFiles(directories.subList(0, directories.size() - 1), publication);
      }
      moveAndVerifyFiles(directories, publication);
    }
    // A move accepts an existing target, which is this job's file only while the claim exists.
    checkClaim();
  }

  /** Repeats each move that storage has confirmed without executing it. */
  private void moveAndVerifyFiles(
      List<StagedDirectory> directories, PreparedPublication publication) throws IOException {
    DirectoryAction complete =
        (directory, names) ->
            storage.completeMoves(
                directory, output, listMoves(names, publication.getMoveTokensMap()));
    for (int attempt = 1; ; attempt++) {
      completion.processFiles(directories, storage.getRequestConcurrency(output), complete);
      Map<String, IOException> defects = PublishedFiles.findDefects(storage, output, directories);
      if (defects.isEmpty()) {
        return;
      }
      completion.resetFiles(defects.keySet());
      if (attempt == MAX_MOVE_ATTEMPT_COUNT) {
        throw defects.values().iterator().next();
      }
    }
  }

  private void moveSuccessFile(PreparedPublication publication) throws IOException {
    if (!hasOwnSuccessFile(publication)) {
      // The files may have changed since confirm_moves, which an earlier release did not verify.
      completeMoves(publication);
      verifyFilesWithoutSizes(publication);
    }
    // A consumer may take _SUCCESS at once, so its absence does not show that the move has failed.
    String location = output + "/" + JobLocations.SUCCESS_NAME;
    boolean isUpload = publication.containsMoveTokens(JobLocations.SUCCESS_NAME);
    for (int attempt = 1; attempt <= MAX_MOVE_ATTEMPT_COUNT; attempt++) {
      try {
        storage.completeMoves(stagingDirectory, output, listSuccessMove(publication));
      } catch (NoSuchFileException exception) {
        if (isUpload && attempt > 1) {
          // The upload is no longer pending, so the confirmed attempt has completed it.
          return;
        }
        throw exception;
      }
      if (storage.getStatus(location).isPresent() || (!isUpload && !hasStagedSuccessFile())) {
        return;
      }
    }
    // An S3 server may also confirm the repeated completion of an upload.
    if (!isUpload
        || storage.listPendingUploads(output).stream()
            .anyMatch(upload -> upload.location().equals(location))) {
      throw new NoSuchFileException(location);
    }
  }

  /** Only the digest has the sizes of the files that an earlier release staged. */
  private void verifyFilesWithoutSizes(PreparedPublication publication) throws IOException {
    if (manifest.getDirectoriesList().stream()
            .anyMatch(directory -> directory.getFileSizesCount() < directory.getFileNamesCount())
        && !digestMovedFiles().equals(publication.getMovedFilesDigest())
        && !hasMovedSuccessFile()) {
      throw new CorruptFileException(
          output, "the size or version of a file has changed since it was moved there");
    }
  }

  private static List<PreparedMove> listSuccessMove(PreparedPublication publication) {
    return listMoves(List.of(JobLocations.SUCCESS_NAME), publication.getMoveTokensMap());
  }

  private boolean hasOwnSuccessFile(PreparedPublication publication) throws IOException {
    String identity = publication.getSuccessFileIdentity();
    // No other job can claim an output that has this job's files, so its _SUCCESS is this job's.
    return (!identity.isEmpty() && readSuccessIdentity(output).equals(identity))
        || (hasMovedSuccessFile() && digestMovedFiles().equals(publication.getMovedFilesDigest()));
  }

  private String readSuccessIdentity(String directory) throws IOException {
    return storage.readIdentity(directory + "/" + JobLocations.SUCCESS_NAME);
  }

  private String digestMovedFiles() throws IOException {
    Set<String> names = listFileNames(manifest);
    names.remove(JobLocations.SUCCESS_NAME);
    String versions =
        storage.listDirectory(output).stream()
            .filter(file -> names.contains(file.getName()))
            .map(file -> file.getName() + " " + file.size() + " " + file.version())
            .collect(Collectors.joining("\n"));
    return UUID.nameUUIDFromBytes(versions.getBytes(StandardCharsets.UTF_8)).toString();
  }

  private boolean hasMovedSuccessFile() throws IOException {
    return storage.getStatus(output + "/" + JobLocations.SUCCESS_NAME).isPresent()
        && !hasStagedSuccessFile();
  }

  private boolean hasStagedSuccessFile() throws IOException {
    return storage.getStatus(stagingDirectory + "/" + JobLocations.SUCCESS_NAME).isPresent();
  }

  private void checkClaim() throws IOException {
    presence.checkClaim(stagingDirectory);
  }
}
