/** Runs a vertex program in a unit test. Start with {@link org.lorvik.testkit.LocalJob}. */
@NullMarked
package org.lorvik.testkit;

import org.jspecify.annotations.NullMarked;
