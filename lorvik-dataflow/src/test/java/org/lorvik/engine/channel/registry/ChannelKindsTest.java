package org.lorvik.engine.channel.registry;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.lorvik.api.ChannelOptions;
import org.lorvik.api.Direction;
import org.lorvik.engine.program.ProgramSchema;
import org.lorvik.engine.proto.EdgeDirection;
import org.lorvik.engine.proto.LayoutKey;

class ChannelKindsTest {
  @Test
  void countsEdgesThatAreLoadedOnFirstUse() {
    LayoutKey.Builder outEdges = LayoutKey.newBuilder().setDirection(EdgeDirection.OUT);
    ProgramSchema schema = new ProgramSchema();
    var _ =
        schema.addLongChannel("dense", ChannelOptions.toNeighbors(Direction.OUT).withAlwaysDense());
    assertThat(ChannelKinds.collectRequirements(schema).getEdgeListsList()).isEmpty();
    var _ = schema.addLongChannel("direct", ChannelOptions.toVertices());
    assertThat(ChannelKinds.collectRequirements(schema).getEdgeListsList())
        .containsExactly(outEdges.build());
    schema.requireNonNegativeWeights();
    assertThat(ChannelKinds.collectRequirements(schema).getEdgeListsList())
        .containsExactly(outEdges.setWeighted(true).build());
  }
}
