package io.sealflow.plan;

import io.sealflow.api.FieldType;
import io.sealflow.model.Component;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.NamedExpression;
import io.sealflow.model.expression.ScalarFunction;
import io.sealflow.model.table.TableColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Limits the rows of a log entry by the characters that inline components compute for each row from
 * literals and lookup tables. An entry is evaluated as a whole, so its stored size does not bound
 * that memory.
 */
public final class EntryRowLimit {
  private static final long MAX_COMPUTED_CHARACTERS = 8 << 20;

  /** Rows that add at most this many characters are within the other limits of an entry. */
  private static final long NEGLIGIBLE_ROW_CHARACTERS = 1 << 10;

  /** The columns of lookup tables that {@link #fieldLength} does not include yet. */
  private final List<Component.Lookup> unmeasuredLookups = new ArrayList<>();

  /** The most characters from constants in any field so far. */
  private long fieldLength;

  private long rowCharacterCount;

  private EntryRowLimit() {}

  /** Returns the greatest row count of an entry of {@code origin}, or 0 if it needs no limit. */
  public static int computeRowLimit(StreamGraph graph, String origin) {
    if (!graph.getPipeline().rules().isAtLeast(RuleVersion.V5)) {
      return 0;
    }
    EntryRowLimit limit = new EntryRowLimit();
    graph.getPipeline().sources().stream()
        .filter(source -> source.name().equals(origin))
        .forEach(source -> limit.addFields(source.derived()));
    for (String stream : graph.getDerivedStreams(origin)) {
      switch (graph.findInline(stream)) {
        case Component.Mapping mapping -> limit.addFields(mapping.fields());
        case Component.Filter filter -> limit.addExpression(filter.where());
        case Component.Lookup lookup -> limit.unmeasuredLookups.add(lookup);
        case null, default -> {}
      }
    }
    return limit.rowCharacterCount <= NEGLIGIBLE_ROW_CHARACTERS
        ? 0
        : (int) Math.max(1, MAX_COMPUTED_CHARACTERS / limit.rowCharacterCount);
  }

  private void addFields(List<NamedExpression> fields) {
    long length =
        fields.stream().mapToLong(field -> addExpression(field.expression())).max().orElse(0);
    fieldLength = Math.max(fieldLength, length);
  }

  /** Counts the strings that {@code expression} creates, and returns the length of its value. */
  private long addExpression(Expression expression) {
    if (expression instanceof Expression.Literal literal) {
      return literal.value() instanceof String text ? text.length() : 0;
    }
    boolean isString = expression.type() == FieldType.STRING;
    if (expression instanceof Expression.FieldReference) {
      return isString ? fieldLength : 0;
    }
    // The literals of date_format include the rules of its time zone.
    boolean createsString =
        isString
            && expression instanceof Expression.Call call
            && call.function() != ScalarFunction.DATE_FORMAT;
    if (createsString) {
      measureLookups();
    }
    long[] lengths = expression.getOperands().stream().mapToLong(this::addExpression).toArray();
    if (createsString) {
      long length = Math.min(MAX_COMPUTED_CHARACTERS, LongStream.of(lengths).sum());
      rowCharacterCount += length;
      return length;
    }
    return isString && !(expression instanceof Expression.Call)
        ? LongStream.of(lengths).max().orElse(0)
        : 0;
  }

  /** Reads all strings of the tables, so it runs only if a function can copy them. */
  private void measureLookups() {
    for (Component.Lookup lookup : unmeasuredLookups) {
      for (int field = 0; field < lookup.table().schema().size(); field++) {
        TableColumn column = lookup.table().columns().get(field);
        boolean isString = lookup.table().schema().getField(field).type() == FieldType.STRING;
        for (int row = 0; isString && row < lookup.table().rowCount(); row++) {
          if (column.getObject(row) instanceof String text) {
            fieldLength = Math.max(fieldLength, text.length());
          }
        }
      }
    }
    unmeasuredLookups.clear();
  }
}
