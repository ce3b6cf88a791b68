/** The vertex program API. A program implements {@link org.lorvik.api.VertexProgram}. */
@NullMarked
package org.lorvik.api;

import org.jspecify.annotations.NullMarked;
