/** Checkpoint files: one per shard, with each partition's packed state. */
@NullMarked
package org.lorvik.engine.checkpoint;

import org.jspecify.annotations.NullMarked;
