/** The {@code lorvik} command line: options, progress and error reporting. */
@NullMarked
package org.lorvik.cli;

import org.jspecify.annotations.NullMarked;
