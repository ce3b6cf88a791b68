/**
 * The interfaces between the state machines and their environment: input events, the network, the
 * scheduler, and the frames between workers.
 */
@NullMarked
package org.lorvik.engine.protocol;

import org.jspecify.annotations.NullMarked;
