package io.sealflow.model.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.model.Producers;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProducersReaderTest {
  @Test
  void groupsHaveTheirOwnNamesAndDurations() {
    Producers producers =
        loadProducers(
            "time",
            """
            {web: {members: [a, b], session_timeout: 3s, seal_period: 500ms},
             east: {members: 2, session_timeout: never},
             servers: {members: 1, prefix: ''}}, seal_period: 1m""");

    assertThat(producers)
        .isEqualTo(
            new Producers(
                List.of("a", "b", "east-0", "east-1", "0"),
                List.of(
                    new Producers.Group(
                        "web", List.of("a", "b"), Duration.ofSeconds(3), Duration.ofMillis(500)),
                    new Producers.Group("east", List.of("east-0", "east-1"), Producers.NEVER, null),
                    new Producers.Group("servers", List.of("0"), null, null)),
                Duration.ofSeconds(10),
                Duration.ofMinutes(1)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          time | {a: {members: 2}, b: {members: [a-1]}} | lists 'a-1' twice
          time | {a: 3} | 'a' must be a group such as {members: 4}
          time | {a: {session_timeout: 1s}} | 'members' is required
          time | {a: {members: 1, timeout: 1s}} | unknown key 'timeout'
          time | {a: {members: [x], prefix: y}} | 'prefix' applies only if 'members' is a count
          time | {a: {members: 1, seal_period: 0s}} | 'seal_period' must be a positive number
          time | {a: {members: 60000}, b: {members: 60000}} | between 0 and 40000
          time | {} | has no group
          key | {a: {members: 1, session_timeout: 1s}} | 'seal' has no time field
          """)
  void invalidGroupIsRefused(String sealField, String producers, String message) {
    assertThatThrownBy(() -> loadProducers(sealField, producers)).hasMessageContaining(message);
  }

  private static Producers loadProducers(String sealField, String producers) {
    String source =
        "{fields: {time: timestamp, key: int64}, seal: [%s], producers: %s}"
            .formatted(sealField, producers);
    return PipelineLoader.loadText(
            "{pipeline: test, sources: {events: %s}, sinks: [events]}".formatted(source))
        .sources()
        .getFirst()
        .producers();
  }
}
