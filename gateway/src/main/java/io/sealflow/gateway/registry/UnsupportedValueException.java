package io.sealflow.gateway.registry;

import io.sealflow.gateway.format.ValueTarget;
import java.io.IOException;

/** A value may be well-formed, but the source cannot read it with its meaning. */
final class UnsupportedValueException extends IOException {
  private final String reason;

  UnsupportedValueException(String reason) {
    super(reason);
    this.reason = reason;
  }

  UnsupportedValueException(ValueTarget target, String reason) {
    this("field '%s': %s".formatted(target.getFieldName(), reason));
  }

  String getReason() {
    return reason;
  }
}
