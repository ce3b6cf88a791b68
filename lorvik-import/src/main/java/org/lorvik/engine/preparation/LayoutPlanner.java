package org.lorvik.engine.preparation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.graph.StringDictionary;
import org.lorvik.engine.job.Failures;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.job.JobLocations;
import org.lorvik.engine.job.ParallelExecutor;
import org.lorvik.engine.job.TaskContext;
import org.lorvik.engine.preparation.layout.PartitionEdges;
import org.lorvik.engine.preparation.table.JoinedTable;
import org.lorvik.engine.preparation.table.TableInputStage;
import org.lorvik.engine.preparation.task.Manifests;
import org.lorvik.engine.preparation.task.NextStep;
import org.lorvik.engine.preparation.task.PreparationTask;
import org.lorvik.engine.preparation.task.TaskBounds;
import org.lorvik.engine.proto.EdgeDirection;
import org.lorvik.engine.proto.GraphDescriptor;
import org.lorvik.engine.proto.GraphManifest;
import org.lorvik.engine.proto.GraphRequirements;
import org.lorvik.engine.proto.LayoutKey;
import org.lorvik.engine.proto.ManifestReference;
import org.lorvik.engine.proto.PreparationPhase;
import org.lorvik.engine.proto.PreparationState;
import org.lorvik.engine.proto.PreparedGraph;
import org.lorvik.engine.proto.StagePlan;
import org.lorvik.storage.Durability;
import org.lorvik.storage.FileStatus;
import org.lorvik.storage.Storage;
import org.lorvik.storage.StorageOutput;

/** Checks a graph against a program's requirements, and plans the next missing layout. */
final class LayoutPlanner {
  private final PreparationTask planner;
  private final TaskContext context;
  private final GraphDescriptor.Builder descriptor;
  private final StoredGraph graph;
  // Such a layout is another user's, so this job builds its own and replaces nothing.
  private boolean hasUnreadableLayout;

  private LayoutPlanner(PreparationTask planner, GraphDescriptor descriptor) throws IOException {
    this.planner = planner;
    context = planner.getContext();
    this.descriptor = descriptor.toBuilder();
    graph = planner.openGraph(descriptor);
  }

  /** Returns the first stage of a missing layout, or the prepared graph. */
  static NextStep planLayouts(PreparationTask planner, GraphDescriptor descriptor)
      throws IOException {
    return new LayoutPlanner(planner, descriptor).planNextLayout();
  }

  private NextStep planNextLayout() throws IOException {
    GraphRequirements requirements = context.requirements();
    Manifests.checkWeights(context, graph.getProperties());
    if (descriptor.getRequiredVertexIdsCount() == 0) {
      resolveVertices();
    }
    for (JoinedTable table : JoinedTable.listTables(context)) {
      if (!hasManifest(table.getName())) {
        return TableInputStage.planStage(table, graph, descriptor.build());
      }
    }
    boolean needsReversal =
        planner.getInput().getReverse() && !graph.isUndirected() && !descriptor.getReversed();
    boolean needsInEdges =
        needsReversal
            || Stream.concat(
                    requirements.getLayoutsList().stream()
                        .filter(
                            key ->
                                !(PartitionEdges.isMirrored(key)
                                    && requirements.getHasOnlyLabelModes())),
                    requirements.getEdgeListsList().stream())
                .anyMatch(key -> graph.normalizeKey(key).getDirection() != EdgeDirection.OUT);
    if (needsInEdges && !findManifest(StoredGraph.IN_EDGES_NAME)) {
      return planStage(
          PreparationPhase.TRANSPOSE_EDGES,
          StoredGraph.IN_EDGES_NAME,
          LayoutKey.getDefaultInstance());
    }
    if (needsReversal) {
      return planLayouts(planner, descriptor.setReversed(true).build());
    }
    for (LayoutKey requiredKey : requirements.getLayoutsList()) {
      LayoutKey key = graph.normalizeKey(requiredKey);
      if (!findManifest(graph.getStoredLayoutName(key))) {
        return planStage(PreparationPhase.BUILD_EXPORTS, graph.getStoredLayoutName(key), key);
      }
    }
    PreparedGraph preparedGraph = PreparedGraphs.describeGraph(planner, descriptor.build());
    return new NextStep.Finish(StagePlan.newBuilder().setGraph(preparedGraph).build());
  }

  /** Adds the ids of the vertices that the program requires to the descriptor. */
  private void resolveVertices() throws IOException {
    StringDictionary dictionary = graph.getDictionary();
    for (Map.Entry<String, String> entry :
        new TreeMap<>(context.requirements().getVerticesMap()).entrySet()) {
      String text = entry.getKey();
      OptionalLong id = dictionary == null ? findIntegerId(text) : dictionary.findId(text);
      if (id.isEmpty()) {
        throw new JobFailedException(
            "the %s vertex '%s' is not in the graph %s, which has %s ids"
                .formatted(
                    entry.getValue(), text, getInputLocation(), graph.getIdType().getName()));
      }
      descriptor.putRequiredVertexIds(text, id.getAsLong());
    }
  }

