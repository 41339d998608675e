package io.sealflow.testkit.bench;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.topology.Source;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * Events for the pipelines in {@code src/test/resources/shapes}. A field's name selects its values.
 */
final class ShapeEvents {
  private static final int EVENTS_PER_SECOND = 40_960;
  private static final int BATCH_ROW_COUNT = 4096;
  private static final int KEY_COUNT = 300_000;

  /** The fraction of the events that a source has, if it is not 1. */
  private static final Map<String, Double> SOURCE_FRACTIONS =
      Map.of(
          "payments",
          0.95,
          "shipments",
          0.5,
          "prices",
          0.02,
          "returns",
          0.3,
          "reviews",
          0.6,
          "tiers",
          0.05);

  /** The right inputs of latest joins. */
  private static final Set<String> VERSION_SOURCES = Set.of("prices", "tiers");

  private final SplittableRandom random;
  private long eventCount;

  ShapeEvents(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Returns a hash whose sum over the rows of a sink does not depend on their order. */
  static long hashRow(Object row) {
    return new SplittableRandom(row.hashCode()).nextLong();
  }

  long getEventCount() {
    return eventCount;
  }

  /** Returns the events of one second; none is before its start. */
  List<Batch> generateSecond(Source source, long second) {
    List<Batch> batches = new ArrayList<>();
    for (int from = 0; from < EVENTS_PER_SECOND; from += BATCH_ROW_COUNT) {
      batches.add(generateBatch(source, second * EVENTS_PER_SECOND + from));
    }
    return batches;
  }

  private Batch generateBatch(Source source, long firstId) {
    BatchBuilder builder = new BatchBuilder(source.schema());
    for (long id = firstId; id < firstId + BATCH_ROW_COUNT; id++) {
      if (random.nextDouble() < SOURCE_FRACTIONS.getOrDefault(source.name(), 1.0)) {
        List<Object> row = new ArrayList<>();
        for (Field field : source.schema().fields()) {
          row.add(generateValue(source, field, id));
        }
        builder.addRow(row);
        eventCount++;
      }
    }
    return builder.build();
  }

  private Object generateValue(Source source, Field field, long id) {
    return switch (field.name()) {
      // Releases break ties between a version and an order differently, so there are none.
      case "time" ->
          2 * (id * 500 / EVENTS_PER_SECOND + random.nextInt(100))
              + (VERSION_SOURCES.contains(source.name()) ? 1 : 0);
      case "order_id", "view_id", "request_id" -> id * 0x9e3779b1L & 0xffffffffffL;
      case "customer_id", "product_id" -> drawKey();
      case "token" -> new UUID(drawKey() * 0x9e3779b97f4a7c15L, Long.MIN_VALUE).toString();
      case "path" -> "/v1/items/" + drawKey() / 8;
      case "user_name", "page_name" ->
          field.name() + "/" + Long.toHexString(drawKey() * 0x9e3779b97f4a7c15L);
      default ->
          field.type() == FieldType.STRING
              ? field.name() + random.nextInt(8)
              : (Object) random.nextLong(-200, 10_000);
    };
  }

  /** About a Zipf distribution with the exponent 0.8. */
  private long drawKey() {
    return (long) (Math.pow(random.nextDouble(), 5) * KEY_COUNT);
  }
}
