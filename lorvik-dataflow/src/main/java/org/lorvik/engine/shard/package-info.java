/** The shards of one job on one worker, and the blocking operations on them. */
@NullMarked
package org.lorvik.engine.shard;

import org.jspecify.annotations.NullMarked;
