package io.sealflow.engine.shard;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.operators.RecordVersions;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/** Converts the stored batches of one section to the columns of their new owner. */
final class StoredRows {
  private final List<String> storedFields;
  private final List<Field> fields;
  private final long inheritedVersion;

  /**
   * Creates a converter to {@code fields}.
   *
   * @param readFields those of {@code fields} that a reader of the stored rows needs
   * @param inheritedVersion the record version, if {@code storedFields} lack it
   */
  StoredRows(
      List<String> storedFields,
      List<Field> fields,
      Collection<String> readFields,
      long inheritedVersion) {
    this.inheritedVersion = inheritedVersion;
    this.storedFields = storedFields;
    this.fields = fields;
    for (Field field : fields) {
      if (readFields.contains(field.name())
          && !field.optional()
          && !field.equals(RecordVersions.FIELD)
          && !storedFields.contains(field.name())) {
        throw new IllegalArgumentException(
            "the stored rows " + storedFields + " lack the required field '" + field.name() + "'");
      }
    }
  }

  Batch convertFields(Batch stored) {
    List<Column> columns = new ArrayList<>();
    for (Field field : fields) {
      int column = storedFields.indexOf(field.name());
      // A replacement may change the type of a field that only breaks ties.
      if (column >= 0 && stored.getColumn(column).type() == field.type()) {
        columns.add(stored.getColumn(column));
      } else if (field.equals(RecordVersions.FIELD)) {
        columns.add(RecordVersions.createColumn(inheritedVersion, stored.rowCount()));
      } else {
        columns.add(createMissingColumn(field, stored.rowCount()));
      }
    }
    return new Batch(stored.rowCount(), columns);
  }

  /**
   * Returns nulls, or zeros for a required field that only other readers of a shared buffer need.
   */
  static Column createMissingColumn(Field field, int rowCount) {
    boolean[] nulls = new boolean[rowCount];
    Arrays.fill(nulls, true);
    return new Column(
        field.type(),
        new long[rowCount],
        field.optional() ? nulls : null,
        field.type() == FieldType.STRING ? new String[] {""} : Column.NO_DICTIONARY);
  }
}
