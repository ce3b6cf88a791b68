/** Multi-level community detection. See journal/louvain.md. */
@NullMarked
package org.lorvik.algorithms.louvain;

import org.jspecify.annotations.NullMarked;
