package io.sealflow.gateway.registry;

import com.fasterxml.jackson.core.JsonGenerator;
import io.sealflow.gateway.format.ValueTarget;
import java.io.IOException;
import java.math.BigDecimal;

/** Writes the values of one schema as JSON, so that every format follows the same field rules. */
interface Transcoder {
  /** Far above any decimal field; printing a huge number would take minutes. */
  int MAX_DECIMAL_BITS = 512;

  int MAX_INTEGER_DIGITS = 19;

  /** Throws {@link IOException} or an unchecked exception if {@code value} is malformed. */
  void writeJson(byte[] value, int offset, ValueTarget target, JsonGenerator json)
      throws IOException;

  static void writeDecimal(BigDecimal decimal, ValueTarget target, JsonGenerator json)
      throws IOException {
    if (decimal.unscaledValue().bitLength() > MAX_DECIMAL_BITS) {
      throw new IOException("a decimal has more than " + MAX_DECIMAL_BITS + " bits");
    }
    if (target.expectsInteger()) {
      BigDecimal stripped = decimal.stripTrailingZeros();
      if (stripped.scale() <= 0 && stripped.scale() > -MAX_INTEGER_DIGITS) {
        json.writeNumber(stripped.toBigIntegerExact());
        return;
      }
    }
    json.writeNumber(decimal);
  }

  /** {@code value} is a {@link Float} or a {@link Double}, which differ in their shortest text. */
  static void writeFloat(Number value, ValueTarget target, JsonGenerator json) throws IOException {
    double number = value.doubleValue();
    if (target.expectsInteger() && Math.abs(number) <= 0x1p63 && number == Math.rint(number)) {
      json.writeNumber(new BigDecimal(number).toBigIntegerExact());
    } else {
      json.writeObject(value);
    }
  }

  /** Base64 such as {@code 1234} or {@code true} would pass for a value of another type. */
  static void writeBytes(byte[] bytes, ValueTarget target, JsonGenerator json) throws IOException {
    if (!target.acceptsText()) {
      throw new UnsupportedValueException(
          target, "the value is bytes without a valid logical type, which only a string can read");
    }
    json.writeBinary(bytes);
  }
}
