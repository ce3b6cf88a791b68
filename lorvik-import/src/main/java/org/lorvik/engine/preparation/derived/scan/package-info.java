/** Reads a stored graph's ids and edges, and joins its edges with a value per vertex. */
@NullMarked
package org.lorvik.engine.preparation.derived.scan;

import org.jspecify.annotations.NullMarked;
