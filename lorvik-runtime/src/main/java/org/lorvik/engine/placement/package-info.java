/** Pure functions that decide which worker owns which partitions. */
@NullMarked
package org.lorvik.engine.placement;

import org.jspecify.annotations.NullMarked;
