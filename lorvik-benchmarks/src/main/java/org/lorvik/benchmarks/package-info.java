/** The benchmark command: runs jobs on a local cluster, crashes workers and reports timings. */
@NullMarked
package org.lorvik.benchmarks;

import org.jspecify.annotations.NullMarked;
