package io.sealflow.engine;

import static io.sealflow.engine.PipelineFixture.HOUR;
import static io.sealflow.engine.PipelineFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.model.Pipeline;
import io.sealflow.model.Source;
import io.sealflow.model.load.PipelineFiles;
import io.sealflow.model.load.PipelineLoader;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealMap;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Output appears at the first step that allows it, and not earlier. */
class ReleaseTest {
  private static final String TOTALS_AND_HOLDS =
      """
      components:
        totals: {type: aggregate, input: events, by: [key, hour], compute: {total: sum(value)}}
        holds: {type: threshold, input: events, by: [key, hour], order_by: [time],
                when: sum(value) >= 100, select: {time: time}}
        fast: {type: threshold, input: events, by: [key, hour], order_by: [time], release: prefix,
               when: sum(value) >= 100, select: {time: time}}
        counts: {type: aggregate, input: holds, by: [hour], compute: {hold_count: count(*)}}
      sinks: [totals, holds, fast, counts]
      """;

  @Test
  void foldsAsTimeAdvancesAndHoldsOnlyOutput() {
    PipelineFixture test = new PipelineFixture(TOTALS_AND_HOLDS);
    test.append("events", 900, 1, 60, 100, 1, 50, HOUR, 1, 5);
    test.pipeline.seal("events", SealMap.ofAllKeys(HOUR - 1000));

    assertThat(test.drainAndRead("fast")).containsExactly(createRow(1, 0, 900));
    assertThat(test.drainAndRead("holds")).isEmpty();
    assertThat(test.drainAndRead("totals")).isEmpty();

    test.pipeline.seal("events", SealMap.ofAllKeys(HOUR));

    assertThat(test.drainAndRead("holds")).containsExactly(createRow(1, 0, 900));
    assertThat(test.drainAndRead("totals")).containsExactly(createRow(1, 0, 110));
    assertThat(test.drainAndRead("counts")).containsExactly(createRow(0, 1));
    assertThat(test.pipeline.getPartitionCount())
        .as("the row of the open hour is not folded yet")
        .isZero();

    test.pipeline.finish();

    assertThat(test.drainAndRead("totals"))
        .containsExactly(createRow(1, 0, 110), createRow(1, HOUR, 5));
  }

  @Test
  void findsCrossingsAmongManyRowsThatOneSealCloses() {
    PipelineFixture test =
        new PipelineFixture(
            """
            components:
              holds: {type: threshold, input: events, by: [key, hour], order_by: [time],
                      when: sum(value) >= 100, select: {time: time}}
            sinks: [holds]
            """);
    Random random = new Random(1);
    long[] sums = new long[40];
    Map<Long, List<Object>> expected = new LinkedHashMap<>();
    List<long[]> entries = new ArrayList<>();
    for (int time = 0; time < 300_000; time++) {
      int key = random.nextInt(sums.length);
      long value = random.nextInt(-10, 11);
      sums[key] += value;
      if (sums[key] >= 100) {
        expected.putIfAbsent((long) key, createRow(key, 0, time));
      }
      if (time % 1000 == 0) {
        entries.add(new long[3000]);
      }
      System.arraycopy(new long[] {time, key, value}, 0, entries.getLast(), time % 1000 * 3, 3);
    }
    Collections.shuffle(entries, random);
    entries.forEach(entry -> test.append("events", entry));
    test.pipeline.drain();

    test.pipeline.seal("events", SealMap.ofAllKeys(HOUR));

    assertThat(test.drainAndRead("holds"))
        .hasSizeGreaterThan(20)
        .containsExactlyInAnyOrderElementsOf(expected.values());
    assertThat(test.pipeline.findDivergentOutputs()).isEmpty();
  }

  @Test
  void releasesExactlyTheSealedKeys() {
    PipelineFixture test = new PipelineFixture(TOTALS_AND_HOLDS);
    for (long key = 0; key < 10; key++) {
      test.append("events", 0, key, 100);
    }

    test.pipeline.seal(
        "events", SealMap.ofRanges(List.of(KeyRange.of(2, 3), KeyRange.of(7, 7)), HOUR));

    for (String sink : List.of("totals", "holds", "fast")) {
      assertThat(test.drainAndRead(sink)).map(List::getFirst).containsExactlyInAnyOrder(2L, 3L, 7L);
    }
    assertThat(test.drainAndRead("counts")).isEmpty();
    test.pipeline.finish();
    assertThat(test.drainAndRead("counts")).containsExactly(createRow(0, 10));
    assertThat(test.pipeline.getPartitionCount()).isZero();
  }

  @Test
  void releasesADerivedSealKeyForAllKeysAtOnce() {
    PipelineFixture test =
        new PipelineFixture(
            """
            components:
              totals: {type: aggregate, input: bucketed, by: [bucket, hour], compute: {total: sum(value)}}
            sinks: [totals]
            """);
    test.append("bucketed", 0, 1, 5, 0, 3, 6, 0, 4, 7, HOUR, 1, 8);

    test.pipeline.seal("bucketed", SealMap.ofAllKeys(HOUR));

    assertThat(test.drainAndRead("totals"))
        .containsExactlyInAnyOrder(createRow(1, 0, 11), createRow(0, 0, 7));
  }

