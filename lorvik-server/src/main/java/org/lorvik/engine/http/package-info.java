/** The coordinator's authenticated HTTP API: JSON over the JDK's HTTP server. */
@NullMarked
package org.lorvik.engine.http;

import org.jspecify.annotations.NullMarked;
