/** Gives each vertex the id of its host, its domain or its label in a mapping. */
@NullMarked
package org.lorvik.engine.preparation.derived.contract;

import org.jspecify.annotations.NullMarked;
