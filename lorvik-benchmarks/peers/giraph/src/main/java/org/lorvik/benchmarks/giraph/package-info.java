/** The Giraph side of the comparison in docs/benchmarks.md. */
@NullMarked
package org.lorvik.benchmarks.giraph;

import org.jspecify.annotations.NullMarked;
