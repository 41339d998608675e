package io.sealflow.model.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.TimestampFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DecimalTextTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "12.5; 1250",
        "-0.05; -5",
        "+3; 300",
        ".5; 50",
        "7.; 700",
        "' 1.10 '; 110",
        "1.2300000; 123",
        "1.5E+3; 150000",
        "-0; 0",
        "0e-999999999; 0",
        "9999999999999999.99; 999999999999999999",
        "000000000000000000001.5; 150"
      })
  void parsesTheExactValue(String text, long expectedUnscaled) {
    assertThat(parseText(text)).isEqualTo(expectedUnscaled);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "1.005; 3 decimal places",
        "0.30000000000000004; 17 decimal places",
        "10000000000000000; out of range",
        "1e999999999; out of range",
        "1e-999999999; decimal places",
        "1,234.50; thousands separator",
        "1 234.50; thousands separator",
        "12,50; decimal comma",
        "1.234,50; decimal comma",
        "$12.50; currency",
        "12.50 EUR; currency",
        "(12.50); sign",
        "12.50-; sign",
        "2.5%; percent",
        "NaN; expected digits",
        "-; expected digits",
        "1.2.3; expected digits"
      })
  void namesWhyASpellingIsRefused(String text, String cause) {
    assertThatThrownBy(() -> parseText(text))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(cause);
  }

  private static long parseText(String text) {
    return new ValueParser(FieldType.DECIMAL_2, TimestampFormat.DEFAULT)
        .parse(("x" + text).toCharArray(), 1, text.length());
  }
}
