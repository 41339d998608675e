package io.sealflow.gateway.format;

import com.fasterxml.jackson.core.JsonStreamContext;
import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.model.text.FieldNames;
import io.sealflow.model.text.InputSchema;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The keys of a JSON record, or of an object within it, that lead to fields. */
final class JsonMembers {
  /**
   * What a key holds.
   *
   * @param fields the one field that has its value, or all that are within {@code object}
   */
  record Member(List<Integer> fields, @Nullable JsonMembers object) {}

  private final List<Member> members = new ArrayList<>();
  private final List<Field> keys = new ArrayList<>();
  private final FieldNames names;

  /** Creates the keys at {@code depth} of the {@code paths} of some fields of {@code schema}. */
  private JsonMembers(Schema schema, Map<Integer, List<String>> paths, int depth) {
    Map<String, Map<Integer, List<String>>> pathsByKey = new LinkedHashMap<>();
    paths.forEach(
        (field, path) ->
            pathsByKey.computeIfAbsent(path.get(depth), _ -> new TreeMap<>()).put(field, path));
    pathsByKey.forEach(
        (key, within) -> {
          boolean isValue = within.values().iterator().next().size() == depth + 1;
          JsonMembers object = isValue ? null : new JsonMembers(schema, within, depth + 1);
          addMember(schema, key, new Member(List.copyOf(within.keySet()), object));
          // A flattened record joins any consecutive keys of a path.
          for (int index = 0; object != null && index < object.keys.size(); index++) {
            addMember(schema, key + "." + object.keys.get(index).name(), object.getMember(index));
          }
        });
    names = new FieldNames(new Schema(keys));
  }

  /** Returns the keys of a record; {@code fieldPaths} is as in {@link InputSchema}. */
  static JsonMembers createRoot(Schema schema, Map<String, String> fieldPaths) {
    Map<Integer, List<String>> paths = new TreeMap<>();
    for (int field = 0; field < schema.size(); field++) {
      String name = schema.getField(field).name();
      paths.put(field, InputSchema.splitPath(fieldPaths.getOrDefault(name, name)));
    }
    return new JsonMembers(schema, paths, 0);
  }

  /** The indexes in the result are those of {@link #getMember}. */
  FieldNames.Match matchKey(String key) {
    return names.matchName(key);
  }

  int getMemberCount() {
    return members.size();
  }

  Member getMember(int index) {
    return members.get(index);
  }

  /**
   * Returns whether a field has the value at which {@code context}, within a record with these
   * keys, is.
   */
  boolean readsValue(JsonStreamContext context) {
    Member member = findMember(context);
    return member != null && member.object == null;
  }

  private @Nullable Member findMember(JsonStreamContext context) {
    if (!context.inObject()) {
      return null;
    }
    Member parent =
        context.getParent().inRoot()
            ? new Member(List.of(), this)
            : findMember(context.getParent());
    JsonMembers object = parent == null ? null : parent.object;
    int index =
        object == null ? FieldNames.UNKNOWN : object.matchKey(context.getCurrentName()).field();
    return object == null || index == FieldNames.UNKNOWN ? null : object.getMember(index);
  }

  private void addMember(Schema schema, String key, Member member) {
    members.add(member);
    keys.add(
        Field.of(key, FieldType.STRING)
            .withOptional(
                member.fields.stream().anyMatch(field -> schema.getField(field).optional())));
  }
}
