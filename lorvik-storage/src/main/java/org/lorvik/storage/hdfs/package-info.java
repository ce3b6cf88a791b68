/** The {@code hdfs:} backend, on the Hadoop client. */
@NullMarked
package org.lorvik.storage.hdfs;

import org.jspecify.annotations.NullMarked;
