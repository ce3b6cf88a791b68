package org.lorvik.benchmarks.check;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.proto.GraphDescriptor;
import org.lorvik.engine.proto.ManifestReference;
import org.lorvik.storage.FileStatus;
import org.lorvik.storage.Locations;
import org.lorvik.storage.RoutingStorage;
import org.lorvik.storage.Storage;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The entry point of bin/lorvik-check-output. See docs/scaling.md. */
@Command(
    name = "lorvik-check-output",
    description = "Checks a tsv output in slices that can run on separate machines.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false)
public final class SlicedCheckCommand implements Callable<Integer> {
  private static final Gson GSON = new GsonBuilder().serializeSpecialFloatingPointValues().create();

  @Option(names = "--output", required = true, description = "The job's output.")
  String outputLocation = "";

  @Option(names = "--graph", description = "The stored graph of a PageRank job; else only hash.")
  @Nullable String graphLocation;

  @Option(names = "--directory", required = true, description = "Shared storage for the slices.")
  String sliceDirectory = "";

  @Option(names = "--slice-count", required = true, description = "The number of slices.")
  int sliceCount;

  @Option(names = "--slice", description = "Write this slice, from 0. Without it, merge all.")
  @Nullable Integer sliceIndex;

  @Option(names = "--distribute", description = "With --graph, every slice's first step.")
  boolean distributesRanks;

  @Option(names = "--tolerance", description = "The relative error allowed for a sampled rank.")
  double tolerance = 1e-9;

  @Spec CommandSpec command = CommandSpec.create();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SlicedCheckCommand()).execute(arguments));
  }

  @Override
  public Integer call() {
    if (sliceCount < 1 || (sliceIndex != null && (sliceIndex < 0 || sliceIndex >= sliceCount))) {
      throw new ParameterException(
          command.commandLine(),
          "--slice-count must be positive, and --slice from 0 to --slice-count - 1");
    }
    try (RoutingStorage storage = new RoutingStorage()) {
      StoredOutput output = new StoredOutput(storage, Locations.normalizeLocation(outputLocation));
      List<FileStatus> files = output.listPartFiles();
      StoredGraph graph =
          graphLocation == null
              ? null
              : openGraph(storage, Locations.normalizeLocation(graphLocation));
      if (sliceIndex == null) {
        mergeSlices(storage, files.size(), graph);
      } else {
        processSlice(storage, output, files, graph, sliceIndex);
      }
      return 0;
    } catch (IOException | WrongAnswerException | IllegalArgumentException exception) {
      command.commandLine().getErr().println("lorvik-check-output: " + exception.getMessage());
      return 1;
    }
  }

  private void processSlice(
      Storage storage,
      StoredOutput output,
      List<FileStatus> allFiles,
      @Nullable StoredGraph graph,
      int index)
      throws IOException {
    List<FileStatus> files =
        IntStream.iterate(index, file -> file < allFiles.size(), file -> file + sliceCount)
            .mapToObj(allFiles::get)
            .toList();
    OutputSlice slice = new OutputSlice();
    if (graph != null) {
      RankShuffle shuffle =
          new RankShuffle(storage, graph, Locations.normalizeLocation(sliceDirectory), sliceCount);
      if (distributesRanks) {
        shuffle.writeRanks(index, output, files);
        return;
      }
      slice.addPartitions(graph, shuffle.getPartitions(index), shuffle.readRanks(index));
    }
    for (FileStatus file : files) {
      slice.addHash(file.getName(), output.hashFile(file));
    }
    storage.writeFile(getSliceLocation(index), GSON.toJson(slice).getBytes(StandardCharsets.UTF_8));
  }

  private void mergeSlices(Storage storage, int fileCount, @Nullable StoredGraph graph)
      throws IOException {
    OutputSlice total = new OutputSlice();
    for (int index = 0; index < sliceCount; index++) {
      String json = new String(storage.readFile(getSliceLocation(index)), StandardCharsets.UTF_8);
      total.addSlice(GSON.fromJson(json, OutputSlice.class));
    }
    if (total.getFileCount() != fileCount) {
      throw new WrongAnswerException(
          "the slices cover " + total.getFileCount() + " files, expected " + fileCount);
    }
    command.commandLine().getOut().println("hash " + total.computeHash());
    if (graph != null) {
      command.commandLine().getOut().println(total.checkRanks(graph, tolerance));
    }
  }

  private String getSliceLocation(int index) {
    return Locations.normalizeLocation(sliceDirectory) + "/slice-" + index + "-of-" + sliceCount;
  }

  private static StoredGraph openGraph(Storage storage, String location) throws IOException {
    String manifestLocation = location + "/" + StoredGraph.GRAPH_NAME + ".manifest";
    GraphDescriptor.Builder descriptor =
        GraphDescriptor.newBuilder()
            .setGraphIdentity(
                StoredGraph.readManifest(storage, manifestLocation).getGraphIdentity())
            .addManifests(
                ManifestReference.newBuilder()
                    .setName(StoredGraph.GRAPH_NAME)
                    .setLocation(manifestLocation)
                    .setDataDirectory(location));
    return StoredGraph.open(storage, descriptor.build().toByteString());
  }
}
