package io.sealflow.model.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.model.Position;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.TimestampDefaults;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expression.Arithmetic;
import io.sealflow.model.expression.Expression.ArithmeticOperator;
import io.sealflow.model.expression.Expression.Literal;
import io.sealflow.model.expression.Expressions;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ExpressionTest {
  private static final Schema SCHEMA =
      Schema.of(
          Field.of("i", FieldType.INT64),
          Field.of("f", FieldType.FLOAT64),
          Field.of("s", FieldType.STRING),
          Field.of("timestamp", FieldType.TIMESTAMP),
          Field.of("end", FieldType.BOOL),
          Field.of("o", FieldType.INT64).withOptional(true));

  private static Expression resolveText(String text) {
    return resolveText(text, RuleVersion.CURRENT);
  }

  private static Expression resolveText(String text, RuleVersion rules) {
    return ExpressionResolver.resolveText(
        new Node.Scalar(Position.START, text, true, 0),
        new ExpressionResolver.Scope(
            SCHEMA, "the test", ExpressionResolver.Aggregates.UNORDERED, null),
        new ExpressionParser(rules, new ZoneReader(Map.of())),
        new TimestampDefaults(rules, Set.of()),
        "test");
  }

  @ParameterizedTest
  @ValueSource(strings = {"i > 10000 -- 100.00", "i\n-- + o", "--i"})
  void refusesACommentUnlessTheExpressionIsDeployed(String text) {
    assertThatThrownBy(() -> resolveText(text)).hasMessageContaining("SQL comment '--'");
    assertThat(resolveText(text, RuleVersion.V2)).isEqualTo(resolveText(text.replace("--", "- -")));
  }

  @Test
  void keepsTwoHyphensInAString() {
    assertThat(resolveText("'a--b'")).isEqualTo(new Expression.Literal(FieldType.STRING, "a--b"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
      i / 2 % 3                                     ; INT64     ; false
      i * 1.5e3                                     ; FLOAT64   ; false
      timestamp - timestamp                         ; INT64     ; false
      1000 + window(timestamp, '15m')               ; TIMESTAMP ; false
      timestamp >= '2026-01-01T00:00:00+01:00'      ; BOOL      ; false
      TIMESTAMP '2026-01-01T00:00:00Z' - 1          ; TIMESTAMP ; false
      "end" and o is not null                       ; BOOL      ; false
      o + 1                                         ; INT64     ; true
      COALESCE(o, f)                                ; FLOAT64   ; false
      CASE i WHEN 1 THEN 'a' END                    ; STRING    ; true
      CASE WHEN o > 1 THEN NULL ELSE s END          ; STRING    ; true
      NULLIF(i, 0)                                  ; INT64     ; true
      s || i || 'it''s'                             ; STRING    ; false
      s NOT LIKE 'a%' OR i NOT IN (1, 2.5)          ; BOOL      ; false
      CAST(s AS BIGINT)                             ; INT64     ; false
      round(f, 2) + floor(i)                        ; FLOAT64   ; false
      length(substr(upper(s), 1, 2))                ; INT64     ; false
      count(DISTINCT s) FILTER (WHERE o > 0)        ; INT64     ; false
      sum(i) FILTER (WHERE i > 0)                   ; INT64     ; true
      avg(i)                                        ; FLOAT64   ; false
      """)
  void infersTypeAndNullability(String text, FieldType type, boolean nullable) {
    Expression expression = resolveText(text);

    assertThat(expression.type()).isEqualTo(type);
    assertThat(Expressions.isNullable(expression)).isEqualTo(nullable);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
      1 - 2 - 3 * 4                       ; (1 - 2) - (3 * 4)
      NOT i = 1 AND i = 2 OR i = 3        ; ((NOT (i = 1)) AND i = 2) OR i = 3
      i BETWEEN 1 AND 2 AND f > 0         ; (i >= 1 AND i <= 2) AND f > 0.0
      i != - -1                           ; i <> 1
      """)
  void followsSqlPrecedence(String text, String equivalent) {
    assertThat(resolveText(text)).isEqualTo(resolveText(equivalent));
  }

  @Test
  void acceptsTheLeastInteger() {
    assertThat(resolveText("-9223372036854775808 + 1"))
        .isEqualTo(
            new Arithmetic(
                ArithmeticOperator.ADD,
                new Literal(FieldType.INT64, Long.MIN_VALUE),
                new Literal(FieldType.INT64, 1L),
                FieldType.INT64));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
      i == 1                  ; 4  ; equality is written =
      i > 1 2                 ; 7  ; unexpected '2'
      (i + 1                  ; 7  ; incomplete
      s = 'open               ; 5  ; no closing quote
      i + s                   ; 3  ; 's' is string
      timestamp * 2           ; 11 ; needs int64, decimal or float64
      i AND f                 ; 1  ; AND needs bool
      s = 1                   ; 3  ; needs string
      s = "a"                 ; 5  ; a string constant is written
      lenght(s)               ; 1  ; did you mean 'length'?
      now()                   ; 1  ; unknown function 'now'
      window(timestamp, '0s') ; 1  ; but is '0s'
      sum(count(*))           ; 5  ; aggregates do not nest
      sum(DISTINCT i)         ; 1  ; only count()
      abs(1, 2)               ; 1  ; must be 1, but is 2
      CAST(f AS bool)         ; 1  ; cannot cast
      9223372036854775808     ; 1  ; out of range
      """)
  void reportsErrorAtItsColumn(String text, int column, String message) {
    LoadException error = catchThrowableOfType(LoadException.class, () -> resolveText(text));

    assertThat(error).hasMessageContaining(message);
    assertThat(error.position.column()).isEqualTo(column);
  }

  @Test
  void refusesExcessiveSizeWithoutStackOverflow() {
    for (String text :
        List.of(
            "(".repeat(20_000) + "1" + ")".repeat(20_000),
            "1" + "+1".repeat(20_000),
            "NOT ".repeat(20_000) + "true",
            "NULLIF(".repeat(60) + "i" + ", 1)".repeat(60))) {
      assertThat(catchThrowableOfType(LoadException.class, () -> resolveText(text)).code)
          .isEqualTo(ErrorCode.LIMIT_EXCEEDED);
    }
  }
}
