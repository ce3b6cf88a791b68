package org.lorvik.engine.channel.gather;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.lorvik.engine.exchange.Chunk;
import org.lorvik.engine.exchange.ExchangeContext;
import org.lorvik.engine.exchange.TransferSender;
import org.lorvik.engine.graph.Sections;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.log.LogSegment;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.proto.GraphDescriptor;
import org.lorvik.engine.proto.GraphManifest;
import org.lorvik.engine.proto.LayoutKey;
import org.lorvik.engine.proto.ManifestReference;
import org.lorvik.engine.proto.SectionColumn;
import org.lorvik.engine.proto.SectionKind;
import org.lorvik.engine.proto.ShardAssignment;
import org.lorvik.storage.Durability;
import org.lorvik.storage.InMemoryStorage;
import org.lorvik.storage.Storage;

/** Graphs that have only manifests, so their slots cost no memory. */
final class SlotSpaces {
  private SlotSpaces() {}

  static StoredGraph createGraph(LayoutKey key, List<Integer> slotCounts) throws IOException {
    Storage storage = new InMemoryStorage();
    GraphDescriptor descriptor =
        GraphDescriptor.newBuilder()
            .addManifests(
                writeManifest(
                    storage,
                    StoredGraph.GRAPH_NAME,
                    slotCounts,
                    SectionKind.VERTEX_IDS,
                    SectionKind.TARGETS))
            .addManifests(
                writeManifest(
                    storage, StoredGraph.getLayoutName(key), slotCounts, SectionKind.EXPORTS))
            .build();
    return StoredGraph.open(storage, descriptor.toByteString());
  }

  /**
   * Returns the payloads that {@code source} replays for {@code inbox}, and releases {@code
   * segment}.
   */
  static List<NativeBuffer> replaySegment(
      ExchangeContext context, ShardAssignment source, LogSegment segment, DenseInbox inbox) {
    List<NativeBuffer> subscription =
        inbox.planSubscription(source).stream().map(Chunk.Builder::buildPayload).toList();
    List<Chunk> chunks = subscription.stream().map(Chunk::takePayload).toList();
    try (ExportVector vector =
        new ExportVector(context, (GatherChannel) context.channels.getFirst(), source)) {
      List<NativeBuffer> payloads = Collections.synchronizedList(new ArrayList<>());
      vector.replaySegments(
          List.of(segment),
          List.of(new Subscriber(source, chunks)),
          new TransferSender(context, source, (_, _, _, payload) -> payloads.add(payload)));
      return payloads;
    } finally {
      subscription.forEach(NativeBuffer::close);
      segment.releaseSegment();
    }
  }

  private static ManifestReference writeManifest(
      Storage storage, String name, List<Integer> slotCounts, SectionKind... kinds)
      throws IOException {
    GraphManifest.Builder manifest = GraphManifest.newBuilder().setName(name);
    for (SectionKind kind : kinds) {
      manifest.addColumns(SectionColumn.newBuilder().setKind(kind).addAllElementCounts(slotCounts));
    }
    String location = "mem:/" + name;
    Sections.writeMessageFile(
        storage, location, Durability.DURABLE, SectionKind.MANIFEST, manifest.build());
    return ManifestReference.newBuilder().setName(name).setLocation(location).build();
  }
}
