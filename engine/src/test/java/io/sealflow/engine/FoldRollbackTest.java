package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Codec;
import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.InputField;
import io.sealflow.api.ObjectSlot;
import io.sealflow.api.Output;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class FoldRollbackTest {
  /**
   * Appends {@code |value|} characters to a stored text, and then fails for a repeated negative
   * value.
   */
  public static final class TextLength implements Component, Codec<StringBuilder> {
    private InputField value;
    private ObjectSlot<StringBuilder> text;
    private Output output;

    @Override
    public void configure(Configuration configuration) {
      value = configuration.getInput("in").getField("value");
      text = configuration.declareObject(this);
      output = configuration.getOutput("out");
    }

    @Override
    public void onRecord(Row row, State state) {
      int count = (int) row.getLong(value);
      boolean isRepeated = count < 0 && getText(state).indexOf("-") >= 0;
      state.setObject(text, getText(state).repeat(count < 0 ? '-' : 'x', Math.abs(count)));
      if (isRepeated) {
        throw new IllegalArgumentException("value " + count + " is repeated");
      }
    }

    @Override
    public void onClose(State state) {
      output.setLong(output.getField("total"), getText(state).length()).emit();
    }

    private StringBuilder getText(State state) {
      return Objects.requireNonNullElseGet(state.getObject(text), StringBuilder::new);
    }

    @Override
    public void write(StringBuilder stored, DataOutput target) throws IOException {
      target.writeInt(stored.length());
      target.writeBytes(stored.toString());
    }

    @Override
    public StringBuilder read(DataInput input) throws IOException {
      byte[] bytes = new byte[input.readInt()];
      input.readFully(bytes);
      return new StringBuilder(new String(bytes, StandardCharsets.US_ASCII));
    }
  }

  @Test
  void replicasOfAFoldUndoFailedChangesOfAGrowingObject() {
    PipelineFixture test =
        new PipelineFixture(
            """
            components:
              lengths:
                type: custom
                class: %s
                inputs: {in: events}
                outputs: {out: {total: int64}}
                paths: [{from: in, to: out, label: OW, gate: [key, hour], final: true, commutative: true}]
            sinks: [lengths.out]
            """
                .formatted(TextLength.class.getName()));
    for (int index = 0; index < 100; index++) {
      test.append("events", 0, 1, 1000);
      test.append("events", 0, 1, -1);
    }
    test.pipeline.finish();

    assertThat(test.pipeline.findDivergentOutputs()).isEmpty();
    assertThat(test.drainAndRead("errors")).hasSize(99);
    assertThat(test.drainAndRead("lengths.out"))
        .containsExactly(PipelineFixture.createRow(100_001));
  }
}
