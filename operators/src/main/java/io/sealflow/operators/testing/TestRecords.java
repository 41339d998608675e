package io.sealflow.operators.testing;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.model.Source;
import io.sealflow.operators.factory.Operators;
import io.sealflow.operators.row.Rows;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.ColumnBuilder;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Turns the values that a test passes to a {@link ComponentHarness} into rows. */
final class TestRecords {
  private TestRecords() {}

  /** An omitted field is null if it is optional, and otherwise 0, false or "". */
  static Rows createRow(Schema schema, Map<String, ?> values) {
    BatchBuilder builder = new BatchBuilder(schema);
    for (int index = 0; index < schema.size(); index++) {
      Field field = schema.getField(index);
      ColumnBuilder column = builder.getColumn(index);
      Object value = values.get(field.name());
      if (value != null || field.optional()) {
        column.addObject(value);
      } else if (field.type() == FieldType.STRING) {
        column.addString("");
      } else {
        column.addLong(0);
      }
    }
    builder.endRow();
    return Rows.of(builder.build());
  }

  /** Returns {@code values} with those derived fields of {@code source} that they omit. */
  static Map<String, ?> addDerivedFields(Source source, Map<String, ?> values) {
    Rows row =
        Operators.createDerivedFields(source)
            .apply(
                0,
                createRow(source.sentSchema(), values),
                errors -> {
                  throw new IllegalArgumentException(
                      "a derived field of '%s' fails: %s"
                          .formatted(source.name(), errors.getRow(0)));
                })
            .rows();
    Map<String, @Nullable Object> completed = new HashMap<>();
    for (int index = source.sentSchema().size(); index < source.schema().size(); index++) {
      completed.put(source.schema().getField(index).name(), row.getColumn(index).getObject(0));
    }
    completed.putAll(values);
    return completed;
  }
}
