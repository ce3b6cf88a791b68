/** Generates, imports and lays out graphs in stages of tasks that shuffle through storage. */
@NullMarked
package org.lorvik.engine.preparation;

import org.jspecify.annotations.NullMarked;
