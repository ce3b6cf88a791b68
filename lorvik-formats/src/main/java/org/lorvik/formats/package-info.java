/** Reads users' graph files, generates synthetic graphs and writes results. */
@NullMarked
package org.lorvik.formats;

import org.jspecify.annotations.NullMarked;
