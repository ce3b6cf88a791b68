/** The coordinators' replicated log, on Apache Ratis. */
@NullMarked
package org.lorvik.engine.consensus;

import org.jspecify.annotations.NullMarked;
