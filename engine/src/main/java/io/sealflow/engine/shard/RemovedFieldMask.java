package io.sealflow.engine.shard;

import io.sealflow.api.Schema;
import io.sealflow.engine.batch.Batches;
import io.sealflow.operators.RecordVersions;
import io.sealflow.operators.Versioned;
import io.sealflow.plan.RemovedFields;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Replaces the {@link RemovedFields} of each row by a constant before the row is sorted, so that
 * they break ties only between the rows of the versions that use them, as the rules before V4
 * require.
 */
record RemovedFieldMask(
    Versioned<List<String>> removedFields, Schema schema, Layout layout, Consumer<Batch> target)
    implements Consumer<Batch> {
  /** Returns a consumer that passes batches with {@code layout} to {@code buffer}. */
  static Consumer<Batch> createRoute(RecordVersions versions, BufferedInput buffer, Layout layout) {
    // A task with earlier definitions does not share its buffer.
    Member member = buffer.getFirstMember();
    var fields = RemovedFields.findFields(versions, member.runner().getTask(), member.input());
    return fields.getCurrent().isEmpty() || member.runner().comparesUnreadFields()
        ? buffer::accept
        : new RemovedFieldMask(fields, member.getSchema(), layout, buffer::accept);
  }

  @Override
  public void accept(Batch batch) {
    long[] versions = batch.getColumn(layout.requireColumn(RecordVersions.FIELD.name())).values();
    for (List<String> fields : removedFields.values().stream().distinct().toList()) {
      int[] rows =
          IntStream.range(0, batch.rowCount())
              .filter(row -> removedFields.getValue(versions[row]).equals(fields))
              .toArray();
      if (rows.length > 0) {
        List<Column> columns = new ArrayList<>(Batches.select(batch, rows).columns());
        for (String field : fields) {
          columns.set(
              layout.requireColumn(field),
              StoredRows.createMissingColumn(
                  schema.getField(schema.requireIndex(field)), rows.length));
        }
        target.accept(new Batch(rows.length, columns));
      }
    }
  }
}
