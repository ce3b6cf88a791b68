/** Point-to-point messages as off-heap columns of target keys and values. */
@NullMarked
package org.lorvik.engine.compute.message;

import org.jspecify.annotations.NullMarked;
