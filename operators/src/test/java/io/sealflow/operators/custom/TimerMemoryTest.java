package io.sealflow.operators.custom;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.InputField;
import io.sealflow.api.Output;
import io.sealflow.api.Row;
import io.sealflow.api.Schema;
import io.sealflow.api.State;
import io.sealflow.operators.Fixtures;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.testing.ComponentHarness;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The memory of the timer queue follows the pending timers. */
public class TimerMemoryTest {
  /** Sets a timer for a record without an amount, and clears the state for one with an amount. */
  public static final class Timeouts implements Component {
    private InputField amount;
    private Output output;

    @Override
    public void configure(Configuration configuration) {
      configuration.enableTimers();
      amount = configuration.getInput("events").getField("amount");
      output = configuration.getOutput("out");
    }

    @Override
    public void onRecord(Row row, State state) {
      if (row.isNull(amount)) {
        state.setTimer(Fixtures.HOUR);
      } else {
        state.clear();
      }
    }

    @Override
    public void onTimer(long timeMillis, State state) {
      output.emit();
    }
  }

  private static final String DEFINITION =
      """
      {type: custom, class: %s, inputs: {events: events}, outputs: {out: {name: {type: string, optional: true}}},
       order_by: [time], release: prefix, paths: [{from: events, to: out, label: OW, gate: [name], preserves: [name]}]}"""
          .formatted(Timeouts.class.getName());

  private final ComponentHarness harness = Fixtures.createHarness(DEFINITION);

  @Test
  void clearedTimersLeaveTheQueue() {
    harness.sendRecord("events", Map.of("name", "pending"));
    for (int index = 0; index < 50_000; index++) {
      harness.sendRecord("events", Map.of("name", "key " + index));
      harness.sendRecord("events", Map.of("name", "key " + index, "amount", 1L));
    }
    // A call takes up to 4,096 entries from the queue.
    int callCount = 1;
    while (!harness.getOperator().advanceTime(2 * Fixtures.HOUR)) {
      callCount++;
    }
    assertThat(callCount).isLessThanOrEqualTo(2);
    assertThat(harness.getOutput("out")).containsExactly(Map.of("name", "pending"));
  }

  @Test
  void timerDoesNotRetainOtherKeysOfItsBatch() {
    WeakReference<String> otherKey = sendBatchWithOtherKey();
    harness.sendRecord("events", Map.of("name", "later", "amount", 1L));
    ManagementFactory.getMemoryMXBean().gc();
    assertThat(otherKey.get()).isNull();
    assertThat(harness.advanceTime(2 * Fixtures.HOUR).getOutput("out"))
        .containsExactly(Map.of("name", "pending"));
  }

  private WeakReference<String> sendBatchWithOtherKey() {
    String otherKey = "other".repeat(2);
    Schema schema = Fixtures.loadComponent(DEFINITION).getInputs().getFirst().schema();
    harness
        .getOperator()
        .process(
            0,
            Rows.of(
                Fixtures.createBatch(
                    schema,
                    List.of(
                        Fixtures.createRow(0, "pending", null, null, 0, 0),
                        Fixtures.createRow(0, otherKey, 1, null, 0, 0)))));
    return new WeakReference<>(otherKey);
  }
}
