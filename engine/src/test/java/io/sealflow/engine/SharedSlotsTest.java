package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Codec;
import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.InputField;
import io.sealflow.api.LongSlot;
import io.sealflow.api.ObjectSlot;
import io.sealflow.api.Output;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import io.sealflow.model.RuleVersion;
import io.sealflow.protocol.seal.SealMap;
import java.io.IOException;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Under the rules V2 and V4, two custom components with one sort and one key share their slots, but
 * not their state.
 */
class SharedSlotsTest {
  private static final String COMPONENT =
      """
        %s:
          type: custom
          class: io.sealflow.engine.SharedSlotsTest$Counter
          parameters: {expiry: %d, clears_at: %d}
          inputs: {events: events}
          outputs: {counts: {key: int64, time: timestamp, count: int64, previous: string}}
          order_by: [time, value]
          release: prefix
          paths: [{from: events, to: counts, label: OW, gate: [key], preserves: [key, time]}]
      """;
  private static final String SHORT = COMPONENT.formatted("short", 700, 1000);
  private static final String LONG = COMPONENT.formatted("long", 3000, 3);

  /** Emits a count and the previous value, and clears its state at some count. */
  public static final class Counter implements Component {
    private InputField value;
    private LongSlot count;
    private ObjectSlot<String> previous;
    private Output counts;
    private long clearedCount;

    @Override
    public void configure(Configuration configuration) {
      value = configuration.getInput("events").getField("value");
      count = configuration.declareLong("count");
      previous = configuration.declareObject("previous", Codec.STRING);
      counts = configuration.getOutput("counts");
      clearedCount = configuration.getLongParameter("clears_at", 0);
      configuration.setStateExpiry(Duration.ofMillis(configuration.getLongParameter("expiry", 0)));
    }

    @Override
    public void onRecord(Row row, State state) {
      state.setLong(count, state.getLong(count) + 1);
      counts
          .setLong(counts.getField("count"), state.getLong(count))
          .setString(counts.getField("previous"), String.valueOf(state.getObject(previous)))
          .emit();
      state.setObject(previous, "v" + row.getLong(value));
      if (state.getLong(count) == clearedCount) {
        state.clear();
      }
    }
  }

  private static PipelineFixture runPipeline(
      RuleVersion rules, RuleVersion finalRules, String components, String sinks, String... names)
      throws IOException {
    String text = "components:\n" + components + "sinks: [" + sinks + "]\n";
    PipelineFixture fixture =
        new PipelineFixture(PipelineFixture.compilePipeline(text, rules, 2), Long.MAX_VALUE);
    Random random = new Random(1);
    for (long second = 0; second < 20; second++) {
      for (int event = 0; event < 300; event++) {
        fixture.append(
            "events",
            1000 * second + random.nextInt(1500),
            random.nextInt(400),
            random.nextInt(5000));
      }
      fixture.pipeline.seal("events", SealMap.ofAllKeys(1000 * second + 1000));
      if (second % 7 == 6) {
        fixture.replace(text, rules, 1 + (int) second % 4, names);
        assertThat(fixture.getStage(names[0]).components())
            .hasSize(rules == RuleVersion.V3 ? 1 : names.length);
      } else if (second == 16) {
        // Also under V2: a replacement changes how getRows interleaves the shards.
        fixture.replaceRules(text, finalRules, 2, names);
      }
    }
    fixture.pipeline.finish();
    assertThat(fixture.pipeline.findDivergentOutputs()).isEmpty();
    assertThat(fixture.pipeline.getPartitionCount()).isZero();
    return fixture;
  }

  /**
   * A replacement under the rules V3 moves the components to separate stages, and one under V4
   * back. The reference runs keep the rules V2, so an error of that switch cannot affect both
   * sides.
   */
  @ParameterizedTest
  @CsvSource({"V2, V2", "V2, V3", "V2, V4", "V3, V4"})
  void eachComponentEmitsWhatItEmitsAlone(RuleVersion rules, RuleVersion finalRules)
      throws IOException {
    PipelineFixture both =
        runPipeline(rules, finalRules, SHORT + LONG, "short.counts, long.counts", "short", "long");

    assertThat(both.getStage("short").components()).hasSize(finalRules == RuleVersion.V3 ? 1 : 2);
    assertThat(both.drainAndRead("short.counts"))
        .hasSize(6000)
        .isEqualTo(
            runPipeline(RuleVersion.V2, RuleVersion.V2, SHORT, "short.counts", "short")
                .drainAndRead("short.counts"));
    assertThat(both.drainAndRead("long.counts"))
        .isEqualTo(
            runPipeline(RuleVersion.V2, RuleVersion.V2, LONG, "long.counts", "long")
                .drainAndRead("long.counts"));
  }
}
