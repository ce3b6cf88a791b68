/** Gather channels whose messages are vectors of a fixed width, with an element-wise combiner. */
@NullMarked
package org.lorvik.engine.channel.vector;

import org.jspecify.annotations.NullMarked;
