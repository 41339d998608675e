package io.sealflow.system;

import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** The main job, its test events, and its expected results from first principles. */
final class CardEvents {
  static final long HOUR = 3_600_000;
  static final long START = 1_767_225_600_000L;
  static final long LIMIT_CENTS = 5_000_000;

  record Event(long id, long time, long merchant, long amount, String status) {
    List<Object> toValues() {
      return List.of(id, time, merchant, amount, status);
    }
  }

  record Results(List<List<Object>> totals, List<List<Object>> holds) {}

  private CardEvents() {}

  /** Returns the pipeline; {@code sealTime} is {@code second} or {@code hour}. */
  static String createPipeline(int producerCount, String sealTime) {
    return """
        pipeline: merchant_risk
        sources:
          events:
            fields: {event_id: int64, event_time: timestamp, merchant_id: int64, amount_cents: int64, status: string}
            derived: {second: "window(event_time, '1s')", hour: "window(event_time, '1h')"}
            seal: [merchant_id, %s]
            producers: %d
            session_timeout: never
        components:
          approved: {type: filter, input: events, where: "status = 'approved'"}
          totals:
            type: aggregate
            input: approved
            by: [merchant_id, hour]
            compute: {total_cents: sum(amount_cents), event_count: count(*)}
          holds:
            type: threshold
            input: approved
            by: [merchant_id, hour]
            order_by: [event_time, event_id]
            when: sum(amount_cents) >= %d
            select: {crossing_event_id: event_id, total_cents: sum(amount_cents)}
        sinks: [totals, holds]
        """
        .formatted(sealTime, producerCount, LIMIT_CENTS);
  }

  /** Returns unsorted events with refunds, tied times and times at both ends of an hour. */
  static List<Event> generateEvents(Random random, int count, int hourCount, int merchantCount) {
    List<Event> events = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      long timeInHour =
          switch (random.nextInt(10)) {
            case 0 -> 0;
            case 1 -> HOUR - 1;
            default -> random.nextLong(60) * 60_000;
          };
      events.add(
          new Event(
              random.nextLong(),
              START + random.nextInt(hourCount) * HOUR + timeInHour,
              1 + random.nextInt(1 + random.nextInt(merchantCount)),
              random.nextLong(-600_000, 1_000_000),
              random.nextInt(10) == 0 ? "declined" : "approved"));
    }
    return events;
  }

  static Batch toBatch(List<Event> events) {
    BatchBuilder builder =
        new BatchBuilder(
            List.of(
                FieldType.INT64,
                FieldType.TIMESTAMP,
                FieldType.INT64,
                FieldType.INT64,
                FieldType.STRING));
    events.forEach(event -> builder.addRow(event.toValues()));
    return builder.build();
  }

  static Results computeResults(List<Event> events) {
    Map<List<Long>, List<Event>> groups = new HashMap<>();
    for (Event event : events) {
      if (event.status.equals("approved")) {
        groups
            .computeIfAbsent(
                List.of(event.merchant, event.time / HOUR * HOUR), _ -> new ArrayList<>())
            .add(event);
      }
    }
    Results results = new Results(new ArrayList<>(), new ArrayList<>());
    groups.forEach(
        (key, group) -> {
          group.sort(Comparator.comparingLong(Event::time).thenComparingLong(Event::id));
          long total = 0;
          boolean isHeld = false;
          for (Event event : group) {
            total += event.amount;
            if (!isHeld && total >= LIMIT_CENTS) {
              isHeld = true;
              results.holds.add(List.of(key.get(0), key.get(1), event.id, total));
            }
          }
          results.totals.add(List.of(key.get(0), key.get(1), total, (long) group.size()));
        });
    return results;
  }

  /** Returns the records as sorted text, so that equal multisets compare as equal lists. */
  static List<String> sortRecords(List<List<Object>> records) {
    return records.stream().map(Object::toString).sorted().toList();
  }

  /** Returns totals or holds as the sorted lines of their file. */
  static List<String> formatRecords(List<List<Object>> records, String third, String fourth) {
    return records.stream()
        .map(
            values ->
                "{\"merchant_id\":%d,\"hour\":\"%s\",\"%s\":%d,\"%s\":%d}"
                    .formatted(
                        values.get(0),
                        Instant.ofEpochMilli((Long) values.get(1)),
                        third,
                        values.get(2),
                        fourth,
                        values.get(3)))
        .sorted()
        .toList();
  }
}
