package io.sealflow.protocol.topology;

import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.columnar.time.TimeMapping;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What makes a sink also a table of each key's last record.
 *
 * @param fields the names of the key fields
 * @param timeField the sealed time of a record, or null if no timed seal covers the sink
 * @param selectsByTime whether the last record is that with the greatest sealed time, and then the
 *     last in the log if {@link Sink#holdsKey}, or else the greatest fields. Otherwise one log
 *     holds each key, and its order decides
 * @param seals a key is complete before the least of their times; empty without {@code timeField}
 */
public record SinkKey(
    List<String> fields, @Nullable String timeField, boolean selectsByTime, List<Seal> seals) {
  private static final String TABLE_SUFFIX = ".$table";
  private static final String SEALS_SUFFIX = ".$seals";

  /**
   * One source's part in the completeness of a key.
   *
   * @param keyFields the key fields that hold the source's seal key; empty if one is missing, so
   *     that the least sealed time of all keys applies
   * @param closing maps the source's sealed time to the least open value of {@code timeField}
   */
  public record Seal(String source, List<String> keyFields, TimeMapping closing) {}

  /** Returns the name of the stage that holds the table of {@code sink}, and of its component. */
  public static String getTableName(String sink) {
    return sink + TABLE_SUFFIX;
  }

  public static boolean isTableName(String name) {
    return name.endsWith(TABLE_SUFFIX);
  }

  /** Returns the sink of {@code tableName}, a result of {@link #getTableName}. */
  public static String getSinkName(String tableName) {
    return tableName.substring(0, tableName.length() - TABLE_SUFFIX.length());
  }

  /**
   * Returns the name that a replacement lists as restored if it keeps the seals of {@code sink}.
   */
  public static String getSealsName(String sink) {
    return sink + SEALS_SUFFIX;
  }

  /**
   * Returns whether the records of {@code other} have this key, with its types in {@code schema}.
   */
  public boolean matchesFields(Schema schema, Schema other) {
    return fields.stream()
        .allMatch(
            name ->
                other.indexOf(name) >= 0
                    && getBaseType(other, name).equals(getBaseType(schema, name)));
  }

  private static FieldType getBaseType(Schema schema, String name) {
    return schema.getField(schema.requireIndex(name)).type().getBaseType();
  }
}
