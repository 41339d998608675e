package io.sealflow.operators.keyed;

import io.sealflow.api.Field;
import io.sealflow.api.Schema;
import io.sealflow.model.Signature;
import io.sealflow.operators.ErrorReporter;
import io.sealflow.operators.row.Rows;
import io.sealflow.protocol.batch.Batch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The effective gate of a component.
 *
 * @param fields optional if they are optional in any input, and with the coarsest precision
 * @param inputColumns for each input, the index of each field
 * @param roundedFields the indexes of the fields that have a finer precision in some input
 */
public record Gate(List<Field> fields, List<int[]> inputColumns, List<Integer> roundedFields) {
  public static Gate of(Signature signature) {
    List<String> names = signature.getEffectiveGate();
    List<Schema> schemas = signature.inputs().stream().map(Signature.Input::schema).toList();
    List<Field> fields = new ArrayList<>();
    for (String name : names) {
      List<Field> variants =
          schemas.stream().map(schema -> schema.getField(schema.requireIndex(name))).toList();
      fields.add(
          variants
              .getFirst()
              .withType(signature.getComparedType(name))
              .withOptional(variants.stream().anyMatch(Field::optional)));
    }
    return new Gate(
        fields,
        schemas.stream()
            .map(schema -> names.stream().mapToInt(schema::requireIndex).toArray())
            .toList(),
        names.stream().filter(signature::hasMixedPrecisions).map(names::indexOf).toList());
  }

  public Schema getSchema() {
    return new Schema(fields);
  }

  public BitSet getColumns(int input) {
    BitSet columns = new BitSet();
    Arrays.stream(inputColumns.get(input)).forEach(columns::set);
    return columns;
  }

  public Rows getKeys(int input, Rows rows) {
    Rows keys = rows.project(inputColumns.get(input));
    for (int index : roundedFields) {
      keys = keys.roundToMillis(index);
    }
    return keys;
  }

  /** As {@link #formatKey(Rows, int)}. A sliding aggregate appends its window fields later. */
  String formatKey(int input, Rows rows, int row) {
    int absentIndex = rows.getColumnCount();
    int[] columns =
        Arrays.stream(inputColumns.get(input)).map(index -> Math.min(index, absentIndex)).toArray();
    return formatKey(rows.slice(row, row + 1).appendColumn(null).project(columns), 0);
  }

  /**
   * Returns a JSON object of the leading columns of {@code keys}. It omits times, so that a key's
   * share of the rows is not divided among its windows.
   */
  String formatKey(Rows keys, int row) {
    int[] columns =
        IntStream.range(0, fields.size())
            .map(index -> fields.get(index).type().isTimestamp() ? keys.getColumnCount() : index)
            .toArray();
    return ErrorReporter.formatRow(
        getSchema(), keys.slice(row, row + 1).appendColumn(null).project(columns), 0);
  }

  /** Returns {@code keys} as rows of the first input whose other columns are absent. */
  public Rows expandKeys(Batch keys, int columnCount) {
    int[] sources = new int[columnCount];
    Arrays.fill(sources, fields.size());
    for (int index = 0; index < fields.size(); index++) {
      sources[inputColumns.getFirst()[index]] = index;
    }
    return Rows.of(keys).appendColumn(null).project(sources);
  }
}
