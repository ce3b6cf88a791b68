/** Derives graphs and edge lists from a stored graph, as steps that feed or reuse the import. */
@NullMarked
package org.lorvik.engine.preparation.derived;

import org.jspecify.annotations.NullMarked;
