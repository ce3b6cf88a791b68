/** The stored formats of a graph and its layouts, and their readers. */
@NullMarked
package org.lorvik.engine.graph;

import org.jspecify.annotations.NullMarked;
