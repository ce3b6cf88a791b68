/**
 * The interfaces through which the coordinator and worker state machines reach time and threads.
 */
@NullMarked
package org.lorvik.engine.protocol;

import org.jspecify.annotations.NullMarked;
