/** The stream of edges that connects the readers, generators and writers in the subpackages. */
@NullMarked
package org.lorvik.formats;

import org.jspecify.annotations.NullMarked;
