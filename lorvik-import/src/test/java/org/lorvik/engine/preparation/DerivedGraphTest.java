package org.lorvik.engine.preparation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.URL;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.engine.graph.IdMap;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.preparation.NamedGraph.Link;
import org.lorvik.engine.preparation.task.StoredHash;
import org.lorvik.engine.preparation.task.StoredInputs;
import org.lorvik.engine.proto.ContractSpec;
import org.lorvik.engine.proto.ExportSpec;
import org.lorvik.engine.proto.GraphDescriptor;
import org.lorvik.engine.proto.GraphManifest;
import org.lorvik.engine.proto.GraphRequirements;
import org.lorvik.engine.proto.InputSpec;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.engine.proto.TableSpec;
import org.lorvik.engine.proto.UpdateSpec;
import org.lorvik.engine.proto.VertexOrder;

/** Compares derived graphs with a model, on clusters with random threads, memory and storage. */
class DerivedGraphTest {
  private enum IdKind {
    DENSE,
    HASHED,
    UNSIGNED,
    URL,
    AWKWARD
  }

  private static final List<String> AWKWARD_IDS =
      List.of(
          "source",
          "target",
          "id",
          "#a",
          "# b",
          "% c",
          "\"q\"",
          "a\"b",
          "a\\\"b",
          "\\N",
          "NULL",
          "NA",
          "null",
          "#N/A",
          "007",
          "7",
          " x",
          "x ",
          "a,b",
          "a b",
          "a|b",
          "Total",
          "é",
          "0123456789abcdef",
          "0123456789abcde",
          "01234567",
          "y".repeat(3000));

  private final TestCluster cluster = new TestCluster();
  private Random random = new Random(1);
  private IdKind idKind = IdKind.DENSE;
  private int idCount = 10;
  private boolean isWeighted;
  private boolean isUndirected;
  private int locationCount;
  private Map<String, String> summary = Map.of();

  /** A stored graph and its model. */
  private record Sample(String location, NamedGraph model) {}

  @Property(tries = 40, seed = "1")
  void importOfAStoredGraphEqualsThatOfItsEdges(@ForAll long seed) throws IOException {
    Sample graph = createGraph(seed, IdKind.values());
    InputSpec.Builder input = createInput(graph.location).setReverse(random.nextBoolean());
    NamedGraph expected =
        graph.model.withEdges(
            graph.model.edges().stream()
                .map(edge -> input.getReverse() ? edge.reverseEndpoints() : edge));
    String copy = runTwice(JobSpec.newBuilder().setImportGraph(input));

    assertThat(readGraph(copy)).isEqualTo(expected);
    assertThat(summary).containsEntry("id_type", openGraph(graph.location).getIdType().getName());
    if (!input.getReverse()) {
      String direct = runJob(JobSpec.newBuilder().setImportGraph(input.mergeFrom(describeFiles())));
      assertThat(readIdentity(copy)).isEqualTo(readIdentity(direct));
    }
  }

  @Property(tries = 25, seed = "2")
  void importFiltersAStoredGraphAndKeepsItsVertices(@ForAll long seed) throws IOException {
    Sample graph = createGraph(seed, IdKind.DENSE, IdKind.UNSIGNED, IdKind.URL);
    String copy =
        runJob(
            JobSpec.newBuilder()
                .setImportGraph(
                    createInput(graph.location)
                        .putOptions("filter", "weight>=1 and target!~3")
                        .putOptions("drop_self_loops", "true")));

    assertThat(readGraph(copy))
        .isEqualTo(
            graph.model.withEdges(
                graph.model.edges().stream()
                    .filter(
                        edge ->
                            edge.weight() >= 1
                                && !edge.target().contains("3")
                                && !(isUndirected && edge.source().contains("3"))
                                && !edge.source().equals(edge.target()))));
  }

  @Property(tries = 25, seed = "3")
  void reversalOfFilesEqualsTheViewOfARun(@ForAll long seed) throws IOException {
    Sample graph = createGraph(seed, IdKind.values());
    NamedGraph expected =
        graph.model.withEdges(graph.model.edges().stream().map(Link::reverseEndpoints));
    InputSpec files = describeFiles().toBuilder().setReverse(true).build();

    assertThat(readGraph(runJob(JobSpec.newBuilder().setImportGraph(files)))).isEqualTo(expected);
    for (InputSpec input :
        List.of(files, TestCluster.createInput(graph.location).setReverse(true).build())) {
      assertThat(
              NamedGraph.readGraph(
                  cluster.openGraph(
                      cluster.prepareGraph(input, GraphRequirements.getDefaultInstance()))))
          .isEqualTo(expected);
    }
  }

