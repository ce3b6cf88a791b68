/**
 * Point-to-point messages. Every other kind extends this one, because every channel accepts them.
 */
@NullMarked
package org.lorvik.engine.channel.direct;

import org.jspecify.annotations.NullMarked;
