package io.sealflow.operators;

import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.model.load.PipelineLoader;
import io.sealflow.operators.testing.ComponentHarness;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Builds one-component pipelines over the sources {@code events} and {@code others}. */
public final class Fixtures {
  public static final long HOUR = 3_600_000;

  private static final String SOURCES =
      """
      pipeline: test
      sources:
        events:
          fields:
            key: {type: int64, optional: true}
            name: {type: string, optional: true}
            amount: {type: int64, optional: true}
            ratio: {type: float64, optional: true}
            time: timestamp
            hour: timestamp
          producers: 1
        others:
          fields:
            key: {type: int64, optional: true}
            hour: timestamp
            label: {type: string, optional: true}
          producers: 1
      sinks: [events]
      components:
        subject:\s""";

  private Fixtures() {}

  /** Loads the component whose YAML flow mapping is {@code definition}. */
  public static Component loadComponent(String definition) {
    return loadComponent(definition, "us");
  }

  /** As {@link #loadComponent(String)}, for sources whose timestamps have {@code precision}. */
  public static Component loadComponent(String definition, String precision) {
    String sources =
        SOURCES.replace("timestamp", "{type: timestamp, precision: " + precision + "}");
    return PipelineLoader.loadText(sources + definition.replace('\n', ' ')).getComponent("subject");
  }

  public static ComponentHarness createHarness(String definition) {
    return ComponentHarness.create(loadComponent(definition), OperatorOptions.DEFAULT);
  }

  /** Returns the values of each record, for comparison with {@link #createRow}. */
  public static List<List<Object>> getValues(List<Map<String, Object>> records) {
    return records.stream().<List<Object>>map(row -> new ArrayList<>(row.values())).toList();
  }

  /** Returns a row in which each Integer is a Long. */
  public static List<Object> createRow(Object... values) {
    return Stream.of(values)
        .map(value -> value instanceof Integer number ? (Object) number.longValue() : value)
        .toList();
  }

  public static Batch createBatch(Schema schema, List<List<Object>> rows) {
    BatchBuilder builder = new BatchBuilder(schema);
    rows.forEach(builder::addRow);
    return builder.build();
  }
}
