/** Checks a job's output against the graph's edges, without the engine or its vertex programs. */
@NullMarked
package org.lorvik.benchmarks.check;

import org.jspecify.annotations.NullMarked;
