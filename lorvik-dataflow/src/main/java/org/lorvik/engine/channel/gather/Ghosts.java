package org.lorvik.engine.channel.gather;

import org.lorvik.engine.compute.ChannelInput;

/** The values that one partition reads from the export slots of others in a dense superstep. */
public interface Ghosts extends ChannelInput.NeighborValues {
  /** Writes the values, in slot order, to {@code target}. */
  void copyValues(long target);
}