  @Property(tries = 30, seed = "4")
  void contractionByHostSumsTheWeights(@ForAll long seed, @ForAll boolean isByDomain)
      throws IOException {
    Sample graph = createGraph(seed, IdKind.URL);
    String result =
        runTwice(
            JobSpec.newBuilder()
                .setContractGraph(createContraction(graph).setBy(isByDomain ? "domain" : "host")));

    assertThat(readGraph(result))
        .isEqualTo(
            graph.model.contractVertices(
                id ->
                    id.split("/", -1)[2]
                        .toLowerCase(Locale.ROOT)
                        .substring(isByDomain ? "w0.".length() : 0)));
  }

  @Property(tries = 40, seed = "5")
  void contractionByMappingHasTheLabelsAsIds(@ForAll long seed) throws IOException {
    Sample graph = createGraph(seed, IdKind.DENSE, IdKind.HASHED, IdKind.UNSIGNED, IdKind.URL);
    IdKind labelKind = IdKind.values()[random.nextInt(IdKind.AWKWARD.ordinal())];
    int labelCount = 1 + random.nextInt(random.nextBoolean() ? 3 : 2000);
    UnaryOperator<String> labels =
        id -> formatId(labelKind, Math.floorMod(id.hashCode(), labelCount));
    List<String> ids = new ArrayList<>(graph.model.vertices());
    ids.addAll(List.of(ids.getFirst(), formatId(idKind, idCount + 1)));
    Collections.shuffle(ids, random);
    writeFile("mem:/labels/part-00000", ids.stream().map(id -> id + "\t" + labels.apply(id)));
    String result =
        runTwice(
            JobSpec.newBuilder()
                .setContractGraph(
                    createContraction(graph)
                        .setMapping(TableSpec.newBuilder().setLocation("mem:/labels"))));

    assertThat(readGraph(result)).isEqualTo(graph.model.contractVertices(labels));
    assertThat(summary).containsEntry("unmatched_mapping_ids", "1");
    assertThat(openGraph(result).getDictionary() != null).isEqualTo(labelKind == IdKind.URL);
  }

  @Property(tries = 80, seed = "6")
  void exportImportsBackWithItsCommand(@ForAll long seed) throws IOException {
    Sample graph =
        createGraph(
            seed, IdKind.AWKWARD, IdKind.values()[Math.floorMod(seed, IdKind.values().length)]);
    String format = List.of("tsv", "csv", "parquet").get(random.nextInt(3));
    String files =
        runTwice(
            JobSpec.newBuilder()
                .setExportGraph(
                    ExportSpec.newBuilder().setLocation(graph.location).setOutputFormat(format)));
    String copy = importExport(files);

    assertThat(readGraph(copy)).isEqualTo(graph.model);
    assertThat(openGraph(copy).getIdType()).isEqualTo(openGraph(graph.location).getIdType());
    assertThat(openGraph(copy).getProperties().getInvalidWeightMessage().isEmpty())
        .isEqualTo(graph.model.edges().stream().allMatch(edge -> edge.weight() >= 0));
  }

  /** Detection looks at the first and last rows, so these graphs are tiny. */
  @Property(tries = 400, seed = "8")
  void exportOfIdsThatResembleAFormatImportsBack(@ForAll long seed) throws IOException {
    random = new Random(seed);
    idKind = IdKind.AWKWARD;
    List<String> texts =
        List.of(
            ("{\"a\":1}!{}!{'weight': 2}!{![![1, 2]!<?xml!graph [!*vertices 1!dl n=1!sep=;!```!c!p"
                 + " sp 1 1!a 1 2 3!%%MatrixMarket matrix coordinate real general!% sym"
                 + " unweighted!# Undirected graph!Total!total:"
                 + " 2!a.example!b.example!NA!#N/A!source!target!id!1!2!0!(1!2)!1:!---!d41d8cd98f00b204e9800998ecf8427e"
                 + "  a! !\u3000!\\!a\\!\"")
                .split("!", -1));
    Supplier<String> ids = () -> texts.get(random.nextInt(texts.size()));
    List<Link> lines =
        Stream.generate(() -> new Link(ids.get(), ids.get(), 1))
            .limit(random.nextInt(1, 3))
            .toList();
    List<String> extraIds = Stream.generate(ids).limit(random.nextInt(4)).toList();
    writeLines(lines, List.of());
    writeFile("mem:/vertices", extraIds.stream().map(DerivedGraphTest::quoteId));
    String graph =
        runJob(
            JobSpec.newBuilder()
                .setImportGraph(
                    describeFiles().toBuilder()
                        .putAllOptions(
                            Map.of(
                                "header",
                                "false",
                                "vertex_header",
                                "false",
                                "skip_lines",
                                "1",
                                "comments",
                                "false",
                                "trim",
                                "false"))));
    String files =
        runJob(
            JobSpec.newBuilder()
                .setExportGraph(
                    ExportSpec.newBuilder()
                        .setLocation(graph)
                        .setOutputFormat(random.nextBoolean() ? "tsv" : "csv")));

    assertThat(readGraph(importExport(files)))
        .isEqualTo(NamedGraph.fromLines(extraIds, lines, false));
  }

