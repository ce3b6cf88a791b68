/** Merges added and removed edges into a stored graph, whose partitions it keeps. */
@NullMarked
package org.lorvik.engine.preparation.derived.update;

import org.jspecify.annotations.NullMarked;
