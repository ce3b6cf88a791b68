/** Durable storage for input, graphs, checkpoints and output. */
@NullMarked
package org.lorvik.storage;

import org.jspecify.annotations.NullMarked;
