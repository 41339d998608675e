package io.sealflow.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.system.CardEvents.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunCommandTest {
  private static final String RATIOS =
      """
      pipeline: ratios
      sources:
        pairs: {fields: {a: {type: int64, max: 100}, b: int64}, producers: 5}
      components:
        ratios: {type: map, input: pairs, select: {ratio: a / b}}
      sinks: [ratios]
      """;

  @TempDir Path directory;

  @Test
  void computesTotalsAndHoldsFrom120UnsortedFiles() throws IOException {
    Random random = new Random(1);
    Path input = Files.createDirectory(directory.resolve("input"));
    List<Event> allEvents = new ArrayList<>();
    for (int file = 0; file < 120; file++) {
      List<String> lines =
          new ArrayList<>(List.of("event_id,event_time,merchant_id,amount_cents,status"));
      for (Event event : CardEvents.generateEvents(random, 1000, 3, 2000)) {
        allEvents.add(event);
        Object time = file % 2 == 0 ? event.time() : Instant.ofEpochMilli(event.time());
        lines.add(
            "%d,%s,%d,%d,%s"
                .formatted(event.id(), time, event.merchant(), event.amount(), event.status()));
      }
      Files.write(input.resolve(file + ".csv"), lines);
    }

    CommandResult result = run(CardEvents.createPipeline(3, "second"), "events=" + input);

    assertThat(result.status()).as(result.error()).isZero();
    CardEvents.Results expected = CardEvents.computeResults(allEvents);
    assertThat(expected.holds()).hasSizeGreaterThan(100);
    assertThat(readSorted("totals"))
        .isEqualTo(CardEvents.formatRecords(expected.totals(), "total_cents", "event_count"));
    assertThat(readSorted("holds"))
        .isEqualTo(CardEvents.formatRecords(expected.holds(), "crossing_event_id", "total_cents"));
  }

  @Test
  void reportsRejectedRowsAndFailedRecords() throws IOException {
    Path input =
        Files.writeString(directory.resolve("pairs.csv"), "a,b\n6,3\nx,1\n1,0\n101,1\n9,3\n");

    CommandResult result = run(RATIOS, "pairs=" + input);

    assertThat(result.status()).as(result.error()).isEqualTo(1);
    assertThat(readSorted("ratios")).containsExactly("{\"ratio\":2}", "{\"ratio\":3}");
    assertThat(readSorted("errors"))
        .singleElement()
        .asString()
        .contains("ratios", "DIVISION_BY_ZERO");
    assertThat(readSorted("rejected"))
        .satisfiesExactly(
            line -> assertThat(line).contains("pairs.csv", "\"line\":3", "'x'"),
            line -> assertThat(line).contains("\"line\":5", "101"));
  }

  @Test
  void keepsEarlierResultsIfAnInputIsUnreadable() throws IOException {
    Path input = Files.writeString(directory.resolve("pairs.csv"), "a,c\n6,3\n");
    Path output = Files.createDirectory(directory.resolve("output"));
    Path earlier = Files.writeString(output.resolve("ratios.jsonl"), "earlier");

    CommandResult result = run(RATIOS, "pairs=" + input);

    assertThat(result.status()).isEqualTo(1);
    assertThat(result.error()).contains("pairs.csv", "lacks the columns b");
    assertThat(output.toFile().list()).containsExactly("ratios.jsonl");
    assertThat(earlier).hasContent("earlier");
  }

  @Test
  void runsTheRiskRulesExample() throws IOException {
    Path example = Path.of("../examples/risk-rules").toAbsolutePath();

    CommandResult result =
        CommandResult.execute(
            "run",
            example.resolve("pipeline.yaml"),
            "--input=payments=" + example.resolve("payments.jsonl"),
            "--input=fx_rates=" + example.resolve("fx_rates.csv"),
            "--output=" + directory.resolve("output"));

    assertThat(result.status()).as(result.error()).isZero();
    assertThat(readSorted("card_tests"))
        .singleElement()
        .asString()
        .contains(
            "\"c3\"",
            "T14:30:00Z",
            "T14:49:00Z",
            "\"decline_count\":3,\"merchant_count\":2",
            "\"last_merchant_id\":\"games\"");
    assertThat(readSorted("unusual_payments"))
        .satisfiesExactly(
            line ->
                assertThat(line)
                    .contains(
                        "\"p3\"",
                        "\"usd\":271.05",
                        "\"average_usd\":96.23",
                        "\"deviation_usd\":151.4,\"median_usd\":9.74"),
            line -> assertThat(line).contains("\"p5\"", "\"usd\":3.36", "\"is_quick_move\":true"));
    assertThat(readSorted("merchant_totals"))
        .map(line -> line.replaceAll(".*\"total_usd\":|}", ""))
        .containsExactlyInAnyOrder("7.89", "9.74", "291.04", "3.36", "291.04", "0.00", "291.04");
  }

  private CommandResult run(String pipelineText, String input) throws IOException {
    Path pipeline = Files.writeString(directory.resolve("pipeline.yaml"), pipelineText);
    return CommandResult.execute(
        "run", pipeline, "--input", input, "--output", directory.resolve("output"));
  }

  private List<String> readSorted(String name) throws IOException {
    return Files.readAllLines(directory.resolve("output").resolve(name + ".jsonl")).stream()
        .sorted()
        .toList();
  }

  /**
   * Only an event that could lie in no sealed window is refused; every other overflow is an error.
   */
  @ParameterizedTest
  @CsvSource({"'seal: [hour]', 1", "'seal: [time]', 1", "'seal: []', 0", "'', 0"})
  void reportsAWindowThatStartsBelowTheLeastTimestamp(String seal, int rejectedCount)
      throws IOException {
    String pipeline =
        """
     pipeline: windows
     sources:
       events:
         fields: {time: {type: timestamp, precision: ms}}
         derived: {hour: "window(time, '1h')"}
         %s
     components:
       days: {type: map, input: events, select: {day: "CAST(window(time, '1d') AS int64)"}}
     sinks: [days]
     """;
    long leastHour = -9_223_372_036_854_000_000L;
    long leastDay = -9_223_372_036_828_800_000L;
    Path input =
        Files.writeString(
            directory.resolve("events.csv"),
            "time\n%d\n%d\n%d\n%d\n".formatted(leastHour - 1, leastHour, leastDay - 1, leastDay));

    CommandResult result = run(pipeline.formatted(seal), "events=" + input);

    assertThat(result.status()).as(result.error()).isEqualTo(1);
    assertThat(readSorted("rejected"))
        .hasSize(rejectedCount)
        .allMatch(line -> line.contains("\"line\":2") && line.contains("OVERFLOW"));
    assertThat(readSorted("errors"))
        .hasSize(3 - rejectedCount)
        .allMatch(line -> line.contains("OVERFLOW"));
    assertThat(readSorted("days")).containsExactly("{\"day\":" + leastDay + "}");
  }
}
