package io.sealflow.engine.shard;

import io.sealflow.operators.OperatorFactory;
import io.sealflow.operators.StatefulOperator;
import io.sealflow.operators.keyed.KeySampler;
import io.sealflow.operators.row.Rows;
import io.sealflow.protocol.batch.Batch;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;

/** Creates the routes that pass the arriving batches of one task to its {@link KeySampler}. */
record KeySamplers(KeySampler sampler, StatefulOperator operator, OperatorFactory factory) {
  /** Returns the route for the records of {@code member}, which arrive in {@code layout}. */
  Consumer<Batch> createRecordRoute(Member member, Layout layout) {
    List<String> fields =
        member.getSchema().getNames().stream()
            .filter(factory.getGateFields()::contains)
            .filter(layout.fields()::contains)
            .toList();
    InputPort port =
        new InputPort(member, layout, layout.getMaskBits(List.of(member.input().stream())), fields);
    return batch ->
        sampler.addRows(
            batch.rowCount(),
            row -> {
              Rows rows = port.selectRows(batch.slice(row, row + 1));
              return rows.getRowCount() == 0
                  ? null
                  : operator.formatKey(member.input().index(), rows);
            });
  }

  Consumer<Batch> createPartialRoute() {
    OptionalInt countColumn = factory.createCombiner().orElseThrow().findCountColumn();
    if (countColumn.isEmpty()) {
      return _ -> sampler.addUncountedRows();
    }
    return batch ->
        sampler.addCombinedRows(
            batch.rowCount(),
            batch.getColumn(countColumn.getAsInt()).values(),
            row -> operator.formatPartialKey(Rows.of(batch), row));
  }
}
