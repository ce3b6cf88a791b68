/**
 * Gather channels that deliver the mode, or most frequent value, of the messages to each vertex.
 * See journal/label-propagation-mode.md.
 */
@NullMarked
package org.lorvik.engine.channel.histogram;

import org.jspecify.annotations.NullMarked;
