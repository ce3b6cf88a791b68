/** Detects the formats of users' graph files, divides the files into splits and reads them. */
@NullMarked
package org.lorvik.formats.input;

import org.jspecify.annotations.NullMarked;