  @Test
  void contractionByDomainRefusesReversedHostNames() throws IOException {
    ContractSpec.Builder byDomain = ContractSpec.newBuilder().setBy("domain");
    byDomain.setLocation(importLines("source target", "com.example.www org.example.www"));
    assertFailure(JobSpec.newBuilder().setContractGraph(byDomain), "'com.example.www'");

    byDomain.setLocation(
        importLines("source target", "http://com.example.www/ http://org.example.www/"));
    assertFailure(JobSpec.newBuilder().setContractGraph(byDomain), "'http://com.example.www/'");
    byDomain.setLocation(
        importLines(
            "source target", "com.example.www org.example.www", "a.com b.com", "c.com d.com"));
    assertFailure(JobSpec.newBuilder().setContractGraph(byDomain), "'com.example.www'");

    byDomain.setLocation(importLines("source target", "net.example.de www.example.org"));
    assertThat(readGraph(runJob(JobSpec.newBuilder().setContractGraph(byDomain))).vertices())
        .containsExactlyInAnyOrder("example.de", "example.org");
  }

  @Test
  void contractionByDomainRefusesSingleReversedHostName() throws IOException {
    for (String id : List.of("com.example.mail", "de.example.www", "http://org.example.www/a")) {
      String[] lines =
          IntStream.rangeClosed(0, 300)
              .mapToObj(index -> index == 0 ? "source target" : "www.a" + index + ".com " + id)
              .toArray(String[]::new);
      ContractSpec.Builder byDomain =
          ContractSpec.newBuilder().setBy("domain").setLocation(importLines(lines));
      assertFailure(JobSpec.newBuilder().setContractGraph(byDomain), "'" + id + "'");
    }
  }

  @Test
  void contractionByDomainAcceptsPrivateTopLevelDomains() throws IOException {
    for (String line :
        List.of(
            "https://app.acme.intranet/ https://net.acme.intranet/a",
            "app.acme.intranet wiki.acme.intranet",
            "https://app.acme.office1/ https://hr.acme.office1/")) {
      ContractSpec.Builder byDomain =
          ContractSpec.newBuilder().setBy("domain").setLocation(importLines("source target", line));
      assertThat(readGraph(runJob(JobSpec.newBuilder().setContractGraph(byDomain))).vertices())
          .containsExactly(line.contains("intranet") ? "acme.intranet" : "acme.office1");
    }
  }

  @Test
  void updateReadsAListOfRemovalsWithoutAHeaderAndAnEmptyWrite() throws IOException {
    String graph = importLines("ann,bob", "bob,cy", "cy,ann");
    writeFile("mem:/added/_SUCCESS", Stream.of());
    writeFile("mem:/removed", Stream.of("ann,bob"));
    JobSpec.Builder spec =
        JobSpec.newBuilder()
            .setUpdateGraph(
                createUpdate(graph)
                    .setRemoveEdges(TableSpec.newBuilder().setLocation("mem:/removed")));

    assertThat(readGraph(runJob(spec)).edges()).hasSize(2);
    writeFile("mem:/added/_SUCCESS", Stream.of("{\"filenames\": [\"part-00000\"]}"));
    assertThatThrownBy(() -> runJob(spec)).isInstanceOf(JobFailedException.class);
  }

