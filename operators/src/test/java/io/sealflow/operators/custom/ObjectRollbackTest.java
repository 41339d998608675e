package io.sealflow.operators.custom;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Codec;
import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.InputField;
import io.sealflow.api.ObjectSlot;
import io.sealflow.api.Output;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import io.sealflow.operators.Fixtures;
import io.sealflow.operators.testing.ComponentHarness;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

public class ObjectRollbackTest {
  private static final int LARGE_LENGTH = 20_000;
  private static final AtomicInteger LARGE_WRITE_COUNT = new AtomicInteger();

  /** Appends each name to a stored text, emits its length, and then fails as the name says. */
  public static class Appender implements Component, Codec<StringBuilder> {
    private InputField name;
    private ObjectSlot<StringBuilder> text;
    private Output out;

    @Override
    public void configure(Configuration configuration) {
      name = configuration.getInput("events").getField("name");
      text = configuration.declareObject(this);
      out = configuration.getOutput("out");
    }

    @Override
    public void onRecord(Row row, State state) {
      String command = row.getString(name);
      state.setObject(
          text,
          Objects.requireNonNullElseGet(state.getObject(text), StringBuilder::new).append(command));
      out.setLong(out.getField("value"), state.getObject(text).length()).emit();
      if (command.endsWith("clear")) {
        state.clear();
      } else if (command.endsWith("replace")) {
        state.setObject(text, new StringBuilder());
        state.getObject(text).append("other");
      }
      if (command.startsWith("fail")) {
        throw new IllegalStateException("planted");
      }
    }

    @Override
    public void write(StringBuilder value, DataOutput output) throws IOException {
      if (value.length() >= LARGE_LENGTH) {
        LARGE_WRITE_COUNT.incrementAndGet();
      }
      output.writeUTF(value.toString());
    }

    @Override
    public StringBuilder read(DataInput input) throws IOException {
      return new StringBuilder(input.readUTF());
    }
  }

  private final ComponentHarness harness =
      Fixtures.createHarness(
          """
          {type: custom, class: %s, inputs: {events: events}, outputs: {out: {value: int64}},
          paths: [{from: events, to: out, label: OW, gate: [key]}]}"""
              .formatted(Appender.class.getName()));

  @Test
  void failedCallbackLeavesNoChangeInAStoredObject() {
    List.of("fail", "a", "fail", "b", "fail after clear", "c", "fail after replace", "d")
        .forEach(this::sendName);

    assertThat(harness.getErrors()).hasSize(4);
    assertThat(harness.getOutput("out"))
        .map(row -> row.get("value"))
        .containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void largeObjectIsRestoredWithoutBeingEncodedForEachRecord() {
    List.of("x".repeat(LARGE_LENGTH), "a").forEach(this::sendName);
    harness.restartComponent();
    LARGE_WRITE_COUNT.set(0);
    long startNanos = System.nanoTime();
    for (int count = 0; count < 1000; count++) {
      sendName("a");
    }
    // The log of these records fills five snapshots. Each further one needs 10 ms of callbacks.
    int maxTimedCount = (int) ((System.nanoTime() - startNanos) / 10_000_000);
    assertThat(LARGE_WRITE_COUNT).hasValueLessThanOrEqualTo(5 + maxTimedCount).hasValueLessThan(50);

    List.of("fail", "b").forEach(this::sendName);
    assertThat(harness.getOutput("out").getLast()).containsEntry("value", LARGE_LENGTH + 1002L);
    List.of("clear", "a", "fail", "b").forEach(this::sendName);
    assertThat(harness.getOutput("out").getLast()).containsEntry("value", 2L);
  }

  private void sendName(String name) {
    harness.sendRecord("events", Map.of("key", 1, "name", name));
  }
}
