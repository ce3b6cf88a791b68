/** TLS keys derived from the cluster secret. Shared with the engine, and not a stable API. */
@NullMarked
package org.lorvik.client.tls;

import org.jspecify.annotations.NullMarked;
