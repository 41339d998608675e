package io.sealflow.operators.row;

/** Why a record failed in a component. The names appear in the sink {@code errors}. */
public enum ErrorCode {
  OVERFLOW,
  DIVISION_BY_ZERO,
  INVALID_CAST,
  INVALID_ARGUMENT,
  /** A callback of a custom component threw. */
  COMPONENT_EXCEPTION,
  /** An output field differs from the input field that the path declares it to preserve. */
  PRESERVES_VIOLATION,
  /** A custom component emitted where it declares no emitting path, or wrote in a read path. */
  PATH_VIOLATION,
  /** An output record lacks a required field or has a value outside the field's bounds. */
  INVALID_OUTPUT,
  /** The strings of a record that would be stored in an output log exceed the limit. */
  RECORD_TOO_LARGE,
  /** An operator has skipped the record, because a callback exceeded its limits on it. */
  POISON_RECORD,
  /** A partition's timers kept setting further timers, up to the limit of such a chain. */
  TIMER_CHAIN_TOO_LONG
}
