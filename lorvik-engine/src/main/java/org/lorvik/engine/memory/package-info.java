/** Off-heap memory: allocation, pooling and access by address. */
@NullMarked
package org.lorvik.engine.memory;

import org.jspecify.annotations.NullMarked;
