/** Assigns vertices to partitions by clustering a sample of their edges. */
@NullMarked
package org.lorvik.engine.preparation.order;

import org.jspecify.annotations.NullMarked;
