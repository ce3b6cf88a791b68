/** The options, threads and wiring of one coordinator or worker process. */
@NullMarked
package org.lorvik.engine.process;

import org.jspecify.annotations.NullMarked;
