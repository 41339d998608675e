package io.sealflow.plan;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The sink that lists an ordered component's input records in processing order. A row has the index
 * of its input, then the fields of every input as {@code index.field}, null for the other inputs.
 */
public final class RecordedOrder {
  /** Follows the component's name in the name of the sink. */
  public static final String SINK_SUFFIX = ".$order";

  private RecordedOrder() {}

  public static Schema getSchema(Component component) {
    List<Field> fields = new ArrayList<>(List.of(Field.of("$input", FieldType.INT64)));
    for (int input = 0; input < component.getInputs().size(); input++) {
      for (Field field : component.getInputs().get(input).schema().fields()) {
        fields.add(field.withName(input + "." + field.name()).withOptional(true));
      }
    }
    return new Schema(fields);
  }

  /** Returns the sink's rows for {@code records}, which have all fields of the input. */
  public static Batch createRows(Component component, int input, Batch records) {
    long[] inputIndexes = new long[records.rowCount()];
    Arrays.fill(inputIndexes, input);
    long[] zeros = new long[records.rowCount()];
    boolean[] nulls = new boolean[records.rowCount()];
    Arrays.fill(nulls, true);
    List<Column> columns = new ArrayList<>(List.of(Column.of(FieldType.INT64, inputIndexes)));
    for (int other = 0; other < component.getInputs().size(); other++) {
      if (other == input) {
        columns.addAll(records.columns());
        continue;
      }
      for (Field field : component.getInputs().get(other).schema().fields()) {
        boolean isString = field.type() == FieldType.STRING;
        String[] dictionary = isString ? new String[] {""} : Column.NO_DICTIONARY;
        columns.add(new Column(field.type(), zeros, nulls, dictionary));
      }
    }
    return new Batch(records.rowCount(), columns);
  }
}
