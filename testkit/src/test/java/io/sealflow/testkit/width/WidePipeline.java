package io.sealflow.testkit.width;

import io.sealflow.testkit.oracle.Tuple;
import java.util.Map;

/** A pipeline whose sink {@code results} has rows of (key, time, event count). */
enum WidePipeline {
  /** One stage in mode SEAL. */
  SEALED(
      """
        results:
          type: aggregate
          input: events
          by: [key, period]
          compute: {event_count: count(*)}
      """),

  /** Two stages in mode SEAL, with a shuffle between them. */
  CHAINED(
      """
        counts:
          type: aggregate
          input: events
          by: [event_id, key, period]
          compute: {event_count: count(*)}
        results:
          type: aggregate
          input: counts
          by: [key, period]
          compute: {event_count: sum(event_count)}
      """),

  /** One stage in mode ARRIVAL, which emits a row for each event. */
  ARRIVAL(
      """
        counted: {type: map, input: events, select: {key: event_id, time: event_time, one: 1}}
        results: {type: distinct, input: counted, by: [key, time, one]}
      """);

  static final String SOURCE = "events";
  static final String SINK = "results";
  static final long TICK_MILLIS = 100;
  static final long PERIOD_MILLIS = 2_000;

  private final String components;

  WidePipeline(String components) {
    this.components = components;
  }

  String createText(int producerCount) {
    return """
        pipeline: wide
        sources:
          events:
            fields: {event_id: int64, event_time: timestamp, key: int64}
            derived:
              tick: window(event_time, '100ms')
              period: window(event_time, '2s')
            seal: [key, tick]
            producers: %d
        components:
        %ssinks: [results]
        """
        .formatted(producerCount, components);
  }

  /** Adds {@code event} to {@code counts}, which has the expected count of each (key, time). */
  void countEvent(Tuple event, Map<Tuple, Long> counts) {
    long time = event.getLong(1);
    counts.merge(
        this == ARRIVAL
            ? Tuple.of(event.getLong(0), time)
            : Tuple.of(event.getLong(2), time - time % PERIOD_MILLIS),
        1L,
        Long::sum);
  }

  /** Returns the clock time at which the input of a result with {@code time} is complete. */
  long getCompletionMillis(long time) {
    return this == ARRIVAL ? time : time + PERIOD_MILLIS;
  }
}
