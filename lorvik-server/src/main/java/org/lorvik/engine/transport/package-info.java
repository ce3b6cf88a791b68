/** Authenticated TCP connections among workers and coordinators, on Netty. */
@NullMarked
package org.lorvik.engine.transport;

import org.jspecify.annotations.NullMarked;