  @Property(tries = 60, seed = "7")
  void updateRemovesAndThenAddsEdges(@ForAll long seed) throws IOException {
    Sample graph = createGraph(seed, IdKind.DENSE, IdKind.HASHED, IdKind.UNSIGNED, IdKind.URL);
    for (int day = 0; day < 2; day++) {
      idCount += random.nextInt(1 + idCount / (random.nextBoolean() ? 20 : 1));
      isWeighted |= random.nextInt(4) == 0;
      List<Link> added = createLines(random.nextInt(4) == 0 ? 0 : random.nextInt(300));
      List<Link> removed = new ArrayList<>(createLines(random.nextInt(3)));
      Stream.concat(graph.model.edges().stream(), added.stream())
          .filter(_ -> random.nextInt(20) == 0)
          .forEach(removed::add);
      writeFile("mem:/added", added.stream().map(this::formatLine));
      writeFile("mem:/removed", removed.stream().map(this::formatLine));
      String result =
          runTwice(
              JobSpec.newBuilder()
                  .setUpdateGraph(
                      createUpdate(graph.location)
                          .setRemoveEdges(TableSpec.newBuilder().setLocation("mem:/removed"))));
      NamedGraph expected =
          graph.model.updateEdges(
              NamedGraph.fromLines(List.of(), added, isUndirected),
              NamedGraph.fromLines(List.of(), removed, isUndirected));

      assertThat(readGraph(result)).isEqualTo(expected);
      assertThat(summary)
          .containsEntry("vertex_order", openGraph(graph.location).getVertexOrderName())
          .containsEntry(
              "added_vertices",
              Integer.toString(expected.vertices().size() - graph.model.vertices().size()));
      graph = new Sample(result, expected);
    }
  }

  @Test
  void updateKeepsTheClustersAndPutsNewVerticesWithTheirNeighbors() throws IOException {
    String graph = importRings(VertexOrder.VERTEX_ORDER_CLUSTERED);
    writeFile(
        "mem:/added",
        IntStream.range(0, 40).mapToObj(vertex -> 100 * vertex + " " + -(vertex + 1)));
    StoredGraph before = openGraph(graph);
    StoredGraph after = openGraph(runJob(JobSpec.newBuilder().setUpdateGraph(createUpdate(graph))));

    for (int id = -40; id < 4000; id++) {
      assertThat(findPartition(after, id))
          .isEqualTo(findPartition(before, id < 0 ? 100 * (-id - 1) : id));
    }
  }

  @ParameterizedTest
  @EnumSource(
      value = VertexOrder.class,
      names = {"VERTEX_ORDER_ID", "VERTEX_ORDER_CLUSTERED"})
  void updateBalancesAppendedVertices(VertexOrder order) throws IOException {
    String graph = importRings(order);
    writeFile("mem:/added", IntStream.range(5000, 7000).mapToObj(vertex -> vertex + " 7"));
    StoredGraph after = openGraph(runJob(JobSpec.newBuilder().setUpdateGraph(createUpdate(graph))));

    assertThat(after.getVertexOrderName()).isEqualTo(openGraph(graph).getVertexOrderName());
    assertThat(summary).containsEntry("added_edges", "2000");
    assertThat(
            IntStream.range(0, after.getPartitionCount())
                .mapToLong(partition -> PreparedGraphs.countEdgesAndVertices(after, partition)))
        .allMatch(cost -> cost <= 1.5 * 12000 / 16 + 2);
  }

