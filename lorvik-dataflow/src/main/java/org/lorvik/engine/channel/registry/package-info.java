/** The list of the channel kinds. No package outside a kind but this one may name one. */
@NullMarked
package org.lorvik.engine.channel.registry;

import org.jspecify.annotations.NullMarked;