  private OptionalLong findIntegerId(String text) throws IOException {
    long id;
    try {
      id = graph.parseIntegerId(text.strip());
    } catch (NumberFormatException _) {
      return OptionalLong.empty();
    }
    return graph.getIdMap().containsId(id) ? OptionalLong.of(id) : OptionalLong.empty();
  }

  private boolean hasManifest(String name) {
    return descriptor.getManifestsList().stream().anyMatch(other -> other.getName().equals(name));
  }

  /** Returns whether a manifest exists, adding one that an earlier job stored to the descriptor. */
  private boolean findManifest(String name) throws IOException {
    if (hasManifest(name)) {
      return true;
    }
    GraphManifest manifest = null;
    try {
      manifest = isStoredInput() ? findSharedManifest(name) : null;
    } catch (IOException exception) {
      if (!Failures.isRefusal(Failures.classifyFailure(exception))) {
        throw exception;
      }
      hasUnreadableLayout = true;
    }
    if (manifest == null) {
      return false;
    }
    descriptor.addManifests(Manifests.pinLayout(context, manifest, getSharedDirectory()));
    return true;
  }

  private @Nullable GraphManifest findSharedManifest(String name) throws IOException {
    String location = Manifests.createSharedReference(name, getSharedDirectory()).getLocation();
    if (context.storage().getStatus(location).isEmpty()) {
      return null;
    }
    GraphManifest manifest = StoredGraph.readManifest(context.storage(), location);
    if (manifest.getGraphIdentity() != descriptor.getGraphIdentity()
        || !manifest.getName().equals(name)
        || !hasDataFiles(manifest)) {
      return null;
    }
    checkReadable(StoredGraph.listFileNames(manifest));
    return manifest;
  }

  private void checkReadable(List<String> fileNames) throws IOException {
    Storage storage = context.storage();
    String directory = getSharedDirectory();
    try (var executor = ParallelExecutor.create(storage.getRequestConcurrency(directory))) {
      executor.runLoop(
          fileNames.size(),
          (_, index) ->
              storage.readFully(
                  directory + "/" + fileNames.get(index), 0, MemorySegment.ofArray(new byte[1])));
    } catch (UncheckedIOException exception) {
      throw Objects.requireNonNull(exception.getCause());
    }
  }

  /** A late publication can leave a manifest whose files were deleted with an identical graph. */
  private boolean hasDataFiles(GraphManifest manifest) throws IOException {
    return context.storage().listDirectory(getSharedDirectory()).stream()
        .filter(file -> !file.isUnresolvedLink())
        .map(FileStatus::getName)
        .collect(Collectors.toSet())
        .containsAll(StoredGraph.listFileNames(manifest));
  }

  private NextStep planStage(PreparationPhase phase, String name, LayoutKey key)
      throws IOException {
    ManifestReference destination =
        isStoredInput() && !hasUnreadableLayout && isSharedDirectoryWritable()
            ? Manifests.createSharedReference(name, getSharedDirectory()).toBuilder()
                .setDataDirectory(getStagingDirectory())
                .build()
            : Manifests.createPrivateReference(name, Manifests.getJobGraphDirectory(context));
    PreparationState.Builder state =
        PreparationState.newBuilder()
            .setPhase(phase)
            .setEdgeCount(graph.getEdgeCount())
            .setGraph(descriptor)
            .setManifest(GraphManifest.newBuilder().setName(name))
            .setDestination(destination)
            .setLayoutKey(key);
    // The descriptor may have gained the in-edges of an earlier job.
    StoredGraph currentGraph = planner.openGraph(descriptor.build());
    long[] firstIndexes = graph.getFirstVertexIndexes();
    return TaskBounds.assignTasks(
        context,
        state,
        graph.getPartitionCount(),
        partition ->
            PartitionEdges.countEdges(currentGraph, partition, PartitionEdges.getDirection(key))
                + firstIndexes[partition + 1]
                - firstIndexes[partition]);
  }

  private boolean isSharedDirectoryWritable() {
    String location = getStagingDirectory() + "/_probe-" + context.attemptName();
    try (StorageOutput probe = context.storage().createFile(location, Durability.TEMPORARY)) {
      probe.commit();
      context.storage().deleteRecursively(location);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private boolean isStoredInput() {
    return descriptor.getManifests(0).getDataDirectory().equals(getInputLocation());
  }

  private String getSharedDirectory() {
    return JobLocations.getLayoutDirectory(getInputLocation());
  }

  private String getStagingDirectory() {
    return context.locations().getLayoutStagingDirectory(getInputLocation());
  }

  private String getInputLocation() {
    return context.spec().getRun().getInput().getLocation();
  }
}
