package io.sealflow.gateway.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.gateway.format.ParsedRows.Rejection;
import io.sealflow.model.text.InputSchema;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecordInputTest {
  private static final Schema SCHEMA =
      Schema.of(
          Field.of("event_id", FieldType.INT64),
          Field.of("event_time", FieldType.TIMESTAMP),
          Field.of("note", FieldType.STRING).withOptional(true));
  private static final String CLEAN =
      """
      {"event_id":1,"event_time":"1970-01-01T00:00:01Z","note":"café"}
      {"event_id":-2,"event_time":"1970-01-01T00:00:00.005Z","note":null}
      """;

  private final List<Rejection> rejections = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(
      strings = {
        CLEAN,
        "event_id,event_time,\"No\r\nte\"\r\n1,1000,café\r\n-2,5,",
        "\"Event\nID\";\"Event\n\ntime\";note\n1;1000;café\n-2;5;",
        "x;\"Event\nID\";event_time;note;\"Name\n(last; first)\"\n;1;1000;café;\n;-2;5;;",
        "event_id,event_time,note,size 5\"\n1,1000,café,\n-2,5,,",
        "event_id,event_time,note\n1,1000,café\n-2,5,",
        "\uFEFFevent_id,event_time,note\r\n1,1000,café\r\n-2,5,\r\n",
        "\n,,\nEvent ID;EVENT_TIME;Note\n\n1;1970-01-01T01:00:01+01:00;\"café\"\n;;\n-2;5;\n\n",
        "note\textra\tevent_time\teventId\ncafé\tx\t1970-01-01 00:00:01Z\t1\n\ty\t5\t-2\n",
        "\"event_id\",\"event_time\",\"note\"\n\"1\",\"1000\",\"café\"\n\"\",\"\",\"\"\n\"-2\",\"5\",\"\"",
        "event_id,event_time,note\n1.0,1970-01-01T01:30:01+0130,café\n-2.0,1970-01-01 00:00:00.005+00,",
        "sep=;\r\nevent_id;event_time;note\r\n1;1000;café\r\n-2;5;",
        "event_id, event_time, note\n1, 1000, \"café\"\n-2, 5, \n",
        "\"event_id\"|\"event_time\"|\"note\"|\r1|1000|café|\r-2|5||\r",
        "\uFEFF{\"Event_Id\":\"1\",\"x\":[{}],\"event_time\":1000,\"note\":\"caf\\u00e9\"}\r\n\r\n"
            + " {\"event_time\":5,\"event_id\":-2}"
      })
  void readsOrdinaryVariantsAsTheCleanFile(String text) throws IOException {
    assertThat(convert(text.getBytes(UTF_8))).isEqualTo(CLEAN);
    assertThat(rejections).isEmpty();
  }

  @Test
  void rejectsMalformedRowsWithTheirLines() throws IOException {
    String text =
        "\nevent_id,event_time,note\n1,1000,café\n1.5,0,\"a\nb\"\n3,0\n4,0,a,b\n,0,a\n-2,5,";
    assertThat(convert(text.getBytes(UTF_8))).isEqualTo(CLEAN);
    assertThat(rejections).extracting(Rejection::line).containsExactly(4L, 6L, 7L, 8L);
    assertThat(rejections.getFirst().reason()).contains("event_id", "'1.5'");
  }

  @Test
  void rejectsAnEmptySurplusCell() throws IOException {
    String text = "event_id,\"event\ntime\",note\n1,250,0,\n1,1000,café\n12,50,0,\n-2,5,";
    assertThat(convert(text.getBytes(UTF_8))).isEqualTo(CLEAN);
    assertThat(rejections).extracting(Rejection::line).containsExactly(3L, 5L);
    assertThat(rejections.getFirst().reason()).contains("4 cells, but the header has 3");
  }

  @Test
  void keepsSpacesIfOnlyAQuotedNameHasOneAfterASeparator() throws IOException {
    assertThat(convert("event_id,event_time,note,\"a, b\"\n1,0, x ,".getBytes(UTF_8)))
        .contains("\"note\":\" x \"");
  }

  @Test
  void refusesAnUnclosedQuoteInTheHeader() {
    assertFailure("event_id,event_time,\"note\n1,0,a\n", "line 1: a quoted cell of the header");
  }

  @Test
  void keepsAnEmptyStringThatTheWriterHasQuotedSpecially() throws IOException {
    assertThat(convert("event_id,event_time,note\n1,0,\"\"".getBytes(UTF_8)))
        .contains("\"note\":\"\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.000", "1.5", "9007199254740992.0", "1e3", "1 000", "(300)"})
  void rejectsAmbiguousIntegers(String value) throws IOException {
    assertThat(convert(("event_id,event_time\n" + value + ",0").getBytes(UTF_8))).isEmpty();
    assertThat(rejections.getFirst().reason()).contains(value);
  }

  @Test
  void rejectsMalformedJsonLinesAndContinues() throws IOException {
    String bad =
        """
        {"event_id":1,
        {"event_id":1,"event_id":2,"event_time":0}
        {"event_id":9223372036854775808,"event_time":0}
        {"event_id":1,"event_time":"2026-02-30T00:00:00Z"}
        {"event_id":[1],"event_time":0}
        {"event_id":1,"event_time":0} {}
        7
        """;
    assertThat(convert((bad + CLEAN).getBytes(UTF_8))).isEqualTo(CLEAN);
    assertThat(rejections).extracting(Rejection::line).containsExactly(1L, 2L, 3L, 4L, 5L, 6L, 7L);
  }

  @Test
  void namesTheCauseOfAnUnreadableInput() {
    String header = "event_id,event_time,note\n";
    assertFailure("Title\n" + header, "lacks the columns event_id, event_time");
    assertFailure("EventId,Event ID,event_time\n", "2 columns for the field 'event_id'");
    assertFailure(header + "1,0,a\n2,0,\"b\n3,0,c\n", "line 3: a quoted cell is not closed");
    assertFailure(header + "1,0,café and more\n", "not UTF-8");
    assertFailure("\u001f\u008b\b", "gzip");
    assertFailure("[{}]", "JSON array");
    assertFailure(header + "1,0," + "x".repeat(2 * RecordInput.MAX_RECORD_LENGTH), "limit");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"_event_id\":\"x\",\"event_id\":1,\"event_time\":0}",
        "{\"event_id\":1,\"EventId\":[2],\"event_time\":0}",
        "Event ID,event_id,event_time\nx,1,0",
        "event_id, _event_id, event_time\n1, x, 0"
      })
  void prefersAnExactNameToASimilarOne(String text) throws IOException {
    assertThat(convert(text.getBytes(UTF_8))).startsWith("{\"event_id\":1,");
  }

  @ParameterizedTest
  @CsvSource({"ntoe, true", "Note?, true", "note2, false", "node, false", "comment, false"})
  void rejectsAJsonKeyThatMisspellsAnAbsentOptionalField(String key, boolean isRejected)
      throws IOException {
    String start = "{\"event_id\":1,\"event_time\":0,\"" + key + "\":\"a\"";

    convert((start + "}\n" + start + ",\"note\":null}").getBytes(UTF_8));

    assertThat(rejections)
        .hasSize(isRejected ? 1 : 0)
        .allMatch(
            each ->
                each.line() == 1
                    && each.reason().contains("'note'")
                    && each.reason().contains(key));
  }

  @Test
  void rejectsUnpairedSurrogatesAndKeepsPairs() throws IOException {
    String text =
        Stream.of("\\ud83d", "\\ude00\\ud83d", "a\\ud83db", "\\ud83d\\ude00")
            .map("{\"event_id\":1,\"event_time\":0,\"note\":\"%s\"}\n"::formatted)
            .collect(Collectors.joining());

    assertThat(convert(text.getBytes(UTF_8))).hasLineCount(1);
    assertThat(rejections).hasSize(3).allMatch(each -> each.reason().contains("surrogate"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "x\ninf\n-Inf\nnan",
        "x\nInfinity\n-Infinity\nNaN",
        "{\"x\":Infinity}\n{\"x\":-Infinity}\n{\"x\":NaN}"
      })
  void readsNonFiniteNumbersAsCommonWritersSpellThem(String text) throws IOException {
    List<ParsedRows> batches = new ArrayList<>();
    RecordInput.readRecords(
        new ByteArrayInputStream(text.getBytes(UTF_8)),
        InputSchema.of(Schema.of(Field.of("x", FieldType.FLOAT64))),
        batches::add);

    assertThat(
            batches.stream()
                .flatMap(
                    rows ->
                        IntStream.range(0, rows.lines().length)
                            .mapToObj(row -> rows.batch().getRow(row).getFirst())))
        .containsExactly(Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, Double.NaN);
  }

  @ParameterizedTest
  @CsvSource({
    "amount_cent, true",
    "Amuont Cents, true",
    "amount_cents_, false",
    "amount_cents2, false",
    "amount_usd, false"
  })
  void refusesAColumnThatMisspellsAnAbsentOptionalField(String column, boolean isRefused) {
    Schema schema =
        Schema.of(
            Field.of("id", FieldType.INT64),
            Field.of("amount_cents", FieldType.INT64).withOptional(true));
    byte[] text = ("id," + column + "\n1,2").getBytes(UTF_8);

    Throwable failure =
        catchThrowable(
            () ->
                RecordInput.readRecords(
                    new ByteArrayInputStream(text), InputSchema.of(schema), _ -> {}));

    assertThat(String.valueOf(failure))
        .contains(isRefused ? "'" + column + "' is no field" : "null");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"card": {"id": "c1"}}                   | /card/id
          {"Card": {"ID": 7}}                      | /Card/ID
          {"cards": [{"id": "c1"}]}                | /cards/0/id
          {"after": {"card": {"id": "c1"}}}        | /after/card/id
          {"data": {"card_id": "c1"}}              | /data/card_id
          {"card": {"id": "c1"}, "card_id": null}  |
          {"card_id": "c1", "card": {"id": "c2"}}  |
          {"card": {"id": null, "brand": "visa"}}  |
          {"merchant": {"id": 7, "cart_id": "c1"}} |
          """)
  void rejectsANestedValueOfAnAbsentOptionalField(String record, String expectedPath)
      throws IOException {
    Schema schema = Schema.of(Field.of("card_id", FieldType.STRING).withOptional(true));

    RecordInput.readRecords(
        new ByteArrayInputStream(record.getBytes(UTF_8)),
        InputSchema.of(schema),
        rows -> rejections.addAll(rows.rejections()));

    if (expectedPath == null) {
      assertThat(rejections).isEmpty();
    } else {
      assertThat(rejections)
          .map(Rejection::reason)
          .singleElement()
          .asString()
          .contains("card_id", "'" + expectedPath + "'");
    }
  }

  private void assertFailure(String text, String expectedMessage) {
    assertThatThrownBy(() -> convert(text.getBytes(ISO_8859_1)))
        .isInstanceOf(InputFormatException.class)
        .hasMessageContaining(expectedMessage);
  }

  private String convert(byte[] bytes) throws IOException {
    List<ParsedRows> batches = new ArrayList<>();
    RecordInput.readRecords(new ByteArrayInputStream(bytes), InputSchema.of(SCHEMA), batches::add);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonLinesWriter writer = new JsonLinesWriter(output, SCHEMA)) {
      for (ParsedRows rows : batches) {
        writer.writeBatch(rows.batch());
        rejections.addAll(rows.rejections());
      }
    }
    return output.toString(UTF_8);
  }
}
