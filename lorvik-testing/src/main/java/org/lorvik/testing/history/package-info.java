/** Records what a client sends and receives during faults, and checks it against the promises. */
@NullMarked
package org.lorvik.testing.history;

import org.jspecify.annotations.NullMarked;
