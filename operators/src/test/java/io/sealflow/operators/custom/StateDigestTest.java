package io.sealflow.operators.custom;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.sealflow.api.Codec;
import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.InputField;
import io.sealflow.api.LongArraySlot;
import io.sealflow.api.MapSlot;
import io.sealflow.api.ObjectSlot;
import io.sealflow.api.Output;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import io.sealflow.model.Component.Custom;
import io.sealflow.operators.Fixtures;
import io.sealflow.operators.OperatorFactory;
import io.sealflow.operators.OperatorOptions;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.operators.testing.ComponentHarness;
import io.sealflow.protocol.engine.CallbackPolicy;
import io.sealflow.protocol.engine.PoisonRecordException;
import io.sealflow.protocol.id.PoisonRecord;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ObjLongConsumer;
import java.util.function.ToLongFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

public class StateDigestTest {
  /** Sums amounts in the kind of slot that its parameter names, and overflows the stack at 3. */
  public static final class Summer implements Component {
    private InputField amount;
    private Output out;
    private ToLongFunction<State> reader;
    private ObjLongConsumer<State> writer;

    @Override
    public void configure(Configuration configuration) {
      amount = configuration.getInput("events").getField("amount");
      out = configuration.getOutput("out");
      Object kind = configuration.getParameters().get("slot");
      if (kind.equals("string")) {
        ObjectSlot<String> slot = configuration.declareObject(Codec.STRING);
        reader = state -> Long.parseLong(Objects.requireNonNullElse(state.getObject(slot), "0"));
        writer = (state, sum) -> state.setObject(slot, String.valueOf(sum));
      } else if (kind.equals("map")) {
        MapSlot<String, Long> slot =
            configuration.declareMap("sums", Codec.STRING, StateLayout.LONG_CODEC);
        reader = state -> Objects.requireNonNullElse(state.getMap(slot).get("sum"), 0L);
        writer = (state, sum) -> state.getMap(slot).put("sum", sum);
      } else if (kind.equals("object")) {
        ObjectSlot<Long> slot = configuration.declareObject(StateLayout.LONG_CODEC);
        reader = state -> Objects.requireNonNullElse(state.getObject(slot), 0L);
        writer = (state, sum) -> state.setObject(slot, sum);
      } else {
        LongArraySlot slot = configuration.declareLongArray(kind.equals("words") ? 1 : 100);
        reader = state -> state.getLong(slot, 0);
        writer = (state, sum) -> state.setLong(slot, 0, sum);
      }
    }

    @Override
    public void onRecord(Row row, State state) {
      long sum = reader.applyAsLong(state) + row.getLong(amount);
      writer.accept(state, sum);
      if (sum == 3) {
        state.clear();
        throw new StackOverflowError();
      }
      out.setLong(out.getField("total"), sum).emit();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "words, OW",
    "array, OW",
    "string, OW",
    "object, OW",
    "map, OW",
    "words, OR",
    "object, OR"
  })
  void equalRecordsAreSkippedOnlyInTheFailingState(String slotKind, String label) {
    PoisonRecord record =
        catchThrowableOfType(
                PoisonRecordException.class, () -> sendAmounts(slotKind, label, List.of()))
            .getRecord();

    ComponentHarness harness = sendAmounts(slotKind, label, List.of(record));

    assertThat(harness.getOutput("out"))
        .map(row -> row.get("total"))
        .containsExactly(1L, 2L, 4L, 5L);
    assertThat(harness.getErrors()).hasSize(2);
  }

  private static ComponentHarness sendAmounts(
      String slotKind, String label, List<PoisonRecord> skippedRecords) {
    Custom definition =
        (Custom)
            Fixtures.loadComponent(
                """
                {type: custom, class: %s, parameters: {slot: %s}, inputs: {events: events},
                outputs: {out: {total: int64}}, paths: [{from: events, to: out, label: %s, gate: [key]}]}"""
                    .formatted(Summer.class.getName(), slotKind, label));
    OperatorFactory factory =
        CustomFactory.load(definition, Summer.class.getClassLoader())
            .withCallbackPolicy(new CallbackPolicy(null, skippedRecords, null, _ -> {}));
    ComponentHarness harness =
        new ComponentHarness(
            definition.signature(),
            output -> factory.createOperator(OperatorOptions.DEFAULT, output));
    List.of(1, 1, 1, 1, 2, 1)
        .forEach(
            amount -> harness.sendRecord("events", Map.of("amount", amount)).restartComponent());
    return harness;
  }
}