  @Test
  void updateDropsDuplicatesAcrossOldAndAddedEdges() throws IOException {
    String graph = importLines("1 2 5", "2 3 -1", "3 1 4");
    writeFile("mem:/added", Stream.of("1 2 3", "3 3 1", "18446744073709551615 1 2"));
    writeFile("mem:/removed", Stream.of("2 3", "-1 1"));
    String result =
        runJob(
            JobSpec.newBuilder()
                .setUpdateGraph(
                    createUpdate(graph)
                        .setRemoveEdges(TableSpec.newBuilder().setLocation("mem:/removed"))
                        .putOptions("drop_duplicate_edges", "true")
                        .putOptions("drop_self_loops", "true")));

    assertThat(readGraph(result).edges())
        .containsExactly(
            new Link("1", "2", 3), new Link("18446744073709551615", "1", 2), new Link("3", "1", 4));
    assertThat(summary)
        .containsEntry("removed_edges", "1")
        .containsEntry("dropped_duplicate_edges", "1")
        .containsEntry("dropped_self_loops", "1");
    assertThat(openGraph(result).getProperties().getInvalidWeightMessage()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "# Undirected graph",
        "% sym unweighted",
        "%%MatrixMarket matrix coordinate pattern symmetric\n4 4 4"
      })
  void updateChangesBothDirectionsOfAGraphDeclaredUndirected(String banner) throws IOException {
    String graph = importLines(banner, "2 1", "3 2", "4 3", "4 4");
    writeFile("mem:/added", Stream.of("1 5"));
    writeFile("mem:/removed", Stream.of("2 3"));
    NamedGraph expected = readGraph(importLines("# Undirected graph", "2 1", "4 3", "4 4", "1 5"));
    String copy = runJob(JobSpec.newBuilder().setImportGraph(createInput(graph).setReverse(true)));
    String updated = runJob(JobSpec.newBuilder().setUpdateGraph(createUpdate(graph)));
    writeFile("mem:/labels", Stream.of("1 1", "2 2", "3 3", "4 4"));
    String contracted =
        runJob(
            JobSpec.newBuilder()
                .setContractGraph(
                    ContractSpec.newBuilder()
                        .setLocation(graph)
                        .setMapping(TableSpec.newBuilder().setLocation("mem:/labels"))));

    for (String location : List.of(graph, copy, updated, contracted)) {
      String result =
          runJob(
              JobSpec.newBuilder()
                  .setUpdateGraph(
                      createUpdate(location)
                          .setRemoveEdges(TableSpec.newBuilder().setLocation("mem:/removed"))
                          .putOptions("drop_duplicate_edges", "true")));
      assertThat(readGraph(result))
          .isEqualTo(
              expected.withEdges(
                  expected.edges().stream()
                      .filter(
                          edge ->
                              !location.equals(contracted)
                                  || !edge.source().equals(edge.target()))));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"tsv", "csv", "parquet"})
  void graphOfUndirectedRowsAndItsExportUpdateBothDirections(String format) throws IOException {
    String graph =
        importLines("source,target,type", "a,b,Undirected", "b,c,Undirected", "c,c,Undirected");
    String copy =
        importExport(
            runJob(
                JobSpec.newBuilder()
                    .setExportGraph(
                        ExportSpec.newBuilder().setLocation(graph).setOutputFormat(format))));
    writeFile("mem:/added", Stream.of("source,target", "a,c"));
    writeFile("mem:/removed", Stream.of("source,target", "b,c"));

    assertThat(readGraph(copy)).isEqualTo(readGraph(graph));
    for (String location : List.of(graph, copy)) {
      String result =
          runJob(
              JobSpec.newBuilder()
                  .setUpdateGraph(
                      createUpdate(location)
                          .setRemoveEdges(TableSpec.newBuilder().setLocation("mem:/removed"))));
      assertThat(readGraph(result))
          .isEqualTo(
              readGraph(
                  importLines(
                      "source,target,type", "a,b,Undirected", "a,c,Undirected", "c,c,Undirected")));
    }
  }

  @Test
  void directionColumnWithoutUndirectedRowsKeepsAnUpdateDirected() throws IOException {
    String graph = importLines("source,target,type", "1,2,link");
    writeFile("mem:/added", Stream.of("1 3"));

    assertThat(readGraph(runJob(JobSpec.newBuilder().setUpdateGraph(createUpdate(graph)))).edges())
        .containsExactly(new Link("1", "2", 1), new Link("1", "3", 1));
  }

  @Test
  void declareUndirectedIsRefusedForAFormatWithItsOwnDirection() throws IOException {
    writeFile("mem:/konect", Stream.of("% asym unweighted", "1 2"));

    assertFailure(
        JobSpec.newBuilder()
            .setImportGraph(createInput("mem:/konect").putOptions("declare_undirected", "true")),
        "declare_undirected=true applies only to");
  }

  @Test
  void importKeepsBothDirectionsOfAGraphDeclaredUndirected() throws IOException {
    String graph = importLines("# Undirected graph", "1 2", "2 3", "3 3");
    NamedGraph expected = readGraph(graph);
    for (InputSpec.Builder input :
        List.of(
            createInput(graph).setUndirected(true),
            createInput(graph).putOptions("drop_duplicate_edges", "true"))) {
      assertThat(readGraph(runJob(JobSpec.newBuilder().setImportGraph(input))))
          .isEqualTo(new NamedGraph(expected.vertices(), expected.edges(), input.getUndirected()));
    }
    String filtered =
        runJob(
            JobSpec.newBuilder()
                .setImportGraph(createInput(graph).putOptions("filter", "source!=3")));

    assertThat(readGraph(filtered).edges())
        .containsExactly(new Link("1", "2", 1), new Link("2", "1", 1));
  }

