/** The Java client of a cluster's HTTP API, and the JSON documents of that API. */
@NullMarked
package org.lorvik.client;

import org.jspecify.annotations.NullMarked;
