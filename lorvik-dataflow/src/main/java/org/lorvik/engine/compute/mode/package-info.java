/**
 * Finds the mode, or most frequent value, of the messages to each vertex. See
 * journal/label-propagation-mode.md.
 */
@NullMarked
package org.lorvik.engine.compute.mode;

import org.jspecify.annotations.NullMarked;
