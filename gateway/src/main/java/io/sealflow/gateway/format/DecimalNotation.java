package io.sealflow.gateway.format;

import com.fasterxml.jackson.core.JsonGenerator;
import io.sealflow.model.text.ValueText;
import java.io.IOException;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** The JSON form of a decimal in output. */
public enum DecimalNotation {
  NUMBER,
  /** {@code {"decimal": "1.50"}}, for a reader whose parser would round a number to a double. */
  OBJECT;

  /** Parses the value of the parameter {@code decimals}, which is null if that is absent. */
  public static DecimalNotation parse(@Nullable String text) {
    return switch (text) {
      case null -> NUMBER;
      case "number" -> NUMBER;
      case "object" -> OBJECT;
      default ->
          throw new IllegalArgumentException(
              "decimals must be 'number' or 'object', but is '"
                  + ValueText.abbreviateText(text)
                  + "'");
    };
  }

  void writeValue(BigDecimal value, JsonGenerator generator) throws IOException {
    if (this == NUMBER) {
      generator.writeNumber(value.toPlainString());
    } else {
      generator.writeStartObject();
      generator.writeStringField("decimal", value.toPlainString());
      generator.writeEndObject();
    }
  }
}
