/** Injects faults into real processes while recorded jobs run. */
@NullMarked
package org.lorvik.testing.faults;

import org.jspecify.annotations.NullMarked;