  @Test
  void updateRefusesAGraphWithAnAmbiguousDirection() throws IOException {
    String skewSymmetric =
        importLines("%%MatrixMarket matrix coordinate real skew-symmetric", "2 2 1", "2 1 5");
    String filtered =
        runJob(
            JobSpec.newBuilder()
                .setImportGraph(createInput(skewSymmetric).putOptions("filter", "weight>0")));
    writeFile("mem:/mixed/a", Stream.of("% sym unweighted", "1 2"));
    writeFile("mem:/mixed/b", Stream.of("% asym unweighted", "2 3"));
    String mixed = runJob(JobSpec.newBuilder().setImportGraph(createInput("mem:/mixed")));
    String mixedRows = importLines("source,target,type", "1,2,Undirected", "2,3,Directed");
    writeFile("mem:/added", Stream.of("1 3"));

    for (String graph : List.of(skewSymmetric, filtered, mixed, mixedRows)) {
      assertFailure(
          JobSpec.newBuilder().setUpdateGraph(createUpdate(graph)),
          "direction of changes to " + graph + " is ambiguous");
    }
  }

  @Test
  void selfLoopsThatRelease83b555bStoredOnceAreKept() throws IOException {
    String graph = importLines("1 1", "2 2", "3 3", "3 4", "4 3");
    String location = graph + "/graph.manifest";
    GraphManifest.Builder manifest = StoredGraph.readManifest(cluster.files, location).toBuilder();
    manifest.getPropertiesBuilder().setUndirected(true);
    cluster.files.deleteRecursively(location);
    var _ = StoredGraph.writeManifest(cluster.files, location, manifest.build());
    writeFile("mem:/added", Stream.of("2 2"));
    NamedGraph expected =
        NamedGraph.fromLines(
            List.of(),
            List.of(
                new Link("1", "1", 1),
                new Link("2", "2", 1),
                new Link("3", "3", 1),
                new Link("3", "4", 1)),
            true);

    assertThat(
            readGraph(runJob(JobSpec.newBuilder().setImportGraph(TestCluster.createInput(graph)))))
        .isEqualTo(expected);
    assertThat(
            readGraph(
                runJob(
                    JobSpec.newBuilder()
                        .setUpdateGraph(
                            createUpdate(graph).putOptions("drop_duplicate_edges", "true")))))
        .isEqualTo(expected);
  }

  @Test
  void invalidWeightStaysKnownUntilItsEdgeIsFiltered() throws IOException {
    String graph = importLines("1 2 5", "2 3 -1", "3 1 4");
    for (String filter : List.of("weight<5", "weight>0")) {
      String result =
          runJob(
              JobSpec.newBuilder()
                  .setImportGraph(TestCluster.createInput(graph).putOptions("filter", filter)));
      assertThat(openGraph(result).getProperties().getInvalidWeightMessage().isEmpty())
          .isEqualTo(filter.equals("weight>0"));
    }
  }

  @Test
  void errorsNameTheirCause() throws IOException {
    String words = importLines("https://a.example/ mailto:b@a.example");
    String numbers = importLines("-1 2", "2 3");
    ContractSpec.Builder byHost = ContractSpec.newBuilder().setBy("host");
    ContractSpec.Builder byMapping =
        ContractSpec.newBuilder()
            .setLocation(numbers)
            .setMapping(TableSpec.newBuilder().setLocation("mem:/labels"));

    assertFailure(
        JobSpec.newBuilder().setContractGraph(byHost.setLocation(words)),
        "'mailto:b@a.example'",
        "not a URL");
    assertFailure(
        JobSpec.newBuilder().setContractGraph(byHost.setLocation(numbers)), "'-1'", "not a URL");
    assertFailure(
        JobSpec.newBuilder().setContractGraph(byHost.setLocation("mem:/lines")),
        "mem:/lines is not a stored graph");
    writeFile("mem:/labels", Stream.of("-1 5", "3 5"));
    assertFailure(JobSpec.newBuilder().setContractGraph(byMapping), "no row for the id '2'");
    writeFile("mem:/labels", Stream.of("-1 5", "2 5", "3 5", "2 6"));
    assertFailure(
        JobSpec.newBuilder().setContractGraph(byMapping), "different labels for the id '2'");
    writeFile("mem:/added", Stream.of("https://a.example/ https://b.example/"));
    assertFailure(
        JobSpec.newBuilder().setUpdateGraph(createUpdate(numbers)), "--add-edges has string ids");
    writeFile("mem:/added", Stream.of("18446744073709551615 2"));
    assertFailure(JobSpec.newBuilder().setUpdateGraph(createUpdate(numbers)), "negative id -1");
    assertFailure(
        JobSpec.newBuilder()
            .setImportGraph(TestCluster.createInput(numbers).putOptions("header", "true")),
        "input option header");
    assertFailure(
        JobSpec.newBuilder()
            .setImportGraph(TestCluster.createInput(numbers).putOptions("filter", "rank>1")),
        "no column 'rank'");
  }

