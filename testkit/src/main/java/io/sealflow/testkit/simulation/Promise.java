package io.sealflow.testkit.simulation;

import java.util.function.Supplier;

/** What a simulation requires of the cluster. */
enum Promise {
  /** An acknowledged event is reflected exactly once, and a refused event never. */
  SAVED_ONCE,
  /** Replicas emit identical output, which is delivered once. */
  IDENTICAL_OUTPUT,
  /** No partition is released before its seals, and no event enters it afterwards. */
  SEALED,
  /** Everything delivered is part of the oracle's result, and all of that is delivered. */
  CORRECT_OUTPUT,
  /** Sequence numbers have no gaps and no duplicates. */
  GAPLESS_SEQUENCE,
  /** A component waits for no coordination that the analyzer did not place. */
  NO_EXCESS_COORDINATION,
  /** A lookup is answered with the last committed record before its cursor, and never goes back. */
  CORRECT_LOOKUP,
  /** Once faults have ended, the cluster continues without an operator. */
  PROGRESS;

  void require(boolean isKept, Supplier<String> violation) {
    if (!isKept) {
      throw new AssertionError(this + ": " + violation.get());
    }
  }
}
