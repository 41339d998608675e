package io.sealflow.gateway.registry;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.math.BigDecimal;

/** Writes the values of one schema as JSON, so that every format follows the same field rules. */
interface Transcoder {
  /** Far above any decimal field; printing a huge number would take minutes. */
  int MAX_DECIMAL_BITS = 512;

  /** Throws {@link IOException} or an unchecked exception if {@code value} is malformed. */
  void writeJson(byte[] value, int offset, JsonGenerator json) throws IOException;

  static void writeDecimal(BigDecimal decimal, JsonGenerator json) throws IOException {
    if (decimal.unscaledValue().bitLength() > MAX_DECIMAL_BITS) {
      throw new IOException("a decimal has more than " + MAX_DECIMAL_BITS + " bits");
    }
    json.writeNumber(decimal);
  }
}
