package io.sealflow.operators.custom;

import io.sealflow.operators.row.ErrorCode;

/** A callback broke the component's declaration. */
public final class ViolationException extends RuntimeException {
  private final ErrorCode code;

  ViolationException(ErrorCode code, String message) {
    super(message, null, false, false);
    this.code = code;
  }

  public ErrorCode getCode() {
    return code;
  }
}