  private void assertFailure(JobSpec.Builder spec, String... texts) {
    assertThatThrownBy(() -> runJob(spec))
        .isInstanceOf(JobFailedException.class)
        .hasMessageContainingAll(texts);
  }

  private static int findPartition(StoredGraph graph, long id) throws IOException {
    try (IdMap.Range range = graph.getIdMap().loadRange(graph.getIdMap().findRange(id))) {
      return graph.findPartition(range.findIndex(id));
    }
  }

  private static String formatId(IdKind kind, int number) {
    return switch (kind) {
      case DENSE -> Integer.toString(number);
      case HASHED ->
          Long.toString(
              number == 1
                  ? Long.MAX_VALUE
                  : number == 2 ? Long.MIN_VALUE : number == 3 ? -1 : StoredHash.mixBits(number));
      case UNSIGNED -> Long.toUnsignedString(StoredHash.mixBits(number));
      case URL ->
          "%s://%s%d.site%d.%s/%d"
              .formatted(
                  number % 5 == 0 ? "http" : "https",
                  number % 7 == 0 ? "W" : "w",
                  number / 4 % 3,
                  number / 12,
                  number / 12 % 2 == 0 ? "com" : "co.uk",
                  number);
      case AWKWARD ->
          AWKWARD_IDS.get(number % AWKWARD_IDS.size())
              + (number < AWKWARD_IDS.size() ? "" : number);
    };
  }

  private Sample createGraph(long seed, IdKind... idKinds) throws IOException {
    random = new Random(seed);
    idKind = idKinds[random.nextInt(idKinds.length)];
    idCount = 1 + random.nextInt(random.nextBoolean() ? 30 : 3000);
    isWeighted = random.nextBoolean();
    isUndirected = random.nextInt(3) == 0;
    List<Link> lines = createLines(random.nextInt(random.nextBoolean() ? 5 : 3000));
    List<String> extraIds =
        random
            .ints(random.nextInt(3) + (lines.isEmpty() ? 1 : 0), 0, idCount)
            .mapToObj(number -> formatId(idKind, number))
            .toList();
    writeLines(lines, extraIds);
    InputSpec.Builder input = createInput("mem:/text").mergeFrom(describeFiles());
    return new Sample(
        runJob(JobSpec.newBuilder().setImportGraph(input)),
        NamedGraph.fromLines(extraIds, lines, isUndirected));
  }

