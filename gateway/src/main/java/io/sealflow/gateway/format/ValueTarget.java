package io.sealflow.gateway.format;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.model.text.FieldNames;
import io.sealflow.model.text.InputSchema;
import io.sealflow.protocol.batch.TimestampFormat;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What {@link JsonRecordParser} reads at one position of a record: a field, the members of an
 * object, or nothing. Keys that lead to the same position have the same instance. Not thread-safe.
 */
public final class ValueTarget {
  public static final ValueTarget NONE = new ValueTarget(null, null, null, List.of());

  private final @Nullable Field field;
  private final TimestampFormat.@Nullable Unit unit;
  private final @Nullable JsonMembers object;
  private final List<String> fieldNames;
  private final List<ValueTarget> members = new ArrayList<>();

  private ValueTarget(
      @Nullable Field field,
      TimestampFormat.@Nullable Unit unit,
      @Nullable JsonMembers object,
      List<String> fieldNames) {
    this.field = field;
    this.unit = unit;
    this.object = object;
    this.fieldNames = fieldNames;
  }

  /** Returns the target of a whole record. */
  public static ValueTarget createRoot(InputSchema input) {
    JsonMembers root = JsonMembers.createRoot(input.schema(), input.fieldPaths());
    return createObject(input, root, input.schema().getNames(), new IdentityHashMap<>());
  }

  private static ValueTarget createObject(
      InputSchema input,
      JsonMembers object,
      List<String> fieldNames,
      Map<JsonMembers.Member, ValueTarget> targets) {
    ValueTarget target = new ValueTarget(null, null, object, fieldNames);
    for (int index = 0; index < object.getMemberCount(); index++) {
      JsonMembers.Member member = object.getMember(index);
      ValueTarget child = targets.get(member);
      if (child == null) {
        List<Field> fields = member.fields().stream().map(input.schema()::getField).toList();
        List<String> names = fields.stream().map(Field::name).toList();
        Field field = fields.getFirst();
        child =
            member.object() == null
                ? new ValueTarget(field, input.getTimestampFormat(field).unit(), null, names)
                : createObject(input, member.object(), names, targets);
        targets.put(member, child);
      }
      target.members.add(child);
    }
    return target;
  }

  /** Returns the target of the value of {@code key}, which may be {@link #NONE}. */
  public ValueTarget getMember(String key) {
    int index = object == null ? FieldNames.UNKNOWN : object.matchKey(key).field();
    return index == FieldNames.UNKNOWN ? NONE : members.get(index);
  }

  /** Returns a field whose path enters this object by none of {@code keys}, or null. */
  public @Nullable String findFieldOutside(List<String> keys) {
    if (object == null) {
      return null;
    }
    var remaining = new TreeSet<>(fieldNames);
    keys.forEach(key -> getMember(key).fieldNames.forEach(remaining::remove));
    return remaining.pollFirst();
  }

  public boolean isRead() {
    return !fieldNames.isEmpty();
  }

  /** Requires {@link #isRead}. For an object, returns the first field within it. */
  public String getFieldName() {
    return fieldNames.getFirst();
  }

  public boolean isTimestamp() {
    return field != null && field.type().isTimestamp();
  }

  public TimestampFormat.Unit getTimeUnit() {
    return Objects.requireNonNullElse(unit, TimestampFormat.Unit.MS);
  }

  /** Returns whether a whole number must be written without a fraction and an exponent. */
  public boolean expectsInteger() {
    return isTimestamp() || (field != null && field.type() == FieldType.INT64);
  }

  /** Returns false if a field would parse the text as a value of another type. */
  public boolean acceptsText() {
    return field == null || field.type() == FieldType.STRING;
  }
}
