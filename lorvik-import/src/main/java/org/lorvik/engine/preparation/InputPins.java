package org.lorvik.engine.preparation;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.graph.Sections;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.job.TaskContext;
import org.lorvik.engine.preparation.table.JoinedTable;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.proto.DerivationStageKind;
import org.lorvik.engine.proto.DerivationStep;
import org.lorvik.engine.proto.GraphDescriptor;
import org.lorvik.engine.proto.ManifestReference;
import org.lorvik.engine.proto.PinnedFile;
import org.lorvik.engine.proto.PinnedInput;
import org.lorvik.engine.proto.PinnedInputs;
import org.lorvik.engine.proto.PreparationState;
import org.lorvik.engine.proto.PreparationStateOrBuilder;
import org.lorvik.engine.proto.SectionKind;
import org.lorvik.engine.proto.UpdateSpec;
import org.lorvik.storage.Durability;

/**
 * The versions of the files and stored graphs that a job's stages have planned to read. They
 * outlive a restart of the stages, which lists each input again and must find it unchanged.
 */
final class InputPins {
  private static final int MAX_INLINE_BYTES = 32 << 10;
  private static final String GRAPH_ROLE = "";

  private final TaskContext context;
  private final PinnedInputs savedPins;
  private PinnedInputs.@Nullable Builder pins;
  private boolean hasChanged;

  InputPins(TaskContext context, PinnedInputs savedPins) {
    this.context = context;
    this.savedPins = savedPins;
  }

  /** Pins what a planned stage reads, or fails the job if that was pinned in another version. */
  void pinInputs(PreparationStateOrBuilder state) throws IOException {
    pinGraph(state.getGraph());
    for (var entry : new TreeMap<>(state.getDerivation().getGraphsMap()).entrySet()) {
      if (!isStepOutput(entry.getKey())) {
        pinGraph(entry.getKey(), entry.getValue());
      }
    }
    Optional<PinnedInput.Builder> input = findFileInput(state);
    if (input.isPresent() && readsSplits(state)) {
      Map<String, List<String>> versionsByLocation = new TreeMap<>();
      state
          .getSplitsList()
          .forEach(
              split -> versionsByLocation.put(split.getLocation(), split.getFileVersionsList()));
      versionsByLocation.forEach(
          (location, versions) ->
              input.get().addFilesBuilder().setLocation(location).addAllVersions(versions));
      pinInput(input.get().build());
    }
  }

  /** Pins {@code graph} if it is the job's stored input, and not one that the job has imported. */
  void pinGraph(GraphDescriptor graph) throws IOException {
    if (isStoredInput(graph)) {
      pinGraph(getInputLocation(), graph);
    }
  }

  /** Like {@link #pinInputs}, for a state of an earlier release, which kept no finished listing. */
  void pinEarlierState(PreparationState state) throws IOException {
    pinInputs(state);
    boolean hasUnpinnedInput =
        state.hasDerivation()
            ? state.getDerivation().getGraphsMap().keySet().stream().anyMatch(this::isStepOutput)
            : lacksPin(state.toBuilder().clearGraph()) || hasJoinedTable(state.getGraph());
    if (hasUnpinnedInput || lacksPin(state)) {
      getPins().setIsIncomplete(true);
      hasChanged = true;
    }
  }

  /** Fails a job that cannot repeat the reading which {@code state} belongs to. */
  void checkReading(PreparationStateOrBuilder state) throws IOException {
    if (lacksPin(state)) {
      throw createUnpinnedException();
    }
  }

  /** Returns whether every input that the job has read is pinned. */
  boolean isComplete() throws IOException {
    return !getPins().getIsIncomplete();
  }

  /** Fails a job that cannot read all its inputs again. */
  void checkComplete() throws IOException {
    if (!isComplete()) {
      throw createUnpinnedException();
    }
  }

  /** Pins the change lists of an update that have no step, since they are empty writes. */
  void pinEmptyChangeLists(PreparationStateOrBuilder firstState) throws IOException {
    UpdateSpec update = context.spec().getUpdateGraph();
    for (String location :
        List.of(update.getAddEdges().getLocation(), update.getRemoveEdges().getLocation())) {
      if (!location.isEmpty()
          && firstState.getDerivation().getStepsList().stream()
              .noneMatch(step -> step.getInput().getLocation().equals(location))) {
        pinInput(createInput(location, GRAPH_ROLE).build());
      }
    }
  }

  /** Returns the pins for the next stage. A long list is stored in the job's directory. */
  PinnedInputs savePins() throws IOException {
    if (!hasChanged) {
      return savedPins;
    }
    PinnedInputs message = getPins().build();
    if (message.getSerializedSize() <= MAX_INLINE_BYTES) {
      return message;
    }
    String location = context.locations().getShuffleDirectory() + "/pins-" + context.attemptName();
    Sections.writeMessageFile(
        context.storage(), location, Durability.DURABLE, SectionKind.PINNED_INPUTS, message);
    return PinnedInputs.newBuilder().setLocation(location).build();
  }

  private PinnedInputs.Builder getPins() throws IOException {
    if (pins == null) {
      String location = savedPins.getLocation();
      pins =
          (location.isEmpty()
                  ? savedPins
                  : Sections.readMessageFile(
                      context.storage(),
                      location,
                      SectionKind.PINNED_INPUTS,
                      PinnedInputs.parser()))
              .toBuilder();
    }
    return pins;
  }

