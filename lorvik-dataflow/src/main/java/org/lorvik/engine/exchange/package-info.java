/** Encodes outboxes as frames and log entries, and turns received frames into partitions' input. */
@NullMarked
package org.lorvik.engine.exchange;

import org.jspecify.annotations.NullMarked;
