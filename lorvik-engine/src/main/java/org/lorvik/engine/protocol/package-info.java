/**
 * What the state machines share with their runtime: the scheduler, and the frames between workers.
 */
@NullMarked
package org.lorvik.engine.protocol;

import org.jspecify.annotations.NullMarked;
