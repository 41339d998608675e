package io.sealflow.gateway.format;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import io.sealflow.model.text.FieldNames;
import io.sealflow.model.text.ValueText;
import java.io.IOException;
import java.util.List;

/**
 * Rejects a JSON record that lacks an optional field but has a nested value of that name, such as
 * {@code card.id} or {@code data.card_id} for {@code card_id}. It would be saved with a null.
 */
final class NestedValues {
  /** Bounds the work for each value of a deeply nested record. */
  private static final int MAX_PATH_KEY_COUNT = 6;

  private static final int MAX_PATH_LENGTH = 256;

  private final RowAssembler assembler;
  private final FieldNames names;
  private final JsonMembers members;

  NestedValues(RowAssembler assembler, FieldNames names, JsonMembers members) {
    this.members = members;
    this.assembler = assembler;
    this.names = names;
  }

  boolean hasAbsentOptionalField() {
    for (int field = 0; field < assembler.getSchema().size(); field++) {
      if (isAbsentAndOptional(field)) {
        return true;
      }
    }
    return false;
  }

  /** Checks the record in progress, at whose start {@code parser} is. */
  void checkRecord(JsonParser parser) throws IOException {
    for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
      if (token.isScalarValue()
          && token != JsonToken.VALUE_NULL
          && parser.getParsingContext().getNestingDepth() > 1
          && !members.readsValue(parser.getParsingContext())) {
        checkPathSuffixes(parser.getParsingContext());
      }
    }
  }

  private void checkPathSuffixes(JsonStreamContext value) {
    String suffix = "";
    JsonStreamContext context = value;
    for (int keyCount = 0; keyCount < MAX_PATH_KEY_COUNT && !context.inRoot(); keyCount++) {
      if (context.inObject()) {
        String key = context.getCurrentName();
        if (key.length() + suffix.length() > MAX_PATH_LENGTH) {
          return;
        }
        FieldNames.Match match = names.matchName(key + suffix);
        if (match.field() != FieldNames.UNKNOWN) {
          failAbsentFields(List.of(match.field()), value);
        } else if (!suffix.isEmpty()) {
          failAbsentFields(match.misspeltFields(), value);
        }
        suffix = key + suffix;
      }
      context = context.getParent();
    }
  }

  private void failAbsentFields(List<Integer> fields, JsonStreamContext value) {
    for (int field : fields) {
      if (isAbsentAndOptional(field)) {
        assembler.failField(
            field,
            "it is absent, and the nested value at '%s' is not read. Declare the field's 'path', or set its key to null"
                .formatted(ValueText.abbreviateText(value.pathAsPointer().toString())));
      }
    }
  }

  private boolean isAbsentAndOptional(int field) {
    return assembler.isAbsent(field)
        && assembler.getField(field).optional()
        && !assembler.fieldPaths.containsKey(assembler.getField(field).name());
  }
}
