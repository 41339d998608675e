package io.sealflow.operators;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.protocol.batch.Column;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Lets a record that waits during a replacement keep the definitions under which it was saved. Its
 * version is a last column, which the engine adds and removes around each operator.
 *
 * @param current the version of the records from sources, closes and timers
 * @param inherited the version of the rows that the previous plan stored without the column
 * @param definitions by component, oldest first
 * @param inputs by component, the indexes of the inputs that have the column
 * @param streams the streams that have the column
 * @param unorderedThresholds those that get records of several versions in an arrival order
 * @param minVersions by component and input name, the version that earlier records get when they
 *     arrive there, because the components before that input lack their definitions
 */
public record RecordVersions(
    long current,
    long inherited,
    Map<String, List<EarlierDefinition>> definitions,
    Map<String, List<Integer>> inputs,
    List<String> streams,
    List<String> unorderedThresholds,
    Map<String, Map<String, Long>> minVersions) {
  public static final RecordVersions NONE =
      new RecordVersions(0, 0, Map.of(), Map.of(), List.of(), List.of(), Map.of());
  public static final Field FIELD = Field.of("$version", FieldType.INT64);

  public RecordVersions {
    minVersions = Objects.requireNonNullElse(minVersions, Map.of());
  }

  public static Schema appendField(Schema schema) {
    return new Schema(Stream.concat(schema.fields().stream(), Stream.of(FIELD)).toList());
  }

  public static List<String> appendFieldName(List<String> names) {
    return Stream.concat(names.stream(), Stream.of(FIELD.name())).toList();
  }

  public static Column createColumn(long version, int rowCount) {
    long[] values = new long[rowCount];
    Arrays.fill(values, version);
    return Column.of(FIELD.type(), values);
  }

  public List<EarlierDefinition> getEarlierDefinitions(String component) {
    return definitions.getOrDefault(component, List.of());
  }

  /** Returns the earlier definitions of {@code component}, and then itself. */
  public Versioned<Component> getDefinitions(Component component) {
    return getReplaceableParts(component).mapValues(parts -> parts.applyTo(component));
  }

  /** As {@link #getDefinitions}, but includes the conditions of the inputs. */
  public Versioned<EarlierDefinition> getReplaceableParts(Component component) {
    return EarlierDefinition.appendCurrent(getEarlierDefinitions(component.getName()), component);
  }

  public long getMinVersion(Component component, int input) {
    return minVersions
        .getOrDefault(component.getName(), Map.of())
        .getOrDefault(component.getInputs().get(input).name(), 0L);
  }

  public boolean isInputVersioned(String component, int input) {
    return inputs.getOrDefault(component, List.of()).contains(input);
  }

  public boolean isStreamVersioned(String stream) {
    return streams.contains(stream);
  }
}
