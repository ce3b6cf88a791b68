/** Sorts records in bounded memory, and shuffles them between tasks as runs in storage. */
@NullMarked
package org.lorvik.engine.preparation.sort;

import org.jspecify.annotations.NullMarked;
