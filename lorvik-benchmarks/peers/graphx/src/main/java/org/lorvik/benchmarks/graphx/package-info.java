/** The GraphX side of the comparison in docs/benchmarks.md. */
@NullMarked
package org.lorvik.benchmarks.graphx;

import org.jspecify.annotations.NullMarked;
