/** A harness that drives the real command line and real processes, and injects faults into them. */
@NullMarked
package org.lorvik.testing.cluster;

import org.jspecify.annotations.NullMarked;
