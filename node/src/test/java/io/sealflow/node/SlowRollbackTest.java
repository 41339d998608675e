package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Codec;
import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.InputField;
import io.sealflow.api.ObjectSlot;
import io.sealflow.api.Output;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.topology.Bundle;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Failed callbacks that are slow to undo return to the event loop, and change no output. */
class SlowRollbackTest extends PoisonFixture {
  private static final int OBJECT_BYTES = 1 << 20;
  private static final int RECORD_COUNT = 200;
  private static final AtomicInteger DECODE_COUNT = new AtomicInteger();
  private static final AtomicInteger BLOCKING_DECODE_COUNT = new AtomicInteger();

  /** Counts records in a large object, and then fails if the id is odd. */
  public static final class EvenCounter implements Component, Codec<byte[]> {
    private InputField id;
    private ObjectSlot<byte[]> slot;
    private Output out;
    private boolean isFold;

    @Override
    public void configure(Configuration configuration) {
      id = configuration.getInput("events").getField("id");
      slot = configuration.declareObject(this);
      out = configuration.getOutput("out");
      isFold = String.valueOf(configuration.getParameters().get("placement")).endsWith("FOLD");
    }

    @Override
    public void onRecord(Row row, State state) {
      if (state.isNew()) {
        state.setObject(slot, new byte[OBJECT_BYTES]);
      }
      ByteBuffer count = ByteBuffer.wrap(state.getObject(slot));
      count.putLong(0, count.getLong(0) + 1);
      if (row.getLong(id) % 2 == 1) {
        throw new IllegalArgumentException("id is odd");
      }
      if (!isFold) {
        onClose(state);
      }
    }

    @Override
    public void onClose(State state) {
      out.setLong(out.getField("id"), 0).setLong(out.getField("release"), 0);
      out.setLong(out.getField("number"), ByteBuffer.wrap(state.getObject(slot)).getLong(0)).emit();
    }

    @Override
    public void write(byte[] value, DataOutput output) throws IOException {
      output.write(value);
    }

    @Override
    public byte[] read(DataInput input) throws IOException {
      DECODE_COUNT.incrementAndGet();
      BLOCKING_DECODE_COUNT.addAndGet(isInBoundedCall() ? 0 : 1);
      byte[] value = new byte[OBJECT_BYTES];
      input.readFully(value);
      return value;
    }
  }

  @Override
  Bundle createBundle(Placement placement, int release) {
    return Bundles.create(
        PIPELINE
            .formatted(producerCount, placement, placement.yaml)
            .replace("example.Subject", EvenCounter.class.getName()),
        options);
  }

  @ParameterizedTest
  @EnumSource(names = {"SEAL", "FOLD", "KEYED_FOLD", "ORDER", "CONFLUENT"})
  void workerYieldsBetweenRollbacks(Placement placement) {
    startProducer(placement, 1);
    DECODE_COUNT.set(0);
    BLOCKING_DECODE_COUNT.set(0);
    BatchBuilder events = new BatchBuilder(producer.getSchema());
    LongStream.range(0, RECORD_COUNT).forEach(id -> events.addRow(List.of(0L, id)));
    var sealed = producer.sendBatch(events.build()).thenCompose(_ -> producer.seal(HOUR));

    simulation.runUntil(() -> DECODE_COUNT.get() > RECORD_COUNT, Duration.ofMinutes(1));
    getWorkers().getFirst().restart();
    await(sealed);
    simulation.runFor(Duration.ofSeconds(20));

    List<Long> expected =
        switch (placement) {
          case FOLD, KEYED_FOLD -> List.of(RECORD_COUNT / 2L);
          default -> LongStream.rangeClosed(1, RECORD_COUNT / 2).boxed().toList();
        };
    assertThat(readColumn("subject.out", "number")).containsExactlyInAnyOrderElementsOf(expected);
    assertThat(readColumn("errors", "code")).hasSize(RECORD_COUNT / 2);
    assertThat(BLOCKING_DECODE_COUNT).hasValueLessThan(30);
    assertThat(getAlarms()).isEmpty();
  }

  /** An expected failure; see journal/bug-failing-callbacks-block-workers.md. */
  @Test
  void knownBugEachFailureDecodesTheWholeObject() {
    startProducer(Placement.ORDER, 1);
    DECODE_COUNT.set(0);

    sendHour(0);

    int replicaCount = 3;
    assertThat(DECODE_COUNT).hasValue(replicaCount * readColumn("errors", "code").size());
    assertThat(DECODE_COUNT).hasPositiveValue();
  }

  /** Simulated time stands still during a task, so only the stack shows that a call is bounded. */
  private static boolean isInBoundedCall() {
    List<String> methods =
        StackWalker.getInstance()
            .walk(frames -> frames.map(StackWalker.StackFrame::getMethodName).toList());
    return methods.contains("applySlice")
        && !methods.contains("flush")
        && !methods.contains("applyAllRows");
  }
}
