package io.sealflow.verifier;

import java.util.List;

/**
 * A wrong annotation, with a counterexample from which no step can be removed.
 *
 * @param runs two runs with different outputs, or one run that breaks a rule by itself
 */
public record Finding(Kind kind, String message, List<Trace> runs) {
  /** The property that failed. */
  public enum Kind {
    /** The class cannot be loaded or configured. */
    CONFIGURATION,
    /** A callback exceeds its time or memory. */
    TIMEOUT,
    DETERMINISM,
    CHECKPOINT,
    CONFLUENCE,
    COMMUTATIVITY,
    MERGE,
    PRESERVES,
    /** Output without an emitting path, as with {@code emits: false}, or a write in a read path. */
    PATH
  }

  /** The steps of one run and what it emitted, one line each. */
  public record Trace(List<String> steps, List<String> output) {}
}
