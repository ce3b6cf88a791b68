package org.lorvik.engine.channel;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.lorvik.engine.program.ProgramSchema;
import org.lorvik.engine.proto.EdgeDirection;
import org.lorvik.engine.proto.GraphRequirements;
import org.lorvik.engine.proto.LayoutKey;
import org.lorvik.engine.proto.LayoutMemory;

/** Collects the graph sections and the memory that a program's channels need. */
public final class ChannelRequirements {
  // A checkpoint that is being uploaded holds a second copy of each column.
  private static final int BYTES_PER_COLUMN = 2 * Long.BYTES;
  private static final LayoutKey OUT_EDGES =
      LayoutKey.newBuilder().setDirection(EdgeDirection.OUT).build();

  private final GraphRequirements declared;
  private final Set<LayoutKey> layouts = new LinkedHashSet<>();
  private final Set<LayoutKey> edgeLists = new LinkedHashSet<>();
  private final List<LayoutMemory> layoutMemory = new ArrayList<>();
  private int bytesPerVertex;
  private boolean countedLayoutsNeedEdgeLists;

  /** Starts with what {@code schema} needs without its channels. */
  public ChannelRequirements(ProgramSchema schema) {
    declared = schema.getDeclaredRequirements();
    bytesPerVertex = declared.getStateBytesPerVertex();
    edgeLists.addAll(declared.getEdgeListsList());
    addColumns(schema.getColumnCount());
    if (declared.getNonNegativeWeights()) {
      addEdgeList(OUT_EDGES.toBuilder().setWeighted(true).build());
    }
  }

  public void addLayout(LayoutKey key) {
    layouts.add(key);
  }

  public void addEdgeList(LayoutKey key) {
    edgeLists.add(key);
  }

  /** Adds the out-edges, which the first call of getEdgeWeight or sendAlongEdge loads. */
  public void addOutEdges() {
    if (!declared.getNonNegativeWeights()) {
      addEdgeList(OUT_EDGES);
    }
  }

  /** Makes the import store the edge lists of the counted layouts, which are loaded on demand. */
  public void storeCountedEdgeLists() {
    countedLayoutsNeedEdgeLists = true;
  }

  /** Adds {@code count} int64 per vertex that checkpoints hold. */
  public void addColumns(int count) {
    bytesPerVertex += count * BYTES_PER_COLUMN;
  }

  /** Adds memory that no checkpoint holds. */
  public void addBytesPerVertex(int byteCount) {
    bytesPerVertex += byteCount;
  }

  /** Adds memory in proportion to a layout that {@link #addLayout} has added. */
  public void addLayoutMemory(LayoutMemory memory) {
    layoutMemory.add(memory);
  }

  public GraphRequirements buildRequirements() {
    return declared.toBuilder()
        .addAllLayouts(layouts)
        .setHasOnlyLabelModes(!countedLayoutsNeedEdgeLists)
        .addAllLayoutMemory(layoutMemory)
        .clearEdgeLists()
        .addAllEdgeLists(edgeLists)
        .setStateBytesPerVertex(bytesPerVertex)
        .build();
  }
}
