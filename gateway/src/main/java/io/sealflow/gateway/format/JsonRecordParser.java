package io.sealflow.gateway.format;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import io.sealflow.api.Schema;
import io.sealflow.model.text.FieldNames;
import java.io.IOException;
import java.util.function.Consumer;

/** Reads records that are each one JSON object. Unknown keys are ignored. */
public final class JsonRecordParser {
  private static final JsonFactory JSON =
      JsonFactory.builder().enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS).build();

  private interface ParserFactory {
    JsonParser createParser() throws IOException;
  }

  private final RowAssembler assembler;
  private final FieldNames names;

  /** Passes rows to {@code consumer} when a batch is full and at each {@link #flush}. */
  public JsonRecordParser(Schema schema, Consumer<ParsedRows> consumer) {
    this(new RowAssembler(schema, consumer));
  }

  JsonRecordParser(RowAssembler assembler) {
    this.assembler = assembler;
    names = new FieldNames(assembler.getSchema());
  }

  /** Adds the record {@code text}, or its rejection, under the number {@code line}. */
  public void parseRecord(byte[] text, long line) {
    parseRecord(() -> JSON.createParser(text), line);
  }

  void parseRecord(String text, long line) {
    parseRecord(() -> JSON.createParser(text), line);
  }

  private void parseRecord(ParserFactory factory, long line) {
    try (JsonParser parser = factory.createParser()) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        assembler.failRecord("the record is not a JSON object");
      } else {
        readMembers(parser);
        if (parser.nextToken() != null) {
          assembler.failRecord("text follows the JSON object");
        }
      }
    } catch (JsonProcessingException exception) {
      assembler.failRecord("invalid JSON: " + exception.getOriginalMessage());
    } catch (IOException exception) {
      assembler.failRecord("invalid text: " + exception.getMessage());
    }
    assembler.endRecord(line);
  }

  public void flush() {
    assembler.flush();
  }

  private void readMembers(JsonParser parser) throws IOException {
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      int field = names.findField(name);
      JsonToken token = parser.nextToken();
      if (field == FieldNames.UNKNOWN) {
        parser.skipChildren();
      } else if (token == JsonToken.VALUE_NULL) {
        assembler.setNull(field);
      } else if (token.isScalarValue()) {
        assembler.setText(
            field, parser.getTextCharacters(), parser.getTextOffset(), parser.getTextLength());
      } else {
        assembler.failField(field, "the value is an object or an array");
        parser.skipChildren();
      }
    }
  }
}
