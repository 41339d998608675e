package io.sealflow.operators.custom;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.LongSlot;
import io.sealflow.api.Output;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import io.sealflow.operators.Fixtures;
import io.sealflow.operators.OperatorOptions;
import io.sealflow.operators.OperatorOutput;
import io.sealflow.operators.factory.Operators;
import io.sealflow.operators.row.Rows;
import io.sealflow.protocol.batch.Batch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The output of a chunk's callbacks does not accumulate in the heap. */
public class CustomFanOutTest {
  private static final int RECORD_COUNT = 200;
  private static final int ROWS_PER_RECORD = 5000;

  /** Emits consecutive numbers. */
  public static final class Numbers implements Component {
    private Output output;
    private LongSlot nextNumber;

    @Override
    public void configure(Configuration configuration) {
      output = configuration.getOutput("out");
      nextNumber = configuration.declareLong();
    }

    @Override
    public void onRecord(Row row, State state) {
      long first = state.getLong(nextNumber);
      for (long number = first; number < first + ROWS_PER_RECORD; number++) {
        output.setLong(output.getField("number"), number).emit();
      }
      state.setLong(nextNumber, first + ROWS_PER_RECORD);
    }
  }

  private record Collector(List<Batch> batches) implements OperatorOutput {
    @Override
    public void emit(int output, Batch rows) {
      batches.add(rows);
    }

    @Override
    public void emitErrors(Batch errors) {
      throw new AssertionError(errors.getRow(0));
    }
  }

  @Test
  void largeOutputLeavesInBoundedBatchesAndInOrder() {
    var component =
        Fixtures.loadComponent(
            """
            {type: custom, class: %s, inputs: {events: events}, outputs: {out: {number: int64}},
             paths: [{from: events, to: out, label: OW, gate: [name]}]}"""
                .formatted(Numbers.class.getName()));
    Batch records =
        Fixtures.createBatch(
            component.getInputs().getFirst().schema(),
            Collections.nCopies(RECORD_COUNT, Fixtures.createRow(0, "key", 1, null, 0, 0)));
    List<Batch> batches = new ArrayList<>();

    Operators.createFactory(component, getClass().getClassLoader())
        .createOperator(OperatorOptions.DEFAULT, new Collector(batches))
        .process(0, Rows.of(records));

    assertThat(batches).extracting(Batch::rowCount).allMatch(rowCount -> rowCount < 200_000);
    assertThat(
            batches.stream()
                .flatMapToLong(
                    batch -> Arrays.stream(batch.getColumn(0).values(), 0, batch.rowCount()))
                .toArray())
        .isEqualTo(LongStream.range(0, RECORD_COUNT * ROWS_PER_RECORD).toArray());
  }
}
