/** The system clock, the event thread and the executors on which a state machine runs. */
@NullMarked
package org.lorvik.engine.eventloop;

import org.jspecify.annotations.NullMarked;
