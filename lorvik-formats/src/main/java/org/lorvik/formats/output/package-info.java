/** Writes jobs' results and generated edge lists. */
@NullMarked
package org.lorvik.formats.output;

import org.jspecify.annotations.NullMarked;
