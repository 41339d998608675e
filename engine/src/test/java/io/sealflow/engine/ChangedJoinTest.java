package io.sealflow.engine;

import static io.sealflow.engine.ChangedLogicTest.finishAndRead;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.model.RuleVersion;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.seal.SealMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Replacements that change the order or the time of a join with stored rows. */
class ChangedJoinTest {
  private static final String SOURCES =
      """
      pipeline: joins
      sources:
        payments: {fields: {time: timestamp, key: int64, value: int64}, seal: [time]}
        limits: {fields: {time: timestamp, key: int64, value: int64}, seal: [time]}
      components:
      """;
  private static final int KEY_COUNT = 20;
  private static final int END_MILLIS = 40;

  static IntStream getSeeds() {
    return IntStream.range(0, 12);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void latestJoinSortsNewInputAroundTheRowsThatItStoredInArrivalOrder(int seed) throws IOException {
    String text =
        SOURCES
            + """
              labels: {type: map, input: limits, add: {label: CAST(value AS string)}}
              checked: {type: join, kind: latest, inputs: {left: payments, right: labels}, on: [key], force_order: %s}
              last: {type: map, input: checked, select: {key: key, value: value, label: label}}
            sinks: [last]
            """;
    SplittableRandom random = new SplittableRandom(seed);
    boolean isUpgrade = seed % 2 == 0;
    PipelineFixture test =
        PipelineFixture.load(
            text.formatted(!isUpgrade),
            isUpgrade ? RuleVersion.V1 : RuleVersion.CURRENT,
            seed % 3 == 0 ? 1 : Long.MAX_VALUE);
    long[] storedTimes = random.longs(KEY_COUNT, 1, END_MILLIS).toArray();
    for (int key = 0; key < KEY_COUNT; key++) {
      test.append("limits", storedTimes[key], key, -key);
    }
    test.applyChange(Bundles.create(text.formatted(false), Map.of("shards", "2")), "checked");

    List<List<Object>> expected = new ArrayList<>();
    for (int key = 0; key < KEY_COUNT; key++) {
      TreeMap<Long, String> labels = new TreeMap<>(Map.of(storedTimes[key], String.valueOf(-key)));
      for (long time = 0; time < END_MILLIS; time++) {
        if (time == 0 || (time != storedTimes[key] && random.nextInt(10) == 0)) {
          test.append("limits", time, key, time);
          labels.put(time, String.valueOf(time));
        }
        test.append("payments", time, key, time);
        expected.add(
            List.of((long) key, time, Objects.requireNonNull(labels.floorEntry(time)).getValue()));
      }
    }
    SealMap region = SealMap.ofAllKeys(random.nextInt(END_MILLIS));
    List.of("limits", "payments").forEach(source -> test.pipeline.seal(source, region));
    test.applyChange(Bundles.create(text.formatted(false), Map.of("shards", "3")));

    assertThat(finishAndRead(test, "last")).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void latestJoinLeavesArrivalOrderOnlyIfThatIsAccepted() {
    String text =
        SOURCES
            + """
              labels: {type: map, input: limits, add: {label: CAST(value AS string)}}
              checked: {type: join, kind: latest, inputs: {left: payments, right: labels}, on: [key], force_order: %s}
              last: {type: map, input: checked, select: {label: label}}
            sinks: [last]
            """;
    PipelineFixture test = PipelineFixture.load(text.formatted(true), RuleVersion.CURRENT);
    test.append("limits", 10, 1, 100, 30, 1, 300);

    // A payment of time 20 would get the row of time 30, which has overwritten that of time 10.
    assertThat(test.analyzeChange(Bundles.create(text.formatted(false), Map.of())).getRefusals())
        .singleElement()
        .asString()
        .contains("leaves arrival order", "--accept checked");
  }

  @Test
  void refusalOfALongerWaitNamesTheShiftedTime() {
    String text =
        SOURCES
            + """
              shifted: {type: map, input: payments, select: {key: key, time: time + %d}}
              unmatched: {type: join, kind: anti, inputs: {left: shifted, right: limits}, on: [key], interval: {time: time, from: 0s, to: 2s}}
            sinks: [unmatched]
            """;
    PipelineFixture test = PipelineFixture.load(text.formatted(1000), RuleVersion.CURRENT);

    assertThat(test.analyzeChange(Bundles.create(text.formatted(2000), Map.of())).getRefusals())
        .singleElement()
        .asString()
        .contains("shifted time");
  }

  @Test
  void newTimeOffsetInOneBranchBeforeAnInnerIntervalJoinIsRefused() {
    String text =
        SOURCES
            + """
              first: {type: map, input: payments, select: {key: key, time: time - %d, score: %d}}
              second: {type: map, input: payments, select: {key: key, time: time - 1000, score: 1}}
              both: {type: union, inputs: [first, second]}
              pairs: {type: join, inputs: {left: both, right: limits}, on: [key], interval: {time: time, from: 0s, to: 2s}}
            sinks: [pairs]
            """;
    PipelineFixture test = PipelineFixture.load(text.formatted(1000, 1), RuleVersion.CURRENT);

    assertThat(test.analyzeChange(Bundles.create(text.formatted(2000, 1), Map.of())).getRefusals())
        .singleElement()
        .asString()
        .contains("pairs: its state is lost", "'time' is computed differently");
    assertThat(test.analyzeChange(Bundles.create(text.formatted(1000, 2), Map.of())).getRefusals())
        .isEmpty();
  }
}
