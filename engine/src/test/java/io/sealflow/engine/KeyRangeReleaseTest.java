package io.sealflow.engine;

import static io.sealflow.engine.PipelineFixture.HOUR;
import static io.sealflow.engine.PipelineFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.model.RuleVersion;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealKey;
import io.sealflow.protocol.seal.SealMap;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A seal of a key range releases the sliding windows and interval matches of its keys. */
class KeyRangeReleaseTest {
  private static final long MINUTE = HOUR / 60;
  private static final int KEY_COUNT = 40;
  private static final String SLIDING =
      """
      components:
        counts: {type: aggregate, input: events, by: [key], sliding: {time: time, size: 2m, every: 1m}, compute: {%s}}
        result: {type: map, input: counts, select: {key: key, window_start: window_start, total: total}}
        totals: {type: aggregate, input: result, by: [key, window_start], compute: {total: sum(total)}}
      sinks: [result, totals]
      """;
  private static final String INTERVAL =
      """
      components:
        isolated: {type: join, kind: anti, inputs: {left: events, right: events}, on: [key], interval: {time: time, from: 1s, to: 10m}}
        result: {type: map, input: isolated, select: {key: key, time: time}}
      sinks: [result]
      """;

  @ParameterizedTest
  @CsvSource({
    "count(*), 2",
    "count(*), 30",
    "count(*) + 0 * max(value), 2",
    "count(*) + 0 * max(value), 30",
    "count(distinct value), 2"
  })
  void emitsAndFreesOnlyTheWindowsOfSealedKeys(String total, int sealedKeyCount) {
    PipelineFixture test = new PipelineFixture(SLIDING.formatted("total: " + total));
    appendEvents(test);
    test.pipeline.seal("events", SealMap.ofAllKeys(MINUTE));
    sealKeys(test, 0, sealedKeyCount, HOUR);

    assertThat(test.drainAndRead("totals"))
        .hasSize(KEY_COUNT + 2 * sealedKeyCount)
        .containsAll(getWindows(sealedKeyCount));

    test.pipeline.seal("events", SealMap.ofAllKeys(2 * MINUTE));
    sealKeys(test, sealedKeyCount, KEY_COUNT, HOUR);
    assertThat(test.drainAndRead("result"))
        .containsExactlyInAnyOrderElementsOf(getWindows(KEY_COUNT));
    assertThat(test.pipeline.getPartitionCount()).isZero();
    assertThat(test.pipeline.findDivergentOutputs()).isEmpty();
  }

  @Test
  void releasesTheErrorsOfSealedKeys() {
    PipelineFixture test = new PipelineFixture(SLIDING.formatted("total: sum(1 / value)"));
    appendEvents(test);
    sealKeys(test, 0, 2, HOUR);

    assertThat(test.drainAndRead("errors")).hasSize(2);
  }

  @Test
  void intervalJoinEmitsAndFreesTheRecordsOfSealedKeys() {
    PipelineFixture test = new PipelineFixture(INTERVAL);
    appendEvents(test);
    test.pipeline.seal("events", SealMap.ofAllKeys(0));
    sealKeys(test, 0, 1, HOUR);
    assertThat(test.drainAndRead("result")).containsExactly(createRow(0, MINUTE));
    assertThat(test.pipeline.getPartitionCount()).isZero();

    sealKeys(test, 1, 2, 11 * MINUTE);
    assertThat(test.drainAndRead("result")).hasSize(1);
    sealKeys(test, 1, 2, 11 * MINUTE + 1000);
    assertThat(test.drainAndRead("result"))
        .containsExactlyInAnyOrder(createRow(0, MINUTE), createRow(1, MINUTE));
  }

  @ParameterizedTest
  @CsvSource({"count(*), count(distinct time)", "count(distinct time), count(*)"})
  void otherStateLayoutRepeatsNoWindow(String before, String after) throws IOException {
    PipelineFixture test =
        new PipelineFixture(SLIDING.formatted("total: count(*), other: " + before));
    appendEvents(test);
    sealKeys(test, 0, 2, 2 * MINUTE);
    test.replace(SLIDING.formatted("total: count(*), other: " + after), 3, "counts", "totals");

    sealKeys(test, 0, 4, HOUR);
    assertThat(test.drainAndRead("result")).containsExactlyInAnyOrderElementsOf(getWindows(4));
    test.pipeline.finish();
    assertThat(test.drainAndRead("result"))
        .containsExactlyInAnyOrderElementsOf(getWindows(KEY_COUNT));
  }

  @Test
  void longerWaitRepeatsNoWindow() throws IOException {
    String text = SLIDING.formatted("total: count(*)");
    PipelineFixture test = new PipelineFixture(text);
    appendEvents(test);
    sealKeys(test, 0, 2, 2 * MINUTE);
    String united =
        text.replace("input: events", "input: both")
            .replace("components:", "components:\n  both: {type: union, inputs: [events, others]}");
    test.replace(united, 3, "counts", "totals");
    test.replace(united, 1, "counts", "totals");

    test.pipeline.finish();
    assertThat(test.drainAndRead("result"))
        .containsExactlyInAnyOrderElementsOf(getWindows(KEY_COUNT));
  }

  @Test
  void deployedWindowsWaitForAllKeysUntilTheRulesAreReplaced() throws IOException {
    assertThat(upgradeAfterKeySeal(SLIDING.formatted("total: count(*)")).drainAndRead("totals"))
        .containsExactlyInAnyOrderElementsOf(getWindows(2));
    assertThat(upgradeAfterKeySeal(INTERVAL).drainAndRead("result"))
        .containsExactlyInAnyOrder(createRow(0, MINUTE), createRow(1, MINUTE));
  }

  private static PipelineFixture upgradeAfterKeySeal(String text) throws IOException {
    PipelineFixture test = PipelineFixture.load(PipelineFixture.getText(text), RuleVersion.V2);
    appendEvents(test);
    sealKeys(test, 0, 1, HOUR);
    assertThat(test.drainAndRead("result")).isEmpty();
    test.applyChange(text);
    sealKeys(test, 1, 2, HOUR);
    return test;
  }

  private static void appendEvents(PipelineFixture test) {
    test.append(
        "events",
        LongStream.range(0, KEY_COUNT)
            .flatMap(key -> LongStream.of(0, key, 0, MINUTE, key, 1))
            .toArray());
  }

  /** Returns the results of {@link #appendEvents} for the keys below {@code keyCount}. */
  private static List<List<Object>> getWindows(int keyCount) {
    return LongStream.range(0, keyCount)
        .mapToObj(
            key ->
                List.of(
                    createRow(key, -MINUTE, 1), createRow(key, 0, 2), createRow(key, MINUTE, 1)))
        .flatMap(List::stream)
        .toList();
  }

  private static void sealKeys(PipelineFixture test, long firstKey, long endKey, long time) {
    KeyRange range =
        new KeyRange(SealKey.ofValues(List.of(firstKey)), SealKey.ofValues(List.of(endKey - 1)));
    test.pipeline.seal("events", SealMap.ofRanges(List.of(range), time));
  }
}
