/**
 * Channels on which a vertex sends one value to its neighbors, which gather it through a layout.
 */
@NullMarked
package org.lorvik.engine.channel.gather;

import org.jspecify.annotations.NullMarked;