  @Test
  void releasesLocalDayExactlyAtItsEnd() {
    PipelineFixture test =
        new PipelineFixture(
            """
      components:
        counts: {type: aggregate, input: local, by: [day], compute: {row_count: count(*)}}
      sinks: [counts]
      """);
    long start = Instant.parse("2026-11-01T04:00:00Z").toEpochMilli();
    long end = start + 25 * HOUR;
    test.append("local", start, 1, 1, end - 1, 1, 1, end, 1, 1);

    test.pipeline.seal("local", SealMap.ofAllKeys(end - 1));
    assertThat(test.drainAndRead("counts")).isEmpty();
    test.pipeline.seal("local", SealMap.ofAllKeys(end));
    assertThat(test.drainAndRead("counts")).containsExactly(createRow(start, 2));
  }

  @Test
  void loadsZoneRulesFromTheBundle() {
    String text = PipelineFixture.getText("sinks: [local]\n");
    Map<String, byte[]> files = new TreeMap<>(Bundles.create(text, Map.of()).tables());
    assertThat(files).containsOnlyKeys("zone:America/New_York");
    files.put("zone:America/New_York", "3600".getBytes(StandardCharsets.UTF_8));

    Pipeline pipeline = PipelineLoader.load(new PipelineFiles("pipeline.yaml", text, files));

    assertThat(Source.traceField("day", pipeline.getSource("local").derived()).mapping().apply(0))
        .isEqualTo(-HOUR);
  }

  @Test
  void releasesByPrefixOnceTheReferenceStreamHasEnded() {
    PipelineFixture test =
        new PipelineFixture(
            """
      components:
        known: {type: join, inputs: {left: events, right: reference}, on: [key]}
        first: {type: deduplicate, input: known, by: [key], order_by: [time]}
        times: {type: map, input: first, select: {time: time}}
      sinks: [times]
      """);
    test.append("events", 900, 1, 0, 100, 1, 0, 1500, 2, 0);
    test.append("reference", 0, 1, 0, 0, 2, 0);
    test.pipeline.seal("events", SealMap.ofAllKeys(1000));
    assertThat(test.drainAndRead("times")).isEmpty();

    test.pipeline.seal("reference", SealMap.FULL);

    assertThat(test.drainAndRead("times")).containsExactly(createRow(100));
  }

  @Test
  void namesAComputedSealTimestamp() {
    String text =
        """
        pipeline: test
        sources:
          events: {fields: {time: timestamp, time_offset: int64}, derived: {shifted: time + time_offset}, seal: [shifted]}
        components:
          counts: {type: aggregate, input: events, by: [shifted], compute: {rows: count(*)}}
        sinks: [counts]
        """;

    assertThatThrownBy(() -> new PipelineCompiler().compile(Bundles.create(text, Map.of())))
        .hasMessageContaining("'events' is sealed on the computed timestamp 'shifted'");
  }

  @Test
  void releasesUntimedKeys() {
    PipelineFixture test =
        new PipelineFixture(
            """
            components:
              first: {type: deduplicate, input: keyed, by: [key], order_by: [value desc]}
            sinks: [first]
            """);
    test.append("keyed", 0, 1, 5, 0, 1, 9, 0, 2, 7);

    test.pipeline.seal("keyed", SealMap.ofRanges(List.of(KeyRange.of(1, 1)), SealMap.CLOSED));

    assertThat(test.drainAndRead("first")).containsExactly(createRow(0, 1, 9));
  }

  @Test
  void totalsAreExactWhileCombiningSwitchesOnAndOff() {
    PipelineFixture test =
        new PipelineFixture(
            """
            components:
              totals: {type: aggregate, input: events, by: [key, hour], compute: {top: max(value), n: count(*)}}
              counts: {type: aggregate, input: events, by: [hour], compute: {total: sum(value)}}
            sinks: [totals, counts]
            """);
    for (int entry = 0; entry < 400; entry++) {
      long[] values = new long[3 * 20];
      for (int row = 0; row < 20; row++) {
        values[3 * row + 1] = entry < 200 ? row : 0;
        values[3 * row + 2] = 1;
      }
      test.append("events", values);
    }

    test.pipeline.finish();

    assertThat(test.drainAndRead("totals"))
        .hasSize(20)
        .contains(createRow(0, 0, 1, 4200), createRow(19, 0, 1, 200));
    assertThat(test.drainAndRead("counts")).containsExactly(createRow(0, 8000));
    assertThat(test.pipeline.findDivergentOutputs()).isEmpty();
  }

  @Test
  void waitsForEverySourceOfUnion() {
    PipelineFixture test =
        new PipelineFixture(
            """
            components:
              both: {type: union, inputs: [events, others]}
              totals: {type: aggregate, input: both, by: [hour], compute: {total: sum(value)}}
            sinks: [totals]
            """);
    test.append("events", 0, 1, 5);
    test.pipeline.seal("events", SealMap.FULL);
    assertThat(test.drainAndRead("totals")).isEmpty();

    test.append("others", 0, 1, 6);
    test.pipeline.seal("others", SealMap.ofAllKeys(HOUR));

    assertThat(test.drainAndRead("totals")).containsExactly(createRow(0, 11));
  }

