/**
 * The stored formats of a graph and its layouts, their readers, and the groups of partitions that
 * form shards and output files.
 */
@NullMarked
package org.lorvik.engine.graph;

import org.jspecify.annotations.NullMarked;
