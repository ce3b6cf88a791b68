/** Times the graph readers and the result writers without a cluster. */
@NullMarked
package org.lorvik.benchmarks.formats;

import org.jspecify.annotations.NullMarked;
