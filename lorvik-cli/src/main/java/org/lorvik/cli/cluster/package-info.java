/** Starts, restarts and stops the processes of a cluster on this machine. */
@NullMarked
package org.lorvik.cli.cluster;

import org.jspecify.annotations.NullMarked;
