/** A seeded, single-threaded simulation of a cluster under faults. See docs/simulator.md. */
@NullMarked
package org.lorvik.testing.simulator;

import org.jspecify.annotations.NullMarked;
