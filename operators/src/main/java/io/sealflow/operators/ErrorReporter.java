package io.sealflow.operators;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.sealflow.api.Field;
import io.sealflow.api.Schema;
import io.sealflow.model.text.ValueText;
import io.sealflow.operators.expression.Failures;
import io.sealflow.operators.row.ErrorSink;
import io.sealflow.operators.row.Rows;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.BatchSizes;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.List;

/** Builds the rows of the sink {@code errors} for one component. */
public record ErrorReporter(String componentName) {
  /** Starts the name of a field that an operator adds for itself. */
  private static final String INTERNAL_PREFIX = "$";

  private static final JsonFactory JSON = new JsonFactory();
  private static final int ABBREVIATED_LENGTH = 256;

  /** Sends the failed rows, if there are any, to {@code sink}. */
  public void reportFailures(Schema schema, Rows rows, Failures failures, ErrorSink sink) {
    if (!failures.isEmpty()) {
      sink.emitErrors(createErrors(schema, rows, failures));
    }
  }

  /** Returns one row of {@link ErrorSink#SCHEMA} for each failed row, in row order. */
  public Batch createErrors(Schema schema, Rows rows, Failures failures) {
    int[] failedRows = failures.getFailedRows();
    Rows failed = rows.select(failedRows, failedRows.length);
    BatchBuilder errors = new BatchBuilder(ErrorSink.SCHEMA);
    for (int index = 0; index < failedRows.length; index++) {
      String code = String.valueOf(failures.getCode(failedRows[index]));
      String input = formatRow(schema, failed, index);
      rows.getArena().countString(input);
      errors.addRow(List.of(componentName, code, input));
    }
    return errors.build();
  }

  /**
   * Returns the columns of {@code row} that are present, as a JSON object. If they have more
   * characters than an event may have, each string is abbreviated, so that the text fits a log.
   */
  public static String formatRow(Schema schema, Rows rows, int row) {
    boolean isAbbreviated = countCharacters(schema, rows, row) > BatchSizes.MAX_EVENT_CHARACTERS;
    StringWriter text = new StringWriter();
    try (JsonGenerator json = JSON.createGenerator(text)) {
      json.writeStartObject();
      for (int index = 0; index < schema.size(); index++) {
        if (rows.hasColumn(index) && !schema.getField(index).name().startsWith(INTERNAL_PREFIX)) {
          Field field = schema.getField(index);
          Object value = rows.getColumn(index).getObject(row);
          if (isAbbreviated && value instanceof String string) {
            value = abbreviateString(string);
          }
          json.writeFieldName(field.name());
          if (value instanceof BigDecimal decimal) {
            json.writeNumber(decimal.toPlainString());
            continue;
          }
          json.writeObject(
              value != null && field.type().isTimestamp()
                  ? ValueText.formatValue(field.type(), value)
                  : value);
        }
      }
      json.writeEndObject();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return text.toString();
  }

  private static long countCharacters(Schema schema, Rows rows, int row) {
    long count = 0;
    for (int index = 0; index < schema.size(); index++) {
      if (rows.hasColumn(index) && rows.getColumn(index).getObject(row) instanceof String string) {
        count += string.length();
      }
    }
    return count;
  }

  private static String abbreviateString(String string) {
    if (string.length() <= ABBREVIATED_LENGTH) {
      return string;
    }
    boolean splitsPair = Character.isLowSurrogate(string.charAt(ABBREVIATED_LENGTH));
    return string.substring(0, ABBREVIATED_LENGTH - (splitsPair ? 1 : 0)) + "...";
  }
}
