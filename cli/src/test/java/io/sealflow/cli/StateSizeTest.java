package io.sealflow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StateSizeTest {
  private static final String PIPELINE =
      """
      pipeline: sizes
      sources:
        payments:
          fields: {id: int64, card: int64, amount: int64, time: timestamp}
          derived: {hour: "window(time, '1h')"}
          seal: [time]
        refunds: {fields: {id: int64, refund_time: timestamp}, seal: [refund_time]}
      components:
        large: {type: filter, input: payments, where: amount > 5}
        hourly: {type: aggregate, input: large, by: [card, hour], compute: {total: sum(amount)}}
        recent: {type: deduplicate, input: payments, by: [id], ttl: 1d}
        cards: {type: distinct, input: payments, by: [card]}
        ids: {type: distinct, input: payments, by: [id]}
        refunded: {type: distinct, input: refunds, by: [id]}
        sketches: {type: aggregate, input: payments, by: [hour], compute: {n: approx_count_distinct(card)}}
        best: {type: top, input: hourly, by: [hour], order_by: [total], limit: 1}
      sinks: [best, recent, cards, ids, refunded, sketches]
      """;

  @TempDir Path directory;

  @Test
  void sizesFollowTheRateTheRetentionAndTheKeyCount() throws IOException {
    JsonNode components =
        new ObjectMapper()
            .readTree(analyze(0, "--format=json --rate payments=1000 --keys card=50000"))
            .get("components");

    assertThat(components.get("large").get("state_size").isNull()).isTrue();
    assertThat(countKeys(components, "hourly", "bound_bytes")).isEqualTo(50_000);
    assertThat(countKeys(components, "cards", "bound_bytes")).isEqualTo(50_000);
    assertThat(countKeys(components, "recent", "bound_bytes")).isBetween(86.4e6, 86.5e6);
    assertThat(countKeys(components, "ids", "daily_growth_bytes")).isEqualTo(86.4e6);
    assertThat(components.at("/best/state_size/bound_bytes").asDouble()).isLessThan(10e6);
    assertThat(components.at("/sketches/state_size/bound_bytes").asDouble()).isBetween(32e3, 100e3);
    assertThat(components.at("/ids/state_size/bound_bytes").isNull()).isTrue();
    assertThat(components.at("/refunded/state_size/key_bytes").asLong()).isBetween(16L, 64L);
    assertThat(components.at("/refunded/state_size/daily_growth_bytes").isNull()).isTrue();
  }

  @Test
  void withoutAKeyCountEachRecordOfAWindowMayHaveANewKey() throws IOException {
    assertThat(analyze(0, "--rate payments=1000"))
        .containsPattern("hourly: \\d+ bytes for a key; at most 1\\d\\d\\.\\d MiB");
  }

  @ParameterizedTest
  @CsvSource({
    "--rate payment=1, none of [best",
    "--rate payments=-1, must be from 0",
    "--rate payments=NaN, must be from 0",
    "--keys amount=5, none of [card"
  })
  void badArgumentsNameTheirCause(String arguments, String message) throws IOException {
    assertThat(analyze(ExitStatus.INVALID_INPUT, arguments)).contains(message);
  }

  private static double countKeys(JsonNode components, String name, String field) {
    JsonNode size = components.get(name).get("state_size");
    return size.get(field).asDouble() / size.get("key_bytes").asDouble();
  }

  private String analyze(int expectedStatus, String arguments) throws IOException {
    Path file = Files.writeString(directory.resolve("pipeline.yaml"), PIPELINE);
    StringWriter text = new StringWriter();
    PrintWriter writer = new PrintWriter(text, true);
    String[] command =
        Stream.concat(Stream.of("analyze", file.toString()), Stream.of(arguments.split(" ")))
            .toArray(String[]::new);
    assertThat(Main.execute(writer, writer, command)).as("%s", text).isEqualTo(expectedStatus);
    return text.toString();
  }
}
