package io.sealflow.operators;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.api.FieldType;
import io.sealflow.model.Component;
import io.sealflow.operators.factory.Operators;
import io.sealflow.operators.row.Rows;
import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.batch.BatchDecoder;
import io.sealflow.protocol.batch.Column;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExpressionTest {
  /** Key, name, amount, ratio, time, hour. */
  private static final List<List<Object>> ROWS =
      List.of(
          Fixtures.createRow(2, "añb😀", -7, 2.5, 3_700_000, 0),
          Fixtures.createRow(0, "12", Long.MAX_VALUE, -0.0, -1, 0),
          Fixtures.createRow(null, null, Long.MIN_VALUE, Double.NaN, 0, 0));

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          amount + key ; -5, 9223372036854775807, null
          amount + 1 ; -6, OVERFLOW, -9223372036854775807
          amount - 1 ; -8, 9223372036854775806, OVERFLOW
          amount * 2 ; -14, OVERFLOW, OVERFLOW
          amount / key ; -3, DIVISION_BY_ZERO, null
          amount % key ; -1, DIVISION_BY_ZERO, null
          amount / -1 ; 7, -9223372036854775807, OVERFLOW
          amount / 2 ; -3, 4611686018427387903, -4611686018427387904
          amount / 1 ; -7, 9223372036854775807, -9223372036854775808
          amount / 1000000 ; 0, 9223372036854, -9223372036854
          amount % 10 ; -7, 7, -8
          -amount ; 7, -9223372036854775807, OVERFLOW
          abs(amount) ; 7, 9223372036854775807, OVERFLOW
          sign(amount) ; -1, 1, -1
          1 / ratio ; 0.4, DIVISION_BY_ZERO, NaN
          ratio * 1e308 ; OVERFLOW, 0.0, NaN
          ceil(-ratio / 10) ; 0.0, 0.0, NaN
          COALESCE(key * -1.5, -0.0) ; -3.0, 0.0, 0.0
          CAST(key * -1.5 AS string) || key * -1.5 ; -3.0-3.0, 0.00.0, null
          CAST('-0' AS float64) ; 0.0, 0.0, 0.0
          CAST(name || 'e400' AS float64) ; INVALID_CAST, INVALID_CAST, null
          CAST('1970-01-01 00:00:' || name || ' UTC' AS timestamp) ; INVALID_CAST, 12000, null
          ratio = 0 ; false, true, false
          ratio > 1e300 ; false, false, true
          amount < key ; true, false, null
          amount >= 1 ; false, true, false
          amount <= -7 ; true, false, true
          key <> 0 AND 4 / key = 2 ; true, false, null
          key = 0 OR 4 / key = 3 ; false, true, null
          4 / key = 2 OR key = 0 ; true, DIVISION_BY_ZERO, null
          key > 0 AND amount > 0 ; false, false, false
          key > 5 OR amount < 0 ; true, false, true
          NOT (key > 0) ; false, true, null
          key IS NULL ; false, false, true
          key IN (2, 3) ; true, false, null
          key IN (2, NULL) ; true, null, null
          key NOT BETWEEN 1 AND 2 ; false, true, null
          name IN ('12', 'x') ; false, true, null
          name > 'añb\uFFFD' ; true, false, null
          'a' < name ; true, false, null
          CASE WHEN key = 0 THEN -1 ELSE 4 / key END ; 2, -1, null
          CASE WHEN key = 0 THEN 'zero' WHEN key > 0 THEN name END ; añb😀, zero, null
          COALESCE(key, amount + 1) ; 2, 0, -9223372036854775807
          COALESCE(key + amount * 2, 0) ; -12, OVERFLOW, OVERFLOW
          COALESCE(name, 'none') ; añb😀, 12, none
          CAST(name AS int64) ; INVALID_CAST, 12, null
          CAST(ratio AS int64) ; 2, 0, INVALID_CAST
          CAST(key AS bool) ; true, false, null
          CAST(time AS string) ; 1970-01-01T01:01:40Z, 1969-12-31T23:59:59.999Z, 1970-01-01T00:00:00Z
          window(time, '1h') ; 3600000, -3600000, 0
          window(CAST(amount AS timestamp), '1h') ; -3600000, 9223372036854000000, OVERFLOW
          window(CAST(amount AS timestamp), '2ms') ; -8, 9223372036854775806, -9223372036854775808
          time - hour ; 3700000, -1, 0
          round(ratio) ; 3.0, 0.0, NaN
          sqrt(key - 1) ; 1.0, INVALID_ARGUMENT, null
          power(ratio, 2) ; 6.25, 0.0, NaN
          greatest(key, amount) ; 2, 9223372036854775807, null
          least(name, 'a') ; a, 12, null
          length(name) ; 4, 2, null
          upper(name) || '!' ; AÑB😀!, 12!, null
          substring(name, key + 1, 2) ; b😀, 12, null
          substring(name, 1, key - 1) ; a, INVALID_ARGUMENT, null
          strpos(name, '😀') ; 4, 0, null
          replace(name, 'ñ', '') ; ab😀, 12, null
          name LIKE '%b_' ; true, false, null
          name LIKE '_%2%' ; false, true, null
          split_part(name, 'ñ', -1) ; b😀, 12, null
          split_part(name, 'b', key) ; 😀, INVALID_ARGUMENT, null
          length(split_part(name, '2', 2)) ; 0, 0, null
          split_part(name, '', 1) ; añb😀, 12, null
          regexp_like(name, '^[0-9]{2}$') ; false, true, null
          regexp_like('visa', '^(V[0-9]+|[Vv]isa)$') ; true, true, true
          regexp_replace('v12 V12', '[Vv]isa|V[0-9]+', '-') ; v12 -, v12 -, v12 -
          regexp_like(name, '^(\\s*\\w*\\s*,?){1000}$') ; false, true, null
          regexp_extract(name, '^((a?){100}){100}(.)', 3) ; ñ, 1, null
          CAST(key * 499.995 AS decimal(5, 2)) ; 999.99, 0.00, null
          CAST(key * -499.998 AS decimal(5, 2)) ; OVERFLOW, 0.00, null
          CAST(key * -499.998 AS decimal(5, 2)) < 0 ; OVERFLOW, false, null
          CAST(key * -499.998 AS decimal(5, 2)) * 0 ; OVERFLOW, 0.00, null
          CAST(key * -499.998 AS decimal(5, 2)) / 2 ; OVERFLOW, 0.0, null
          least(CAST(key * -499.998 AS decimal(5, 2)), 100) ; OVERFLOW, 0.00, null
          CAST(key * 50 AS decimal(2, 0)) IS NULL ; OVERFLOW, false, true
          CAST('100' AS decimal(2, 0)) ; OVERFLOW, OVERFLOW, OVERFLOW
          regexp_extract(name, '(x)?(.)$', 2) ; 😀, 2, null
          regexp_replace('a1b22', '([0-9])+', '<\\1$\\$2\\\\>') ; a<1$$2\\>b<2$$2\\>, a<1$$2\\>b<2$$2\\>, a<1$$2\\>b<2$$2\\>
          regexp_replace('😀a', 'x*', '-') ; -😀-a-, -😀-a-, -😀-a-
          regexp_replace('aa', '^a', 'b') ; ba, ba, ba
          regexp_replace('ab', '(a)', '\\10😀') ; a0😀b, a0😀b, a0😀b
          regexp_extract(name, '(x)?2', 1) || '!' ; !, !, null
          degrees(asin(key / 2)) ; 90.0, 0.0, null
          acos(ratio) ; INVALID_ARGUMENT, 1.5707963267948966, NaN
          atan2(-(ratio * 0), -1) / pi() ; 1.0, 1.0, NaN
          round(sin(radians(30 * key)) + cos(key) * tan(atan(key)), 3) ; 0.034, 0.0, null
          date_part('hour', time) ; 1, 23, 0
          date_part('DOW', time) ; 4, 3, 4
          date_part('hour', time, 'Asia/Kolkata') ; 6, 5, 5
          date_part('hour', TIMESTAMP '2026-03-08T07:00:00Z' - key, 'America/New_York') ; 1, 3, null
          date_part('year', CAST(amount AS timestamp), '+14:00') ; 1970, 292278994, -292275055
          date_format(time, 'yyyy-MM-dd''T''HH:mm:ss.SSS') ; 1970-01-01T01:01:40.000, 1969-12-31T23:59:59.999, 1970-01-01T00:00:00.000
          """)
  void evaluatesEachRow(String expression, String expected) {
    Component component =
        Fixtures.loadComponent(
            "{type: map, input: events, select: {value: \""
                + expression.replace("\\", "\\\\")
                + "\"}}");
    // One row takes the per-row paths; many take those per dictionary entry and per bitmap word.
    for (int repeatCount : new int[] {1, 50}) {
      List<List<Object>> rows =
          Collections.nCopies(repeatCount, ROWS).stream().flatMap(List::stream).toList();
      assertThat(String.join(", ", evaluateRows(component, rows)))
          .isEqualTo(String.join(", ", Collections.nCopies(repeatCount, expected)));
    }
    assertThat(ROWS.stream().flatMap(row -> evaluateRows(component, List.of(row)).stream()))
        .containsExactly(expected.split(", "));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          regexp_like(name, name) ; argument 2 of regexp_like() must be a string literal
          regexp_like(name, 'a(?=b)') ; no backreferences or lookaround
          regexp_like(name, '((a{1000}){1000}){1000}') ; nested counts
          regexp_replace(name, '(a)', '\\2') ; write a group as \\0 to \\1
          regexp_like(name, '(?i)casino|[\\x{80}-\\x{FFFF}]') ; cannot ignore the case of U+1C80
          regexp_like(name, '(a(?i:b|[^Ā-→]))') ; cannot ignore the case of U+1C80
          regexp_replace(name, '(a)', '$1') ; write a group as \\0 to \\1
          regexp_extract(name, '(a)', 2) ; an integer literal from 0 to 1
          date_part('hours', time) ; but is 'hours'
          date_part('hour', amount) ; argument 2 of date_part()
          date_part('hour', time, 'Mars') ; not a time zone
          date_format(time, 'MMM') ; must consist of yyyy
          date_format(time, 'HHH') ; must consist of yyyy
          date_format(time, '%Y') ; must consist of yyyy
          """)
  void refusesInvalidLiteralArguments(String expression, String message) {
    assertThatThrownBy(
            () ->
                Fixtures.loadComponent(
                    "{type: map, input: events, select: {value: \""
                        + expression.replace("\\", "\\\\")
                        + "\"}}"))
        .hasMessageContaining(message);
  }

  @Test
  void regexpReplaceFailsInsteadOfTakingQuadraticTime() {
    Component component =
        Fixtures.loadComponent(
            "{type: map, input: events, select: {value: \"regexp_replace(name, 'a*b|a', '')\"}}");
    List<Object> row = new ArrayList<>(ROWS.getFirst());
    row.set(1, "a".repeat(200_000));

    assertThat(evaluateRows(component, List.of(row))).containsExactly("INVALID_ARGUMENT");
  }

  @Test
  void readsOnlyTheColumnsOfRequestedAndFallibleFields() {
    StatelessOperator operator =
        Operators.createStateless(
            Fixtures.loadComponent(
                "{type: map, input: events, select: {a: upper(name), b: 4 / key, c: \"window(time, '1s')\"}}"));
    BitSet required = operator.getRequiredColumns(0, BitSet.valueOf(new long[] {0b100}));
    assertThat(required.stream()).containsExactly(0, 4);
    Batch pruned =
        Batch.of(
            2,
            Column.of(FieldType.INT64, new long[] {0, 1}),
            Column.of(FieldType.TIMESTAMP, new long[] {5, 1500}));
    List<Batch> errors = new ArrayList<>();
    Rows output = operator.apply(0, Rows.of(pruned, required, 6), errors::add).rows();
    assertThat(output.hasColumn(0)).isFalse();
    assertThat(output.project(new int[] {1, 2}).toBatch().getRow(0)).containsExactly(4L, 1000L);
    assertThat(errors.getFirst().getRow(0))
        .containsExactly(
            "subject", "DIVISION_BY_ZERO", "{\"key\":0,\"time\":\"1970-01-01T00:00:00.005Z\"}");
  }

  @ParameterizedTest
  @CsvSource({"1ms,1", "2ms,2", "7ms,7", "1s,1000", "49d,4233600000", "50d,4320000000"})
  void computesWindowsOfNearbyAndDistantTimes(String size, long sizeMillis) {
    Component component =
        Fixtures.loadComponent(
            "{type: map, input: events, select: {value: \"window(time, '%s')\"}}".formatted(size),
            "ms");
    Random random = new Random(sizeMillis);
    for (int round = 0; round < 640; round++) {
      long base = new long[] {0, Long.MIN_VALUE, Long.MAX_VALUE, random.nextLong()}[round / 160];
      List<List<Object>> rows = new ArrayList<>();
      List<String> expected = new ArrayList<>();
      for (int remaining = 1 + random.nextInt(20); remaining > 0; remaining--) {
        long time = base + (random.nextLong() >>> round);
        rows.add(Fixtures.createRow(0, "", 0, 0.0, time, 0));
        BigInteger start = BigInteger.valueOf(time);
        start = start.subtract(start.mod(BigInteger.valueOf(sizeMillis)));
        expected.add(start.bitLength() < Long.SIZE ? start.toString() : "OVERFLOW");
      }
      assertThat(evaluateRows(component, rows)).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource({"<, -1, -1", "<=, -1, 0", "=, 0, 0", ">=, 0, 1", ">, 1, 1"})
  void comparesWithConstantsOfAnyMagnitude(String operator, int minSign, int maxSign) {
    Random random = new Random(1);
    List<Long> values = List.of(Long.MIN_VALUE, -Long.MAX_VALUE, -1L, 0L, 1L, 5L, Long.MAX_VALUE);
    for (long constant : values.subList(1, values.size())) {
      List<List<Object>> rows = new ArrayList<>();
      List<String> expected = new ArrayList<>();
      for (int remaining = 60 + random.nextInt(80); remaining > 0; remaining--) {
        long value = values.get(random.nextInt(values.size()));
        rows.add(
            Fixtures.createRow(
                constant, "" + (char) ('a' + values.indexOf(value)), value, 0.0, 0, 0));
        int sign = Long.compare(value, constant);
        expected.add(String.valueOf(sign >= minSign && sign <= maxSign));
      }
      String letter = "'" + (char) ('a' + values.indexOf(constant)) + "'";
      for (String text : List.of("amount %s " + constant, "amount %s key", "name %s " + letter)) {
        Component component =
            Fixtures.loadComponent(
                "{type: map, input: events, select: {value: \""
                    + text.formatted(operator)
                    + "\"}}");
        assertThat(evaluateRows(component, rows)).as(text).isEqualTo(expected);
      }
    }
  }

  /** Evaluates in new arrays, and requires the same result in recycled and constant ones. */
  private static List<String> evaluateRows(Component component, List<List<Object>> rows) {
    Batch input = Fixtures.createBatch(component.getInputs().getFirst().schema(), rows);
    List<String> results = evaluateRows(component, Rows.of(input));
    ArrayArena arena = new ArrayArena();
    for (int index = 0; index < 20; index++) {
      Arrays.fill(arena.allocateLongs(rows.size()), Long.MIN_VALUE);
      Arrays.fill(arena.allocateInts(rows.size()), -1);
    }
    arena.reset();
    Batch decoded = BatchDecoder.decode(BatchCodec.encode(input), arena);
    assertThat(evaluateRows(component, Rows.of(decoded, arena))).isEqualTo(results);
    return results;
  }

  private static List<String> evaluateRows(Component component, Rows input) {
    StatelessOperator operator = Operators.createStateless(component);
    List<Batch> errors = new ArrayList<>();
    StatelessOperator.Result result = operator.apply(0, input, errors::add);
    assertThat(errors.isEmpty() || operator.canFail()).isTrue();
    String[] texts = new String[input.getRowCount()];
    for (int row = 0; row < result.rows().getRowCount(); row++) {
      texts[result.inputRows() == null ? row : result.inputRows()[row]] =
          String.valueOf(result.rows().getColumn(0).getObject(row));
    }
    for (int index = 0; index < result.failedRows().length; index++) {
      texts[result.failedRows()[index]] = errors.getFirst().getColumn(1).getString(index);
    }
    return List.of(texts);
  }
}
