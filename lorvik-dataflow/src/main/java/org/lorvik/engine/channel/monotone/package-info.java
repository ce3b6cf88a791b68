/**
 * Channels that deliver only the messages that improve a property. See
 * journal/monotone-channels.md.
 */
@NullMarked
package org.lorvik.engine.channel.monotone;

import org.jspecify.annotations.NullMarked;
