/** The coordinator's protocol logic: a single-threaded state machine with injected I/O. */
@NullMarked
package org.lorvik.engine.coordinator;

import org.jspecify.annotations.NullMarked;