  @Test
  void delayedRefundsCauseNoHoldOnAnInterimTotal() {
    PipelineFixture test =
        new PipelineFixture(
            """
            components:
              charges: {type: aggregate, input: events, by: [key, hour], compute: {charged: sum(value)}}
              refunds: {type: aggregate, input: others, by: [key, hour], compute: {refunded: sum(value)}}
              net: {type: join, kind: left, inputs: {left: charges, right: refunds}, on: [key, hour]}
              holds: {type: filter, input: net, where: "charged - COALESCE(refunded, 0) >= 100"}
            sinks: [holds]
            """);
    test.append("events", 0, 1, 150, 0, 2, 150);
    test.pipeline.seal("events", SealMap.FULL);
    assertThat(test.drainAndRead("holds")).isEmpty();

    test.append("others", 5, 1, 60, 5, 2, 10);
    test.pipeline.seal("others", SealMap.ofAllKeys(HOUR));

    assertThat(test.drainAndRead("holds")).containsExactly(createRow(2, 0, 150, 10));
  }

  @Test
  void unsealedReaderWaitsForWritersOnly() {
    PipelineFixture test =
        new PipelineFixture(
            """
            components:
              missing: {type: join, kind: anti, inputs: {left: unsealed, right: events}, on: [key, hour]}
            sinks: [missing]
            """);
    test.append("unsealed", 0, 1, 1, 0, 2, 2);
    assertThat(test.drainAndRead("missing")).isEmpty();
    test.append("events", 0, 1, 0);
    test.pipeline.seal("events", SealMap.ofAllKeys(HOUR));
    assertThat(test.drainAndRead("missing")).map(row -> row.get(2)).containsExactly(2L);

    test.append("unsealed", 0, 1, 3, 0, 2, 4, HOUR, 2, 5);

    assertThat(test.drainAndRead("missing")).map(row -> row.get(2)).containsExactly(2L, 4L);
  }

  @Test
  void reportsEachFailureOnce() {
    PipelineFixture test =
        new PipelineFixture(
            """
            components:
              ratio: {type: map, input: events, add: {ratio: 100 / value}}
              keys: {type: distinct, input: ratio, by: [key]}
              totals: {type: aggregate, input: ratio, by: [key, hour], compute: {total: sum(value)}}
              inverse: {type: map, input: totals, add: {inverse: 100 / total}}
            sinks: [ratio, keys, inverse]
            """);
    test.append("events", 0, 1, 0, 0, 2, 5, 0, 2, -5, 0, 3, 4);

    test.pipeline.finish();

    assertThat(test.drainAndRead("errors"))
        .map(List::getFirst)
        .containsExactlyInAnyOrder("ratio", "inverse");
    assertThat(test.drainAndRead("keys")).containsExactlyInAnyOrder(createRow(2), createRow(3));
    assertThat(test.drainAndRead("inverse")).containsExactly(createRow(3, 0, 4, 25));
  }

  @Test
  void runsCycleOfStatelessComponents() {
    PipelineFixture test =
        new PipelineFixture(
            """
            components:
              all: {type: union, inputs: [keyed, next]}
              positive: {type: filter, input: all, where: value > 0}
              next: {type: map, input: positive, select: {time: time, key: key, value: value - 1}}
            sinks: [all]
            """);

    test.append("keyed", 0, 1, 3);

    assertThat(test.drainAndRead("all"))
        .map(List::getLast)
        .containsExactlyInAnyOrder(3L, 2L, 1L, 0L);
  }

  @Test
  void windowOfTenTimesTheBudgetGivesTheSameOutput() {
    long limitBytes = 500_000;
    Map<String, String> options = Map.of("shards", "1");
    PipelineFixture spilling = new PipelineFixture(TOTALS_AND_HOLDS, options, limitBytes);
    PipelineFixture unlimited = new PipelineFixture(TOTALS_AND_HOLDS, options, Long.MAX_VALUE);
    for (PipelineFixture test : List.of(spilling, unlimited)) {
      Random random = new Random(1);
      for (int entry = 0; entry < 200; entry++) {
        long[] values = new long[3000];
        for (int index = 0; index < values.length; index += 3) {
          values[index] = random.nextLong(HOUR);
          values[index + 1] = random.nextInt(1000);
          values[index + 2] = random.nextInt(-20, 24);
        }
        test.append("events", values);
      }
      test.pipeline.drain();
    }
    assertThat(unlimited.pipeline.getMemoryBudget().getUsedBytes()).isGreaterThan(10 * limitBytes);
    assertThat(spilling.pipeline.getMemoryBudget().getUsedBytes()).isLessThanOrEqualTo(limitBytes);

    spilling.pipeline.finish();
    unlimited.pipeline.finish();

    assertThat(spilling.drainAndRead("holds"))
        .isNotEmpty()
        .isEqualTo(unlimited.drainAndRead("holds"));
    assertThat(spilling.pipeline.findDivergentOutputs()).isEmpty();
  }
}
