package io.sealflow.model.text;

import io.sealflow.api.Field;
import io.sealflow.api.Schema;
import io.sealflow.columnar.time.StoredZone;
import io.sealflow.protocol.batch.TimestampFormat;
import java.util.List;
import java.util.Map;

/**
 * The fields of a text input.
 *
 * @param timestampFormats by field name, for the fields that declare a unit or a time zone
 * @param allowsEmptySurplusCells for files that an earlier release has read, which saved such rows
 * @param earlierSchemas those under which the text may have been sent before. A CSV header that
 *     only they accept makes each row malformed, instead of the text unreadable.
 * @param zones the rules that the deployment has stored
 * @param fieldPaths by field name, the keys that lead to its value, with dots between them
 */
public record InputSchema(
    Schema schema,
    Map<String, TimestampFormat> timestampFormats,
    boolean allowsEmptySurplusCells,
    List<Schema> earlierSchemas,
    List<StoredZone> zones,
    Map<String, String> fieldPaths) {
  public InputSchema(Schema schema, Map<String, TimestampFormat> timestampFormats) {
    this(schema, timestampFormats, Map.of());
  }

  public InputSchema(
      Schema schema,
      Map<String, TimestampFormat> timestampFormats,
      Map<String, String> fieldPaths) {
    this(schema, timestampFormats, false, List.of(), List.of(), fieldPaths);
  }

  /** Returns the keys of {@code path}. */
  public static List<String> splitPath(String path) {
    return List.of(path.split("\\.", -1));
  }

  public static InputSchema of(Schema schema) {
    return new InputSchema(schema, Map.of());
  }

  public TimestampFormat getTimestampFormat(Field field) {
    return timestampFormats.getOrDefault(field.name(), TimestampFormat.DEFAULT);
  }

  /** Returns a parser for each field. */
  public ValueParser[] createParsers() {
    return schema.fields().stream()
        .map(
            field ->
                new ValueParser(field.type(), getTimestampFormat(field), ZoneRulesSource.of(zones)))
        .toArray(ValueParser[]::new);
  }
}
