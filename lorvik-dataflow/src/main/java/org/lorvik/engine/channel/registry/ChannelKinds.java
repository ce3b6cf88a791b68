package org.lorvik.engine.channel.registry;

import java.util.ArrayList;
import java.util.List;
import org.lorvik.engine.channel.ChannelKind;
import org.lorvik.engine.channel.ChannelRequirements;
import org.lorvik.engine.channel.direct.DirectKind;
import org.lorvik.engine.channel.gather.GatherKind;
import org.lorvik.engine.channel.histogram.HistogramKind;
import org.lorvik.engine.channel.monotone.MonotoneKind;
import org.lorvik.engine.channel.vector.VectorKind;
import org.lorvik.engine.exchange.ShardChannel;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.program.ChannelSpec;
import org.lorvik.engine.program.ProgramSchema;
import org.lorvik.engine.proto.GraphRequirements;

/** Selects each channel's kind, and applies the kinds to all channels of a program. */
public final class ChannelKinds {
  // A kind precedes those that accept more.
  private static final List<ChannelKind> KINDS =
      List.of(
          new VectorKind(),
          new MonotoneKind(),
          new HistogramKind(),
          new GatherKind(),
          new DirectKind());

  private ChannelKinds() {}

  /** Returns what the stages must prepare and check before superstep 0. */
  public static GraphRequirements collectRequirements(ProgramSchema schema) {
    ChannelRequirements requirements = new ChannelRequirements(schema);
    schema.getChannels().forEach(spec -> selectKind(spec).addRequirements(spec, requirements));
    return requirements.buildRequirements();
  }

  /** Binds each channel of {@code schema} to {@code graph}. */
  public static List<ShardChannel> bindChannels(ProgramSchema schema, StoredGraph graph) {
    List<ShardChannel> channels = new ArrayList<>();
    for (ChannelSpec spec : schema.getChannels()) {
      channels.add(selectKind(spec).bindChannel(channels.size(), spec, graph));
    }
    return List.copyOf(channels);
  }

  public static ChannelKind selectKind(ChannelSpec spec) {
    for (ChannelKind kind : KINDS) {
      if (kind.acceptsChannel(spec)) {
        return kind;
      }
    }
    throw spec.createException("has options that no channel kind accepts");
  }
}
