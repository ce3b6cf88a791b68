/** Loads a vertex program, records its declarations and runs its master computation. */
@NullMarked
package org.lorvik.engine.program;

import org.jspecify.annotations.NullMarked;
