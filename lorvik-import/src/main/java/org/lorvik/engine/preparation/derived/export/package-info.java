/** Writes a stored graph as an edge list. */
@NullMarked
package org.lorvik.engine.preparation.derived.export;

import org.jspecify.annotations.NullMarked;
