/** Checkpoint files: one per worker, with each partition's packed state. */
@NullMarked
package org.lorvik.engine.checkpoint;

import org.jspecify.annotations.NullMarked;
