/** The {@code s3:} backend, on the AWS SDK. */
@NullMarked
package org.lorvik.storage.s3;

import org.jspecify.annotations.NullMarked;
