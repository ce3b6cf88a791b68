/** Runs a program's master computation, and builds each superstep's record. */
@NullMarked
package org.lorvik.engine.master;

import org.jspecify.annotations.NullMarked;
