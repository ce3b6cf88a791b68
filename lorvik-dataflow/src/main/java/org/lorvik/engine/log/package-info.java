/** The message log on the sender's disk. */
@NullMarked
package org.lorvik.engine.log;

import org.jspecify.annotations.NullMarked;
