/** The interface of a channel kind. Each kind has a subpackage; see docs/channels.md. */
@NullMarked
package org.lorvik.engine.channel;

import org.jspecify.annotations.NullMarked;
