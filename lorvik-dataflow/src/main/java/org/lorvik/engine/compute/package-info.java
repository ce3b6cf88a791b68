/** Vertex state and the superstep of one partition: gathering messages and running the program. */
@NullMarked
package org.lorvik.engine.compute;

import org.jspecify.annotations.NullMarked;
