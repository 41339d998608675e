package io.sealflow.plan;

import io.sealflow.api.FieldType;
import io.sealflow.model.Component;
import io.sealflow.model.LookupTable;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.NamedExpression;
import io.sealflow.model.expression.ScalarFunction;
import io.sealflow.model.table.TableColumn;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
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

  /** By field name, the most characters that it has from constants in any stream so far. */
  private final Map<String, Long> fieldLengths = new HashMap<>();

  /**
   * By field name, the columns of lookup tables that {@link #fieldLengths} does not include yet.
   */
  private final Map<String, List<LongSupplier>> unmeasuredColumns = new HashMap<>();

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
        case Component.Lookup lookup -> limit.addTable(lookup.table());
        case null, default -> {}
      }
    }
    return limit.rowCharacterCount <= NEGLIGIBLE_ROW_CHARACTERS
        ? 0
        : (int) Math.max(1, MAX_COMPUTED_CHARACTERS / limit.rowCharacterCount);
  }

  private void addTable(LookupTable table) {
    for (int index = 0; index < table.schema().size(); index++) {
      TableColumn column = table.columns().get(index);
      unmeasuredColumns
          .computeIfAbsent(table.schema().getField(index).name(), _ -> new ArrayList<>())
          .add(
              () ->
                  IntStream.range(0, table.rowCount())
                      .mapToLong(
                          row -> column.getObject(row) instanceof String text ? text.length() : 0)
                      .max()
                      .orElse(0));
    }
  }

  private void addFields(List<NamedExpression> fields) {
    for (NamedExpression field : fields) {
      if (!(field.expression() instanceof Expression.FieldReference reference
          && reference.field().name().equals(field.name()))) {
        fieldLengths.merge(field.name(), addExpression(field.expression()), Math::max);
      }
    }
  }

  /** Counts the strings that {@code expression} creates, and returns the length of its value. */
  private long addExpression(Expression expression) {
    long[] lengths = expression.getOperands().stream().mapToLong(this::addExpression).toArray();
    if (expression.type() != FieldType.STRING) {
      return 0;
    }
    return switch (expression) {
      case Expression.Literal literal -> literal.value() instanceof String text ? text.length() : 0;
      case Expression.FieldReference reference -> measureField(reference.field().name());
      // Its literals include the rules of its time zone.
      case Expression.Call call when call.function() == ScalarFunction.DATE_FORMAT -> 0;
      case Expression.Call _ -> {
        long length = Math.min(MAX_COMPUTED_CHARACTERS, LongStream.of(lengths).sum());
        rowCharacterCount += length;
        yield length;
      }
      default -> LongStream.of(lengths).max().orElse(0);
    };
  }

  /** Reads all values of a table's column, so it runs only for those that an expression uses. */
  private long measureField(String name) {
    for (LongSupplier column : unmeasuredColumns.getOrDefault(name, List.of())) {
      fieldLengths.merge(name, column.getAsLong(), Math::max);
    }
    unmeasuredColumns.remove(name);
    return fieldLengths.getOrDefault(name, 0L);
  }
}