  private void pinGraph(String location, GraphDescriptor graph) throws IOException {
    ManifestReference manifest = graph.getManifests(0);
    PinnedFile.Builder file =
        PinnedFile.newBuilder()
            .setLocation(manifest.getLocation())
            .addVersions("identity " + Long.toHexString(graph.getGraphIdentity()));
    if (manifest.hasChecksum()) {
      file.addVersions("checksum " + Integer.toHexString(manifest.getChecksum()));
    }
    pinInput(createInput(location, GRAPH_ROLE).addFiles(file).build());
  }

  private void pinInput(PinnedInput input) throws IOException {
    Optional<PinnedInput> pinned = findPin(input.getLocation(), input.getRole());
    if (pinned.isEmpty()) {
      getPins().addInputs(input);
      hasChanged = true;
      return;
    }
    Map<String, List<String>> versionsByLocation = new TreeMap<>();
    input
        .getFilesList()
        .forEach(file -> versionsByLocation.put(file.getLocation(), file.getVersionsList()));
    for (PinnedFile file : pinned.get().getFilesList()) {
      List<String> versions = versionsByLocation.remove(file.getLocation());
      if (versions == null
          || !versions.stream()
              .limit(file.getVersionsCount())
              .toList()
              .equals(file.getVersionsList())) {
        throw createChangeException(file.getLocation(), file.getVersionsList(), versions);
      }
    }
    if (!versionsByLocation.isEmpty()) {
      var added = versionsByLocation.entrySet().iterator().next();
      throw createChangeException(added.getKey(), null, added.getValue());
    }
  }

  /** A stored graph matches every role, since it may replace files or be replaced by them. */
  private Optional<PinnedInput> findPin(String location, String role) throws IOException {
    return getPins().getInputsList().stream()
        .filter(
            pinned ->
                pinned.getLocation().equals(location)
                    && (pinned.getRole().equals(role)
                        || pinned.getRole().equals(GRAPH_ROLE)
                        || role.equals(GRAPH_ROLE)))
        .findFirst();
  }

  /** Release 0.1.0, whose states have version 0, recorded no versions and read any. */
  private boolean lacksPin(PreparationStateOrBuilder state) throws IOException {
    Optional<PinnedInput.Builder> input = findFileInput(state);
    return state.getFormatVersion() > 0
        && input.isPresent()
        && findPin(input.get().getLocation(), input.get().getRole()).isEmpty();
  }

  /** Returns the input whose files the import, table or step of {@code state} is made from. */
  private Optional<PinnedInput.Builder> findFileInput(PreparationStateOrBuilder state) {
    if (state.hasDerivation()) {
      DerivationStep step = state.getDerivation().getSteps(0);
      String location = step.getInput().getLocation();
      String stepName =
          step.getOutputLocation().substring(step.getOutputLocation().lastIndexOf('/') + 1);
      return step.getContract().hasMapping()
          ? Optional.of(createInput(step.getContract().getMapping().getLocation(), stepName))
          : state.getDerivation().containsGraphs(location)
              ? Optional.empty()
              : Optional.of(createInput(location, stepName));
    }
    if (state.hasGraph()) {
      return JoinedTable.listTables(context).stream()
          .filter(table -> table.getName().equals(state.getManifest().getName()))
          .map(table -> createInput(table.getSpec().getLocation(), table.getName()))
          .findAny();
    }
    return context.spec().hasGenerate()
        ? Optional.empty()
        : Optional.of(createInput(getInputLocation(), StoredGraph.GRAPH_NAME));
  }

  private static boolean readsSplits(PreparationStateOrBuilder state) {
    return switch (state.getPhase()) {
      case READ_INPUT, READ_STRING_INPUT, READ_TABLE -> true;
      case DERIVE_GRAPH ->
          state.getDerivation().getStage().getKind() == DerivationStageKind.READ_MAPPING;
      default -> false;
    };
  }

  private boolean isStoredInput(GraphDescriptor graph) {
    return context.spec().hasRun()
        && graph.getManifestsCount() > 0
        && graph.getManifests(0).getDataDirectory().equals(getInputLocation());
  }

  private boolean isStepOutput(String location) {
    return location.startsWith(context.locations().stagingDirectory() + "/");
  }

  private boolean hasJoinedTable(GraphDescriptor graph) {
    return JoinedTable.listTables(context).stream()
        .anyMatch(
            table ->
                graph.getManifestsList().stream()
                    .anyMatch(manifest -> manifest.getName().equals(table.getName())));
  }

  private String getInputLocation() {
    return PreparationTask.getInput(context.spec()).getLocation();
  }

  private static PinnedInput.Builder createInput(String location, String role) {
    return PinnedInput.newBuilder().setLocation(location).setRole(role);
  }

  private static JobFailedException createChangeException(
      String location, @Nullable List<String> pinnedVersions, @Nullable List<String> versions) {
    return new JobFailedException(
        "%s: the file changed during the job, which must read it again: it was %s and is %s; run the job again when nothing modifies it"
            .formatted(
                location,
                pinnedVersions == null ? "not in the input" : pinnedVersions,
                versions == null ? "not in the input" : versions));
  }

  private static JobFailedException createUnpinnedException() {
    return new JobFailedException(
        "the job must read its input again, but the earlier release that has read it kept no"
            + " versions of its files; submit the job again");
  }
}
