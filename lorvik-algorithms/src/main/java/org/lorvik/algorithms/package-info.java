/** The built-in vertex programs, which follow the LDBC Graphalytics definitions. */
@NullMarked
package org.lorvik.algorithms;

import org.jspecify.annotations.NullMarked;
