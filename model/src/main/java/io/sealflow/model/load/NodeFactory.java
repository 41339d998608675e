package io.sealflow.model.load;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.Position;
import io.sealflow.protocol.batch.Decimals;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Builds nodes for values that do not come from the file: annotations and proposed changes. */
final class NodeFactory {
  private NodeFactory() {}

  /**
   * Converts a List, a Map, a {@link ComponentPath}, a {@link Schema}, or any other value by its
   * string form.
   */
  static Node createNode(Object value, Position position) {
    return switch (value) {
      case List<?> list ->
          new Node.Sequence(
              position, list.stream().map(item -> createNode(item, position)).toList());
      case Map<?, ?> map -> {
        Map<String, Node.Entry> entries = new LinkedHashMap<>();
        map.forEach(
            (key, item) ->
                entries.put(
                    key.toString(), createEntry(key.toString(), createNode(item, position))));
        yield new Node.Mapping(position, entries);
      }
      case ComponentPath path -> createNode(convertPath(path), position);
      case Schema schema -> createNode(convertSchema(schema), position);
      default -> new Node.Scalar(position, value.toString(), true, -1);
    };
  }

  /**
   * Returns a copy of {@code mapping} in which {@code keys} lead to {@code value}, or to nothing if
   * it is null.
   */
  static Node.Mapping replaceValue(
      Node.Mapping mapping, List<String> keys, @Nullable Object value) {
    Map<String, Node.Entry> entries = new LinkedHashMap<>(mapping.entries());
    String key = keys.getFirst();
    if (keys.size() > 1) {
      Node.Mapping child =
          mapping.find(key) instanceof Node.Mapping existing
              ? existing
              : new Node.Mapping(mapping.position(), Map.of());
      entries.put(key, createEntry(key, replaceValue(child, keys.subList(1, keys.size()), value)));
    } else if (value == null) {
      entries.remove(key);
    } else {
      entries.put(key, createEntry(key, createNode(value, mapping.position())));
    }
    return new Node.Mapping(mapping.position(), entries);
  }

  private static Node.Entry createEntry(String key, Node value) {
    return new Node.Entry(new Node.Scalar(value.position(), key, true, -1), value);
  }

  private static Map<String, Object> convertSchema(Schema schema) {
    Map<String, Object> fields = new LinkedHashMap<>();
    for (Field field : schema.fields()) {
      Map<String, Object> details =
          new TreeMap<>(Map.of("type", field.type(), "optional", field.optional()));
      Optional.ofNullable(field.min())
          .ifPresent(min -> details.put("min", Decimals.formatBound(field.type(), min)));
      Optional.ofNullable(field.max())
          .ifPresent(max -> details.put("max", Decimals.formatBound(field.type(), max)));
      if (field.type() == FieldType.TIMESTAMP_MICROS) {
        details.put("precision", "us");
      }
      fields.put(field.name(), details);
    }
    return fields;
  }

  private static Map<String, Object> convertPath(ComponentPath path) {
    Map<String, Object> entries =
        new TreeMap<>(
            Map.of(
                "from",
                path.from(),
                "to",
                path.to(),
                "label",
                path.label(),
                "preserves",
                path.preserves(),
                "emits",
                path.emits(),
                "final",
                path.isFinal(),
                "commutative",
                path.commutative()));
    List<String> gate = path.gate();
    if (gate != null) {
      entries.put("gate", gate);
    }
    return entries;
  }
}
