package io.sealflow.protocol.topology;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides how a source may change while its logs and its producers continue. Entries that were
 * saved under the earlier declaration must stay valid under the later one.
 */
public final class SourceEvolution {
  private SourceEvolution() {}

  /**
   * Returns {@code declared} with the column order of {@code stored}, followed by its added fields.
   *
   * @throws IllegalArgumentException if saved entries or open producers could violate it
   */
  public static Source evolveSource(Source stored, Source declared) {
    if (!Objects.equals(stored.assignedField(), declared.assignedField())) {
      throw createError(
          stored,
          stored.assignedField() == null
              ? "its field '" + declared.assignedField() + "' becomes assigned"
              : "its field '" + stored.assignedField() + "' is no longer assigned");
    }
    List<Field> fields = new ArrayList<>();
    for (Field previous : stored.schema().fields()) {
      int index = declared.schema().indexOf(previous.name());
      if (index < 0) {
        throw createError(
            stored, "its field '" + previous.name() + "' is removed; make it optional instead");
      }
      fields.add(declared.schema().getField(index));
      String conflict = findFieldConflict(previous, declared.schema().getField(index));
      if (conflict != null) {
        throw createError(stored, "its field '" + previous.name() + "' " + conflict);
      }
    }
    for (Field field : declared.schema().fields()) {
      if (stored.schema().indexOf(field.name()) < 0) {
        if (!field.optional()) {
          throw createError(stored, "its added field '" + field.name() + "' is not optional");
        }
        fields.add(field);
      }
    }
    List<Source.InputDefinition> earlierInputs = new ArrayList<>(stored.earlierInputs());
    var storedInput =
        new Source.InputDefinition(
            stored.schema(), stored.timestampFormats(), stored.zones(), stored.fieldPaths());
    if (!fields.equals(stored.schema().fields())
        || storedInput.hasOtherZoneRules(declared)
        || !declared.fieldPaths().equals(stored.fieldPaths())
        || !declared.timestampFormats().equals(stored.timestampFormats())) {
      earlierInputs.add(storedInput);
    }
    return new Source(
        declared.name(),
        new Schema(fields),
        evolveSeal(stored, declared),
        stored.initialProducers(),
        declared.sessionTimeoutMillis(),
        declared.timestampFormats(),
        declared.maxSealLeadMillis(),
        earlierInputs,
        stored.hasUnrecordedInputs(),
        stored.namedGroups().isEmpty() ? declared.namedGroups() : declared.listProducerGroups(),
        declared.sealPeriodMillis(),
        declared.zones(),
        declared.fieldPaths(),
        declared.retentionMillis(),
        declared.assignedField(),
        declared.maxEntryRowCount());
  }

  /**
   * Checks a source that an earlier replacement has removed, which a silent session outlasts.
   *
   * @throws IllegalArgumentException if {@code declared} changes the seal window of {@code stored}
   */
  public static void checkReaddedSource(Source stored, Source declared) {
    SealSpec previous = stored.seal();
    SealSpec seal = declared.seal();
    if (previous != null
        && seal != null
        && previous.window() != null
        && !previous.window().equals(seal.window())) {
      throw createError(
          stored, "its seal changes to a window with another size, time zone or offset");
    }
  }

  /**
   * Returns why a value that was saved as {@code previous} may violate {@code field}, as the
   * predicate of a sentence, or null if none can.
   */
  public static @Nullable String findFieldConflict(Field previous, Field field) {
    if (field.type() != previous.type()) {
      return field.type().isTimestamp() && previous.type().isTimestamp()
          ? "changes its precision; remove 'precision' to keep the deployed one"
          : "changes from " + previous.type() + " to " + field.type();
    }
    if (previous.optional() && !field.optional()) {
      return "is no longer optional";
    }
    // The bound of a timestamp is not declared: it only keeps derived windows from overflowing.
    if (!field.type().isTimestamp()
        && !(includesBound(field, field.min(), previous.min())
            && includesBound(field, field.max(), previous.max()))) {
      return "has a narrower min or max";
    }
    return null;
  }

  private static boolean includesBound(
      Field field, @Nullable Number bound, @Nullable Number previous) {
    if (bound == null || previous == null) {
      return bound == null;
    }
    return field.type() == FieldType.FLOAT64
        ? field.containsDouble(previous.doubleValue())
        : field.containsLong(previous.longValue());
  }

  private static @Nullable SealSpec evolveSeal(Source stored, Source declared) {
    if (!describeSeal(stored).equals(describeSeal(declared))) {
      throw createError(
          stored,
          "its seal changes from " + describeSeal(stored) + " to " + describeSeal(declared));
    }
    SealSpec previous = stored.seal();
    SealSpec seal = declared.seal();
    return previous == null || seal == null
        ? null
        : new SealSpec(
            previous.keyFields(),
            previous.timeField(),
            previous.granularityMillis(),
            seal.releasePeriodMillis(),
            seal.window(),
            seal.majorPeriodMillis());
  }

  private static String describeSeal(Source source) {
    SealSpec seal = source.seal();
    if (seal == null) {
      return "none";
    }
    List<String> names = source.schema().getNames();
    List<String> parts = new ArrayList<>(seal.keyFields().stream().map(names::get).toList());
    if (seal.isTimed()) {
      parts.add(names.get(seal.timeField()) + " in units of " + seal.granularityMillis() + " ms");
    }
    return parts.toString();
  }

  private static IllegalArgumentException createError(Source source, String change) {
    return new IllegalArgumentException(
        "the source '%s' cannot continue, because %s. Saved events and open producers follow the deployed declaration; a source with another name starts anew"
            .formatted(source.name(), change));
  }
}
