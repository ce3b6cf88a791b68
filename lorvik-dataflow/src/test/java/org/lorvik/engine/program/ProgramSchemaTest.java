package org.lorvik.engine.program;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.lorvik.api.ChannelOptions;
import org.lorvik.api.Direction;
import org.lorvik.engine.proto.EdgeDirection;
import org.lorvik.engine.proto.LayoutKey;

class ProgramSchemaTest {
  @Test
  void countsEdgesThatAreLoadedOnFirstUse() {
    LayoutKey.Builder outEdges = LayoutKey.newBuilder().setDirection(EdgeDirection.OUT);
    ProgramSchema schema = new ProgramSchema();
    var _ =
        schema.addLongChannel("dense", ChannelOptions.toNeighbors(Direction.OUT).withAlwaysDense());
    assertThat(schema.getRequirements().getEdgeListsList()).isEmpty();
    var _ = schema.addLongChannel("direct", ChannelOptions.toVertices());
    assertThat(schema.getRequirements().getEdgeListsList()).containsExactly(outEdges.build());
    schema.requireNonNegativeWeights();
    assertThat(schema.getRequirements().getEdgeListsList())
        .containsExactly(outEdges.setWeighted(true).build());
  }
}
