package org.lorvik.testing.simulator;

import java.util.function.Supplier;

/** A failed check, which ends its simulation. */
final class Violation extends RuntimeException {
  private static final long serialVersionUID = 1;

  Violation(Invariant invariant, String detail) {
    super(invariant + ": " + detail);
  }

  static void checkThat(boolean condition, Invariant invariant, Supplier<String> detail) {
    if (!condition) {
      throw new Violation(invariant, detail.get());
    }
  }
}