  private List<Link> createLines(int count) {
    double[] weights = {
      1,
      0,
      0.1,
      1e16,
      1.7e9,
      random.nextDouble(),
      random.nextInt(3) == 0 ? -2.5 : 2,
      random.nextInt(5) == 0 ? Double.NaN : 3
    };
    List<Link> lines = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      int source = random.nextInt(4) == 0 ? idCount / 2 : random.nextInt(idCount);
      int target =
          random.nextBoolean()
              ? Math.min(idCount - 1, source + random.nextInt(3))
              : random.nextInt(idCount);
      lines.add(
          new Link(
              formatId(idKind, source),
              formatId(idKind, target),
              isWeighted ? weights[random.nextInt(weights.length)] : 1));
    }
    return lines;
  }

  private String formatLine(Link line) {
    return line.source() + "\t" + line.target() + (isWeighted ? "\t" + line.weight() : "");
  }

  private static String quoteId(String id) {
    return '"' + id.replace("\"", "\"\"") + '"';
  }

  /** Writes the files that {@link #describeFiles} describes. */
  private void writeLines(List<Link> lines, List<String> extraIds) throws IOException {
    UnaryOperator<String> quote = id -> idKind == IdKind.AWKWARD ? quoteId(id) : id;
    writeFile(
        "mem:/text",
        Stream.concat(
            Stream.of("head,tail,weight"),
            lines.stream()
                .map(
                    line ->
                        quote.apply(line.source())
                            + ","
                            + quote.apply(line.target())
                            + ","
                            + line.weight())));
    writeFile("mem:/vertices", Stream.concat(Stream.of("vertex"), extraIds.stream().map(quote)));
  }

  private InputSpec describeFiles() {
    InputSpec.Builder input =
        TestCluster.createInput("mem:/text")
            .setVertexFileLocation("mem:/vertices")
            .setUndirected(isUndirected)
            .putAllOptions(
                Map.of(
                    "header",
                    "true",
                    "vertex_header",
                    "true",
                    "delimiter",
                    ",",
                    "vertex_delimiter",
                    ",",
                    "quotes",
                    "doubled"));
    return (idKind.compareTo(IdKind.URL) >= 0 ? input.putOptions("id_type", "string") : input)
        .build();
  }

  private void writeFile(String location, Stream<String> lines) throws IOException {
    cluster.files.deleteRecursively(location);
    cluster.files.writeFile(
        location, lines.map(line -> line + "\n").collect(Collectors.joining()).getBytes(UTF_8));
  }

  /** Runs the import_command of the last job, which has exported {@code files}. */
  private String importExport(String files) throws IOException {
    List<String> words = List.of(summary.getOrDefault("import_command", "").split(" "));
    InputSpec.Builder input =
        TestCluster.createInput(files).setUndirected(words.contains("--undirected"));
    for (int index = 1; index < words.size(); index++) {
      if (words.get(index - 1).equals("--vertex-file")) {
        input.setVertexFileLocation(words.get(index));
      } else if (words.get(index - 1).equals("--input-option")) {
        input.putOptions(words.get(index).split("=", 2)[0], words.get(index).split("=", 2)[1]);
      }
    }
    return runJob(JobSpec.newBuilder().setImportGraph(input));
  }

  private String importLines(String... lines) throws IOException {
    writeFile("mem:/lines", Stream.of(lines));
    return runJob(JobSpec.newBuilder().setImportGraph(TestCluster.createInput("mem:/lines")));
  }

  private String importRings(VertexOrder order) throws IOException {
    writeFile(
        "mem:/lines",
        IntStream.range(0, 4000)
            .mapToObj(vertex -> vertex + " " + (vertex / 10 * 10 + (vertex + 1) % 10)));
    return runJob(
        JobSpec.newBuilder()
            .setImportGraph(
                TestCluster.createInput("mem:/lines").setPartitionCount(16).setVertexOrder(order)));
  }

  private InputSpec.Builder createInput(String location) {
    return TestCluster.createInput(location)
        .setPartitionCount(random.nextInt(12))
        .setVertexOrder(
            random.nextBoolean()
                ? VertexOrder.VERTEX_ORDER_ID
                : VertexOrder.VERTEX_ORDER_CLUSTERED);
  }

  private ContractSpec.Builder createContraction(Sample graph) {
    InputSpec.Builder input = createInput(graph.location);
    return ContractSpec.newBuilder()
        .setLocation(graph.location)
        .setPartitionCount(input.getPartitionCount())
        .setVertexOrder(input.getVertexOrder());
  }

  private static UpdateSpec.Builder createUpdate(String location) {
    return UpdateSpec.newBuilder()
        .setLocation(location)
        .setAddEdges(TableSpec.newBuilder().setLocation("mem:/added"));
  }

  /** Runs the job on two clusters, whose outputs must be equal, and returns one of them. */
  private String runTwice(JobSpec.Builder spec) throws IOException {
    String first = runJob(spec);
    Map<String, String> firstSummary = summary;
    String second = runJob(spec);
    if (spec.hasExportGraph()) {
      assertThat(readFiles(second)).isEqualTo(readFiles(first));
    } else {
      assertThat(readIdentity(second)).isEqualTo(readIdentity(first));
      assertThat(summary).isEqualTo(firstSummary);
    }
    return second;
  }

  private String runJob(JobSpec.Builder spec) throws IOException {
    cluster.threadCount = 1 + random.nextInt(4);
    cluster.taskMemoryBytes = 1L << random.nextInt(13, 22);
    cluster.storage = cluster.files;
    if (random.nextInt(4) == 0) {
      cluster.useRemoteStorage();
    }
    String location = "mem:/output" + locationCount++;
    summary =
        cluster
            .runJob(spec.setOutputLocation(location), GraphRequirements.getDefaultInstance())
            .getOutput()
            .getSummaryMap();
    return location;
  }

  private Map<String, ByteString> readFiles(String directory) throws IOException {
    Map<String, ByteString> files = new TreeMap<>();
    for (String file : cluster.listFiles(directory + "/")) {
      files.put(
          file.substring(directory.length()), ByteString.copyFrom(cluster.files.readFile(file)));
    }
    return files;
  }

  private GraphDescriptor describeGraph(String location) throws IOException {
    return StoredInputs.findGraph(cluster.files, location).orElseThrow();
  }

  /** Returns a hash of the graph's sections. */
  private long readIdentity(String location) throws IOException {
    return describeGraph(location).getGraphIdentity();
  }

  private StoredGraph openGraph(String location) throws IOException {
    return StoredGraph.open(cluster.files, describeGraph(location).toByteString());
  }

  private NamedGraph readGraph(String location) throws IOException {
    return NamedGraph.readGraph(openGraph(location));
  }
}
