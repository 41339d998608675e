package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Stage;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Restores components into plans that group them differently. A limit of one byte spills every
 * waiting row.
 */
class HandoverTest {
  private static final String TOTALS =
      "  totals: {type: aggregate, input: events, by: [key, hour], compute: {n: count(*), total: sum(value)}}\n";
  private static final String FIRSTS =
      "  firsts: {type: deduplicate, input: events, by: [key, hour], order_by: [time], release: prefix}\n";

  private static String defineThreshold(String when) {
    return "  holds: {type: threshold, input: events, by: [key, hour], order_by: [time], release: prefix, when: '"
        + when
        + "', select: {at: time}}\n";
  }

  private static String definePipeline(String sinks, String... components) {
    return "components:\n" + String.join("", components) + "sinks: [" + sinks + "]\n";
  }

  /** Leaves each of 20 keys with the value 10 sealed, and 20 and 30 unsealed. */
  private static PipelineFixture startPipeline(String text, long memoryLimitBytes) {
    PipelineFixture fixture = new PipelineFixture(text, Map.of("shards", "3"), memoryLimitBytes);
    for (long key = 0; key < 20; key++) {
      fixture.append("events", 500, key, 10, 2500, key, 30, 1500, key, 20);
    }
    fixture.pipeline.seal("events", SealMap.ofAllKeys(1000));
    return fixture;
  }

  private static void assertRows(
      PipelineFixture fixture, String sink, LongFunction<List<Object>> expectedRow, int keyCount) {
    fixture.pipeline.finish();
    assertThat(fixture.pipeline.findDivergentOutputs()).isEmpty();
    assertThat(fixture.drainAndRead(sink))
        .containsExactlyInAnyOrderElementsOf(
            LongStream.range(0, keyCount).mapToObj(expectedRow).toList());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, Long.MAX_VALUE})
  void speculatedRowsCrossALoweredThreshold(long memoryLimitBytes) throws IOException {
    PipelineFixture fixture =
        startPipeline(
            definePipeline("holds, totals", defineThreshold("sum(value) >= 1000"), TOTALS),
            memoryLimitBytes);
    fixture.replace(
        definePipeline("holds, totals", defineThreshold("sum(value) >= 30"), TOTALS),
        5,
        "holds",
        "totals");

    assertRows(fixture, "holds", key -> PipelineFixture.createRow(key, 0, 1500), 20);
    assertRows(fixture, "totals", key -> PipelineFixture.createRow(key, 0, 3, 60), 20);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, Long.MAX_VALUE})
  void newReaderOfASharedSortGetsNoEarlierRows(long memoryLimitBytes) throws IOException {
    String threshold = defineThreshold("sum(value) >= 65");
    PipelineFixture fixture = startPipeline(definePipeline("holds", threshold), memoryLimitBytes);
    fixture.replace(definePipeline("holds, firsts", threshold, FIRSTS), 2, "holds");
    LongStream.range(0, 20).forEach(key -> fixture.append("events", 2000, key, 5));

    assertRows(fixture, "holds", key -> PipelineFixture.createRow(key, 0, 2500), 20);
    assertRows(fixture, "firsts", key -> PipelineFixture.createRow(2000, key, 5, 2000, 0), 20);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, Long.MAX_VALUE})
  void thresholdThatStartsToSpeculateCountsItsEarlierRows(long memoryLimitBytes)
      throws IOException {
    String threshold = defineThreshold("sum(value) >= 12");
    PipelineFixture fixture =
        startPipeline(definePipeline("holds, firsts", threshold, FIRSTS), memoryLimitBytes);
    fixture.replace(definePipeline("holds", threshold), 4, "holds");
    LongStream.range(0, 20).forEach(key -> fixture.append("events", 1200, key, 2));

    assertRows(fixture, "holds", key -> PipelineFixture.createRow(key, 0, 1200), 20);
  }

  @Test
  void newAggregateInASharedTableEmitsOnlyGroupsWithRows() throws IOException {
    String threshold = defineThreshold("sum(value) >= 1000").replace(" release: prefix,", "");
    PipelineFixture fixture = startPipeline(definePipeline("holds", threshold), Long.MAX_VALUE);
    fixture.replace(definePipeline("holds, totals", threshold, TOTALS), 1, "holds");
    fixture.append("events", 2000, 0, 5);

    assertRows(fixture, "totals", key -> PipelineFixture.createRow(key, 0, 1, 5), 1);
  }

  @Test
  void aggregateKeepsItsFieldsByExpressionWhenItStartsToShareATable() throws IOException {
    String threshold = defineThreshold("sum(value) >= 1000").replace(" release: prefix,", "");
    String reordered =
        TOTALS.replace("n: count(*), total: sum(value)", "total: sum(value), n: count(*)");
    PipelineFixture fixture = startPipeline(definePipeline("totals", TOTALS), Long.MAX_VALUE);
    fixture.replace(definePipeline("holds, totals", threshold, reordered), 7, "totals");

    assertRows(fixture, "totals", key -> PipelineFixture.createRow(key, 0, 60, 3), 20);
  }

  @Test
  void inheritedOrderIsRescaledByItsCopyOfTheUpstreamKey() throws IOException {
    String text =
        definePipeline(
            "numbered",
            "  first: {type: sequence, input: unsealed, by: [key]}\n",
            "  renamed: {type: map, input: first, select: {owner: key, amount: value}}\n",
            "  numbered: {type: sequence, input: renamed, by: [amount, owner]}\n");
    PipelineFixture fixture = new PipelineFixture(text);
    assertThat(fixture.getStage("numbered").mode()).isEqualTo(Stage.Mode.INHERITED_ORDER);
    LongStream.range(0, 20).forEach(key -> fixture.append("unsealed", 0, key, 7));
    fixture.replace(text, 5, "first", "numbered");
    LongStream.range(0, 20).forEach(key -> fixture.append("unsealed", 0, key, 7));

    assertRows(
        fixture, "numbered", index -> PipelineFixture.createRow(index / 2, 7, 1 + index % 2), 40);
  }
}
