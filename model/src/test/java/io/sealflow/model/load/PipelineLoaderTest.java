package io.sealflow.model.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.sealflow.api.Declaration;
import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.columnar.time.TimeMapping;
import io.sealflow.model.Component;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.Diagnostic;
import io.sealflow.model.LookupTable;
import io.sealflow.model.PathLabel;
import io.sealflow.model.Pipeline;
import io.sealflow.model.Producers;
import io.sealflow.model.Sink;
import io.sealflow.model.Source;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PipelineLoaderTest {
  private static final Path PIVARA = Path.of("../examples/pivara/pipeline.yaml");
  private static final String NAME_LOOKUP =
      "a: {type: lookup, input: events, table: t.csv, fields: {card: int64, name: string}, on: [card]}";
  private static final String HEADER =
      """
      pipeline: test
      sinks: []
      sources:
        events:
          fields: {time: timestamp, card: int64, amount: int64}
          derived: {hour: "window(time, '1h')"}
          seal: [card, hour]
      components:
      """;

  @Declaration(
      inputs = @Declaration.InputStream(name = "in", stream = "events"),
      outputs =
          @Declaration.OutputStream(
              name = "out",
              fields = @Declaration.StreamField(name = "holder", type = FieldType.INT64)),
      paths =
          @Declaration.Path(
              from = "in",
              to = "out",
              label = Declaration.Label.OW,
              gate = "card",
              preserves = "holder=card"))
  static final class Annotated {}

  private static Pipeline loadComponents(String components, String table) {
    return PipelineLoader.load(
        new PipelineFiles(
            "test.yaml",
            HEADER + components.indent(2),
            Map.of("t.csv", table.getBytes(StandardCharsets.UTF_8))),
        new AnnotationResolver(Annotated.class.getClassLoader()));
  }

  private static List<Diagnostic> getErrors(Runnable action) {
    return catchThrowableOfType(InvalidPipelineException.class, action::run).getDiagnostics();
  }

  @Test
  void readsSourcesAndSinks() {
    Pipeline pipeline =
        PipelineLoader.loadText(
            """
        pipeline: test
        sources:
          events:
            fields: {time: timestamp, card: int64}
            derived: {hour: "window(time, '1h')", day: "window(hour, '1d')"}
            seal: [day, card]
            producers: [east, west]
            session_timeout: never
        sinks: [errors, {stream: events, retention: 2h}]
        """);
    Source source = pipeline.getSource("events");

    assertThat(source.seal())
        .isEqualTo(
            new Source.Seal(
                List.of("card"),
                new Source.SealTime("day", "time", TimeMapping.IDENTITY.appendWindow(86_400_000))));
    assertThat(source.producers().names()).containsExactly("east", "west");
    assertThat(source.producers().sessionTimeout()).isEqualTo(Producers.NEVER);
    assertThat(pipeline.sinks())
        .containsExactly(new Sink("events", Duration.ofHours(2), List.of()));
  }

  @Test
  void loadsTheSamePipelineFromFilesAndFromMemory() {
    assertThat(PipelineLoader.load(PipelineLoader.readFiles(PIVARA)))
        .isEqualTo(PipelineLoader.loadFile(PIVARA));
  }

  @Test
  void reportsIndependentErrorsAtOnceAndNoConsequentOnes() {
    List<Diagnostic> errors =
        getErrors(
            () ->
                loadComponents(
                    """
        a: {type: filter, input: events, where: "amout > 0", replica: 3}
        b: {type: aggregate, input: a, by: [card], compute: {total: sum(time)}}
        c: {type: filter, input: b, where: total > 0}
        d: {type: fitler, input: events}
        e: {type: distinct, input: d, by: [card]}
        f: {type: distinct, input: evnets, by: [card], by: [hour]}
        """,
                    ""));

    assertThat(errors)
        .extracting(
            error -> error.position().line() + ":" + error.position().column() + " " + error.code())
        .containsExactly(
            "9:44 UNKNOWN_FIELD",
            "9:56 UNKNOWN_KEY",
            "10:63 TYPE_MISMATCH",
            "12:13 INVALID_VALUE",
            "14:30 UNKNOWN_STREAM",
            "14:50 DUPLICATE_KEY");
    assertThat(errors.toString())
        .contains(
            "did you mean 'amount'?",
            "did you mean 'replicas'?",
            "did you mean 'filter'?",
            "did you mean 'events'?");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      a: {type: map, input: events, add: {card: amount}}                           | two fields named 'card'
      a: {type: map, input: events}                                                | exactly one of 'select'
      a: {type: map, input: events, add: {m: window(time, '1m')}}                  | in double quotes
      a: {type: aggregate, input: events, by: [hour], compute: {x: amount}}        | add it to 'by'
      a: {type: aggregate, input: events, by: [hour], compute: {x: median(amount)}} | unknown function 'median'
      a: {type: sequence, input: events, order_by: [tme]}                          | did you mean 'time'?
      a: {type: map, input: events, add: {d: "window(time, '1d', 'New York')"}}    | is not a time zone
      a: {type: aggregate, input: events, by: [], compute: {n: count(*)}, sliding: {time: time, size: 10m, every: 3m}} | must be a multiple of
      a: {type: aggregate, input: events, by: [], compute: {n: count(*)}, sliding: {time: card, size: 9m, every: 3m}} | must be a timestamp
      a: {type: join, inputs: {left: events, right: events}, on: [], interval: {time: time, from: 1s, to: -1s}} | 'from' is after 'to'
      a: {type: join, inputs: {left: events, right: events}, on: [], interval: {time: time, from: 0s, to: 1s}, order_by: [time]} | remove 'order_by'
      a: {type: sequence, input: events, as: card}                                 | choose another name
      a: {type: top, input: events, by: [hour], order_by: [amount], limit: 0}      | but is '0'
      a: {type: filter, input: events, where: amount, force_order: true}           | write a comparison
      a: {type: filter, input: a, where: amount > 0}                               | cannot be inferred
      events: {type: filter, input: events, where: amount > 0}                     | already the name of a source
      errors: {type: filter, input: events, where: amount > 0}                     | reserved
      a: {type: custom, class: com.example.Missing}                                | --jar
      a: {type: custom, inputs: {i: events}, outputs: {o: {card: int64}}, paths: [{from: i, to: o, label: CW, final: true}]} | cannot be final
      a: {type: custom, inputs: {i: events}, outputs: {o: {card: string}}, paths: [{from: i, to: o, label: CR, preserves: [card]}]} | declare it as int64
      a: {type: custom, inputs: {i: a}, outputs: {o: {card: int64}}, paths: [{from: i, to: o, label: CR}]} | expected one of: a.o
      """)
  void explainsInvalidComponent(String component, String message) {
    assertThat(getErrors(() -> loadComponents(component, "")))
        .anySatisfy(error -> assertThat(error.message()).contains(message));
  }

  @Test
  void refusesGateFieldsOfDifferentTypes() {
    assertThat(
            getErrors(
                () ->
                    loadComponents(
                        """
        text: {type: map, input: events, select: {card: CAST(card AS string)}}
        joined: {type: join, kind: inner, inputs: {left: events, right: text}, on: [card]}
        """,
                        "")))
        .singleElement()
        .asString()
        .contains("'card' is int64 in 'events' but string in 'text'");
  }

  @Test
  void infersSchemasAroundACycleOfBuiltIns() {
    Pipeline pipeline =
        loadComponents(
            """
        merged: {type: union, inputs: [feedback, events]}
        feedback: {type: map, input: merged, select: {amount: "NULLIF(amount, 0)", card: card, hour: hour, time: time}}
        """,
            "");
    Schema schema = pipeline.getStreamSchemas().get("merged");

    assertThat(schema.getNames()).containsExactly("amount", "card", "hour", "time");
    assertThat(schema.getField(0).optional()).isTrue();
    assertThat(pipeline.getComponent("feedback").getInputs().getFirst().schema()).isEqualTo(schema);
  }

  @Test
  void prefixesClashingJoinFields() {
    Schema schema =
        loadComponents(
                "j: {type: join, kind: left, inputs: {left: events, right: events}, on: [card, hour]}",
                "")
            .getStreamSchemas()
            .get("j");

    assertThat(schema.fields())
        .filteredOn(Field::optional)
        .extracting(Field::name)
        .containsExactly("right_time", "right_amount");
  }

  @Test
  void readsAnnotationsAndParameters() {
    Component.Custom custom =
        (Component.Custom)
            loadComponents(
                    "a: {type: custom, class: "
                        + Annotated.class.getName()
                        + ", parameters: {n: 1, x: 0.5, b: true, s: '1', l: [a]}}",
                    "")
                .getComponent("a");

    assertThat(custom.signature().paths())
        .containsExactly(
            new ComponentPath(
                "in",
                "out",
                PathLabel.OW,
                List.of("card"),
                Map.of("holder", "card"),
                true,
                false,
                false));
    assertThat(custom.parameters())
        .isEqualTo(Map.of("n", 1L, "x", 0.5, "b", true, "s", "1", "l", List.of("a")));
  }

  @Test
  void readsAndChecksLookupTables() {
    String lookup =
        "a: {type: lookup, input: events, table: t.csv, fields: {card: int64, name: string, fee: {type: int64, min: 0}}, on: [card]}";

    assertThat(
            ((Component.Lookup)
                    loadComponents(lookup, "fee,unused,name,card\n,x,\"a,b\",7\n")
                        .getComponent("a"))
                .table()
                .rows())
        .containsExactly(Arrays.asList(7L, "a,b", null));
    Map.of(
            "card,name\n",
            "lacks the columns fee",
            "card,name,fee\n1,a,1\n1,b,2\n",
            "line 3: the key [1] is also on line 2",
            "card,name,fee\nx,a,1\n",
            "'x' is not a valid int64",
            "card,name,fee\n1,a,-1\n",
            "outside",
            "card,name,fee\n1,a\n",
            "line 2: the row has 2 cells",
            "card,name,fee\n1,a,1,2\n",
            "line 2: the row has 4 cells")
        .forEach(
            (table, message) ->
                assertThat(getErrors(() -> loadComponents(lookup, table)))
                    .singleElement()
                    .asString()
                    .contains("INVALID_TABLE", message));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\uFEFFcard,name\r\n7,café\r\n",
        "sep=;\nCard;NAME\n;\n7;café\n  \n",
        "\n,,\nname\tcard\t\ncafé\t7\t",
        "card, name\n7, \"café\"\n"
      })
  void readsLookupTablesInTheDialectsOfInputFiles(String table) {
    assertThat(
            ((Component.Lookup) loadComponents(NAME_LOOKUP, table).getComponent("a"))
                .table()
                .rows())
        .containsExactly(List.of(7L, "café"));
  }

  @Test
  void refusesALookupTableThatIsNotUtf8() {
    byte[] table = "card,name\n7,café\n".getBytes(StandardCharsets.ISO_8859_1);
    PipelineFiles files =
        new PipelineFiles("test.yaml", HEADER + NAME_LOOKUP.indent(2), Map.of("t.csv", table));

    assertThat(getErrors(() -> PipelineLoader.load(files)))
        .singleElement()
        .asString()
        .contains("not UTF-8");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a:\u00A0{type: filter, input: events, where: card > 0}",
        "a: {type: filter, input: events\u200B, where: card > 0}",
        "a: {type: filter, input: events, where: card\u202F> 0}",
        "a:\n\u00A0 type: filter\n  input: events\n  where: card > 0",
        "a: {type: filter, input: events, where: card > 0}\u0007"
      })
  void namesAnInvisibleCharacter(String component) {
    assertThat(getErrors(() -> loadComponents(component, "")))
        .anyMatch(error -> error.message().contains("invisible character U+"));
  }

  @ParameterizedTest
  @ValueSource(strings = {" + 1", " OR TRUE", " * card"})
  void refusesAHugeExpressionBeforeParsingIt(String term) {
    String component =
        "a: {type: filter, input: events, where: card"
            + term.repeat(13_000_000 / term.length())
            + "}";

    assertThat(getErrors(() -> loadComponents(component, "")))
        .extracting(Diagnostic::code)
        .containsExactly("LIMIT_EXCEEDED");
  }

  @Test
  void readsALargeTableWithTheSpellingsOfInputFiles() {
    String lookup =
        "a: {type: lookup, input: events, table: t.csv, on: [card], fields: {card: int64, name: string, since: {type: timestamp, unit: s, time_zone: Asia/Tokyo}}}";
    String rows =
        IntStream.range(2, 70_000)
            .mapToObj(card -> card + ",é" + card + "," + card + "\n")
            .collect(Collectors.joining());

    LookupTable table =
        ((Component.Lookup)
                loadComponents(lookup, "card,name,since\n1.0,,1970-01-01 09:00:01\n" + rows)
                    .getComponent("a"))
            .table();

    assertThat(table.rows().getFirst()).containsExactly(1L, null, 1000L);
    assertThat(table.rows().getLast()).containsExactly(69_999L, "é69999", 69_999_000L);
    assertThat(
            table.index().findRows(Batch.of(3, Column.of(FieldType.INT64, new long[] {500, 0, 1}))))
        .containsExactly(499, table.rowCount(), 0);
    assertThat(table.getHeapBytes()).isLessThan(40L * table.rowCount());
  }

  @Test
  void refusesMalformedAndOversizedYaml() {
    StringBuilder aliases = new StringBuilder("a0: &a0 [x, x]\n");
    for (int level = 1; level < 30; level++) {
      aliases.append("a%d: &a%d [*a%d, *a%d]\n".formatted(level, level, level - 1, level - 1));
    }
    Map.of(
            "",
            "SYNTAX",
            "a: [",
            "SYNTAX",
            "a: 1\n---\nb: 2",
            "SYNTAX",
            "a: &x [*x]",
            "SYNTAX",
            "\0",
            "SYNTAX",
            "text",
            "INVALID_VALUE",
            "[".repeat(10_000),
            "LIMIT_EXCEEDED",
            aliases.toString(),
            "LIMIT_EXCEEDED")
        .forEach(
            (text, code) ->
                assertThat(getErrors(() -> PipelineLoader.loadText(text)))
                    .extracting(Diagnostic::code)
                    .containsOnly(code));
  }

  @Test
  void mutatedFileLoadsOrGivesDiagnostics() {
    PipelineFiles files = PipelineLoader.readFiles(PIVARA);
    List<String> tokens =
        List.of(files.text().replaceAll("#.*", "").splitWithDelimiters("[A-Za-z_0-9.]+", -1));
    List<String> replacements =
        List.of("", "[]", "{}", "null", "-1", "99999999999999999999", "'", "(", "\"\"");
    int invalidCount = 0;
    for (int seed = 0; seed < 1_000; seed++) {
      Random random = new Random(seed);
      List<String> mutated = new ArrayList<>(tokens);
      mutated.set(
          random.nextInt(tokens.size() / 2) * 2 + 1,
          random.nextBoolean()
              ? tokens.get(random.nextInt(tokens.size() / 2) * 2 + 1)
              : replacements.get(random.nextInt(replacements.size())));
      try {
        assertThat(
                PipelineLoader.load(
                        new PipelineFiles("test.yaml", String.join("", mutated), files.tables()))
                    .components())
            .as("seed %d", seed)
            .hasSize(60);
      } catch (InvalidPipelineException exception) {
        assertThat(exception.getDiagnostics()).as("seed %d", seed).isNotEmpty();
        invalidCount++;
      }
    }
    assertThat(invalidCount).isGreaterThan(500);
  }
}
