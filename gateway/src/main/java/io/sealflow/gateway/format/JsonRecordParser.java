package io.sealflow.gateway.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import io.sealflow.api.Schema;
import io.sealflow.model.text.FieldNames;
import io.sealflow.model.text.InputSchema;
import io.sealflow.model.text.ValueText;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Reads records that are each one JSON object. An unknown key is ignored, unless it looks like a
 * misspelling of an optional field that the record lacks, or {@link NestedValues contains} one.
 */
public final class JsonRecordParser {
  private static final JsonFactory JSON =
      JsonFactory.builder().enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS).build();

  private final RowAssembler assembler;
  private final FieldNames names;
  private final JsonMembers members;
  private final NestedValues nestedValues;

  /** The fewest fields of a schema under which the text may have been sent. */
  private final int minFieldCount;

  private final Map<Integer, List<Integer>> formerlyMisspeltFields = new HashMap<>();

  // Of the record in progress.
  private final BitSet exactFields = new BitSet();
  private final List<Misspelling> misspellings = new ArrayList<>();
  private boolean hasNestedValues;

  /** An unknown key that resembles the one of {@code member}. */
  private record Misspelling(String key, JsonMembers.Member member) {}

  /** Passes rows to {@code consumer} when a batch is full and at each {@link #flush}. */
  public JsonRecordParser(InputSchema schema, Consumer<ParsedRows> consumer) {
    this(new RowAssembler(schema, consumer));
  }

  JsonRecordParser(RowAssembler assembler) {
    this.assembler = assembler;
    names = new FieldNames(assembler.getSchema());
    members = JsonMembers.createRoot(assembler.getSchema(), assembler.fieldPaths);
    nestedValues = new NestedValues(assembler, names, members);
    minFieldCount =
        assembler.earlierSchemas.stream()
            .mapToInt(Schema::size)
            .min()
            .orElse(assembler.getSchema().size());
  }

  /** Adds the record {@code text}, or its rejection, under the number {@code line}. */
  public void parseRecord(ByteBuffer text, long line) {
    try {
      String decoded = UTF_8.newDecoder().decode(text).toString();
      parseRecord(decoded.startsWith("\uFEFF") ? decoded.substring(1) : decoded, line);
    } catch (CharacterCodingException _) {
      rejectRecord("the record is not JSON in UTF-8", line);
    }
  }

  public void rejectRecord(String reason, long line) {
    assembler.failRecord(reason);
    assembler.endRecord(line);
  }

  public void parseRecord(String text, long line) {
    try (JsonParser parser = JSON.createParser(text)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        assembler.failRecord("the record is not a JSON object");
      } else {
        readRecord(parser);
        if (parser.nextToken() != null) {
          assembler.failRecord("text follows the JSON object");
        } else if (hasNestedValues && nestedValues.hasAbsentOptionalField()) {
          try (JsonParser secondPass = JSON.createParser(text)) {
            nestedValues.checkRecord(secondPass);
          }
        }
      }
    } catch (JsonProcessingException exception) {
      assembler.failRecord("invalid JSON: " + exception.getOriginalMessage());
    } catch (IOException exception) {
      assembler.failRecord("invalid text: " + exception.getMessage());
    }
    findFormerMisspellings(line);
    assembler.endRecord(line);
  }

  private void findFormerMisspellings(long line) {
    for (int added = minFieldCount; added < assembler.getSchema().size(); added++) {
      if (assembler.isAbsent(added)) {
        continue;
      }
      for (int field :
          formerlyMisspeltFields.computeIfAbsent(added, names::findFormerlyMisspeltFields)) {
        if (assembler.isAbsent(field)) {
          assembler.addFormerMisspelling(new ParsedRows.FormerMisspelling(line, field, added));
        }
      }
    }
  }

  /** Returns how many records so far were well-formed. */
  public long getTotalRowCount() {
    return assembler.getTotalRowCount();
  }

  public void flush() {
    assembler.flush();
  }

  private void readRecord(JsonParser parser) throws IOException {
    exactFields.clear();
    misspellings.clear();
    hasNestedValues = false;
    readMembers(parser, members);
    misspellings.forEach(this::checkSpelling);
  }

  private void readMembers(JsonParser parser, JsonMembers object) throws IOException {
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      FieldNames.Match match = object.matchKey(name);
      hasNestedValues |= parser.nextToken().isStructStart();
      if (match.field() != FieldNames.UNKNOWN) {
        readMember(parser, object.getMember(match.field()), match.isExact());
      }
      for (int index : match.misspeltFields()) {
        misspellings.add(new Misspelling(name, object.getMember(index)));
      }
      parser.skipChildren();
    }
  }

  private void readMember(JsonParser parser, JsonMembers.Member member, boolean isExact)
      throws IOException {
    JsonMembers object = member.object();
    if (object == null) {
      int field = member.fields().getFirst();
      if (isExact && !exactFields.get(field)) {
        exactFields.set(field);
        assembler.clearField(field);
      }
      if (isExact || !exactFields.get(field)) {
        readValue(parser, field);
      }
    } else if (parser.currentToken() == JsonToken.START_OBJECT) {
      readMembers(parser, object);
    } else if (parser.currentToken() != JsonToken.VALUE_NULL) {
      String reason =
          "'" + ValueText.abbreviateText(parser.currentName()) + "' on its path is not an object";
      member.fields().forEach(field -> assembler.failField(field, reason));
    }
  }

  private void readValue(JsonParser parser, int field) throws IOException {
    if (parser.currentToken() == JsonToken.VALUE_NULL) {
      assembler.setNull(field);
    } else if (parser.currentToken().isScalarValue()) {
      assembler.setText(
          field, parser.getTextCharacters(), parser.getTextOffset(), parser.getTextLength());
    } else {
      assembler.failField(
          field,
          "the value is an object or an array; a field can read a value within an object by 'path'");
    }
  }

  private void checkSpelling(Misspelling misspelling) {
    for (int field : misspelling.member.fields()) {
      if (assembler.isAbsent(field) && assembler.getField(field).optional()) {
        assembler.failField(
            field,
            "it is absent, and the key '%s' is no field. Correct the key, or declare it as an optional field too"
                .formatted(ValueText.abbreviateText(misspelling.key)));
      }
    }
  }
}
