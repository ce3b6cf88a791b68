/** Generates synthetic graphs in independent chunks. */
@NullMarked
package org.lorvik.formats.generator;

import org.jspecify.annotations.NullMarked;
