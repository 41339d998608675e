package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Codec;
import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.InputField;
import io.sealflow.api.LongArraySlot;
import io.sealflow.api.LongSlot;
import io.sealflow.api.ObjectSlot;
import io.sealflow.api.Output;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import io.sealflow.model.RuleVersion;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CallbackReplayTest {
  /**
   * Mixes each callback into every kind of slot, and fails before or after that for some hashes.
   */
  public static final class StateHasher implements Component, Codec<byte[]> {
    private InputField key;
    private InputField name;
    private InputField time;
    private LongSlot number;
    private LongArraySlot numbers;
    private ObjectSlot<String> text;
    private ObjectSlot<byte[]> bytes;
    private Output output;
    private int byteCount;
    private boolean failsAfterChanges;

    @Override
    public void configure(Configuration configuration) {
      key = configuration.getKeyField("key");
      name = configuration.getInput("in").getField("name");
      time = configuration.getInput("in").getField("time");
      number = configuration.declareLong();
      numbers = configuration.declareLongArray(100);
      text = configuration.declareObject(Codec.STRING);
      bytes = configuration.declareObject(this);
      output = configuration.getOutput("out");
      byteCount = (int) configuration.getLongParameter("byte_count", 0);
      failsAfterChanges = configuration.getLongParameter("fails_after_changes", 0) == 1;
      configuration.enableTimers();
      configuration.setStateExpiry(Duration.ofMillis(200));
    }

    @Override
    public void onRecord(Row row, State state) {
      state.setTimer(row.getLong(time) + 45);
      mixValue(row.isNull(name) ? 0 : row.getString(name).hashCode(), state);
    }

    @Override
    public void onTimer(long timeMillis, State state) {
      mixValue(timeMillis, state);
    }

    private void mixValue(long value, State state) {
      long seed =
          Objects.hash(
              value,
              state.getKey().getLong(key),
              state.getLong(number),
              state.getLong(numbers, 99),
              state.getObject(text),
              state.isNew());
      Random random = new Random(seed);
      boolean fails = random.nextInt(10) == 0;
      if (fails && !failsAfterChanges) {
        throw new IllegalStateException("planted failure");
      }
      byte[] stored =
          Objects.requireNonNullElseGet(state.getObject(bytes), () -> new byte[byteCount]);
      long hash = random.nextLong();
      for (int index = 0; index < byteCount; index += byteCount / 8) {
        stored[index] += (byte) random.nextInt();
        hash = 31 * hash + stored[index];
      }
      state.setObject(bytes, random.nextInt(20) == 0 ? stored.clone() : stored);
      state.setLong(number, hash);
      state.setLong(numbers, 99, random.nextLong());
      state.setObject(text, "x".repeat(random.nextInt(100)));
      output.setLong(output.getField("hash"), hash).emit();
      if (random.nextInt(100) == 0) {
        state.clear();
      }
      if (fails) {
        throw new IllegalStateException("planted failure");
      }
    }

    @Override
    public void write(byte[] value, DataOutput target) throws IOException {
      target.write(value);
    }

    @Override
    public byte[] read(DataInput input) throws IOException {
      byte[] value = new byte[byteCount];
      input.readFully(value);
      return value;
    }
  }

  /** The largest objects have several blocks, and fill several generations of the scratch file. */
  @ParameterizedTest
  @ValueSource(ints = {64, 3000, 20_000, 1_000_000})
  void failureAfterChangesEqualsFailureBeforeThem(int byteCount) {
    PipelineFixture expected = runPipeline(byteCount, false);
    PipelineFixture actual = runPipeline(byteCount, true);

    assertThat(actual.pipeline.findDivergentOutputs()).isEmpty();
    for (String sink : List.of("hashes.out", "errors")) {
      assertThat(actual.drainAndRead(sink))
          .hasSizeGreaterThan(50)
          .containsExactlyInAnyOrderElementsOf(expected.drainAndRead(sink));
    }
  }

  private static PipelineFixture runPipeline(int byteCount, boolean failsAfterChanges) {
    PipelineFixture test =
        PipelineFixture.load(
            """
            pipeline: test
            sources:
              events:
                fields: {time: timestamp, key: int64, name: {type: string, optional: true}}
                seal: [time]
            components:
              hashes:
                type: custom
                class: %s
                parameters: {byte_count: %d, fails_after_changes: %d}
                inputs: {in: events}
                outputs: {out: {hash: int64}}
                order_by: [time]
                release: prefix
                paths: [{from: in, to: out, label: OW, gate: [key]}]
            sinks: [hashes.out]
            """
                .formatted(StateHasher.class.getName(), byteCount, failsAfterChanges ? 1 : 0),
            RuleVersion.V3);
    Random random = new Random(byteCount);
    for (long time = 0; time < 15_000; time += 10) {
      String name = random.nextInt(5) == 0 ? null : "€" + random.nextInt(1000);
      test.appendRows("events", Arrays.asList(time, random.nextLong(5), name));
    }
    test.pipeline.finish();
    return test;
  }
}
