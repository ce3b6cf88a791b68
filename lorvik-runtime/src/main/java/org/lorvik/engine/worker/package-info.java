/** The worker's protocol logic: a single-threaded state machine without I/O of its own. */
@NullMarked
package org.lorvik.engine.worker;

import org.jspecify.annotations.NullMarked;
