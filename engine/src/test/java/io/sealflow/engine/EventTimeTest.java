package io.sealflow.engine;

import static io.sealflow.engine.PipelineFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.model.RuleVersion;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Bundle;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The settings {@code every}, {@code ttl}, {@code rolling}, {@code session} and {@code stream}, and
 * {@code lag}.
 */
class EventTimeTest {
  private static final long LIMIT_BYTES = 16 << 10;
  private static final String SESSIONS =
      "aggregate, input: events, by: [key], session: {time: time, gap: 2s}, compute: {n: count(*), values: count(distinct value)}";
  private static final String ROLLING =
      "aggregate, input: events, by: [key], rolling: {time: time, size: 2s}, compute: {total: sum(value)}";
  private static final String PERIODIC =
      "aggregate, input: events, by: [key], emit: running, every: 2s, compute: {total: sum(value)}";
  private static final String EXPIRING = "deduplicate, input: events, by: [key], ttl: 2s";

  @Test
  void periodEmitsItsLastResultWhenTheSealPassesItsEnd() {
    PipelineFixture test = loadPipeline(PERIODIC);
    test.append("events", 1999, 1, 5, 0, 1, 10, 2000, 1, 1, 100, 2, 7, 9000, 1, 1);

    assertThat(sealAndRead(test, 1000)).isEmpty();
    assertThat(sealAndRead(test, 3000))
        .containsExactlyInAnyOrder(createRow(1, 15), createRow(2, 7));
    assertThat(sealAndRead(test, 10_000))
        .filteredOn(row -> row.getFirst().equals(1L))
        .containsExactly(createRow(1, 15), createRow(1, 16), createRow(1, 17));
  }

  @Test
  void periodFailsOnlyIfItsLastResultDoes() {
    PipelineFixture test = loadPipeline(PERIODIC);
    test.append("events", 0, 1, Long.MAX_VALUE, 1, 1, 5, 2, 1, -6, 0, 2, Long.MAX_VALUE, 1, 2, 5);

    assertThat(sealAndRead(test, 2000)).containsExactly(createRow(1, Long.MAX_VALUE - 1));
    assertThat(test.drainAndRead("errors"))
        .containsExactly(List.of("result", "OVERFLOW", "{\"key\":2}"));
  }

  @Test
  void everyRecordPostponesTheExpiryOfItsKey() {
    PipelineFixture test = loadPipeline(EXPIRING);
    test.append("events", 5998, 1, 4, 3998, 1, 3, 1999, 1, 2, 0, 1, 1);

    assertThat(sealAndRead(test, 6000)).map(row -> row.get(2)).containsExactly(1L, 4L);
  }

  @Test
  void readOfALatestJoinDoesNotPostponeTheExpiry() {
    PipelineFixture test =
        loadPipeline(
            "join, kind: latest, inputs: {left: events, right: others}, on: [key], ttl: 2s");
    test.append("others", 0, 1, 9);
    test.append("events", 1999, 1, 0, 2000, 1, 0);
    test.pipeline.finish();

    assertThat(test.drainAndRead("result")).map(row -> row.get(6)).containsExactly(9L, null);
  }

  /** Rates and payments wait at each change of the shard count, and most rates are on disk. */
  @Test
  void everyShardOfALookupHasTheWholeStream() throws IOException {
    String text = createText("lookup, input: events, stream: others, on: [key]");
    PipelineFixture test = new PipelineFixture(text, Map.of("shards", "2"), LIMIT_BYTES);
    test.append(
        "others", LongStream.range(0, 3000).flatMap(key -> LongStream.of(0, key, -key)).toArray());
    for (long second = 1; second <= 5; second++) {
      long time = second * 1000;
      test.append("others", time + 300, 0, second);
      test.append(
          "events",
          LongStream.range(0, 600)
              .flatMap(index -> LongStream.of(time + index, index % 2 * (time * 2 / 5 + index), 0))
              .toArray());
      test.pipeline.seal("others", SealMap.ofAllKeys(time));
      sealAndRead(test, time);
      assertThat(test.pipeline.findDivergentOutputs()).isEmpty();
      int shardCount = List.of(5, 3, 1, 4, 2).get((int) second - 1);
      test.applyChange(
          Bundles.create(
              PipelineFixture.getText(text),
              Map.of("shards", String.valueOf(shardCount), "estimate_rates", "false")));
      assertThat(test.pipeline.getPartitionCount()).isEqualTo(3000L * shardCount);
    }
    test.pipeline.finish();

    assertThat(test.drainAndRead("result"))
        .hasSize(3000)
        .allSatisfy(
            row -> {
              long key = (Long) row.get(1);
              assertThat(row.get(6))
                  .isEqualTo(key == 0 ? ((Long) row.getFirst() - 300) / 1000 : -key);
            });
  }

  @Test
  void lookupSpreadsTheRecordsOfOneKey() {
    CompiledPipeline compiled =
        PipelineFixture.compilePipeline(
            createText("lookup, input: events, stream: others, on: [key]"), RuleVersion.CURRENT, 4);
    BatchBuilder events = new BatchBuilder(compiled.getTopology().sources().getFirst().schema());
    LongStream.range(0, 1000).forEach(time -> events.addRow(createRow(time, 1, 0)));

    var evaluation =
        compiled
            .createEvaluator(new LogGroup(LogGroup.Kind.SOURCE, 0))
            .evaluate(List.of(BatchCodec.encode(events.build())));

    assertThat(compiled.getTopology().stages().getFirst().shardCount()).isEqualTo(4);
    assertThat(IntStream.range(0, 4).map(shard -> evaluation.getRows(0, shard).rowCount()))
        .allMatch(count -> count > 200);
  }

  @Test
  void rollingWindowIncludesItsRecordAndExcludesItsStart() {
    PipelineFixture test =
        loadPipeline(
            ROLLING.replace(
                "total: sum(value)", "total: sum(value), least: min(value), previous: lag(value)"));
    test.append("events", 4000, 1, 8, 2000, 1, 4, 1999, 1, 2, 0, 1, 1);

    assertThat(sealAndRead(test, 5000))
        .map(Object::toString)
        .containsExactly("[1, 1, 1, null]", "[1, 3, 1, 1]", "[1, 6, 2, 2]", "[1, 8, 8, null]");
  }

  @Test
  void rollingFloatSumKeepsNoErrorOfAValueThatHasLeft() {
    PipelineFixture test = loadPipeline(ROLLING.replace("sum(value)", "sum(value / 10.0)"));
    test.append("events", 0, 1, Long.MAX_VALUE, 1999, 1, 1, 2000, 1, 0);

    assertThat(sealAndRead(test, 3000).getLast()).containsExactly(1L, 0.1);
  }

  /** Key 1 has two records exactly one gap apart. A late record of key 2 connects two sessions. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void sessionsDependOnNeitherSealsNorRestarts(boolean sealsBetween, boolean restarts)
      throws IOException {
    PipelineFixture test = loadPipeline(SESSIONS);
    test.append("events", 0, 1, 1, 1000, 2, 1, 4000, 2, 1);
    if (sealsBetween) {
      assertThat(sealAndRead(test, 2000)).containsExactly(createRow(1, 0, 2000, 1, 1));
    }
    if (restarts) {
      test.replace(createText(SESSIONS), 3, "result");
    }
    test.append("events", 2000, 1, 1, 2500, 2, 7);

    assertThat(sealAndRead(test, 6000))
        .containsExactlyInAnyOrder(
            createRow(1, 0, 2000, 1, 1),
            createRow(1, 2000, 4000, 1, 1),
            createRow(2, 1000, 6000, 3, 2));
    sealAndRead(test, 7000);
    assertThat(test.pipeline.getPartitionCount()).isZero();
  }

  /** Every key has one period of records. The replicas differ in when they evict and compact. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        EXPIRING,
        ROLLING,
        SESSIONS,
        "distinct, input: events, by: [key], ttl: 2s",
        "sequence, input: events, by: [key], ttl: 2s",
        "threshold, input: events, by: [key], when: count(distinct value) > 1, ttl: 2s",
        "aggregate, input: events, by: [key], emit: running, every: 1s, ttl: 2s, compute: {n: count(distinct value)}",
        "aggregate, input: events, by: [key], rolling: {time: time, size: 2s}, compute: {n: count(distinct value), m: max(value)}",
        "join, inputs: {left: events, right: events}, on: [key], ttl: 2s",
        "join, kind: latest, inputs: {left: events, right: events}, on: [key], ttl: 2s"
      })
  void diskUseLevelsOffAcrossRestores(String definition) throws IOException {
    PipelineFixture test =
        new PipelineFixture(createText(definition), Map.of("shards", "2"), LIMIT_BYTES);
    List<Long> diskBytes = new ArrayList<>();
    for (long second = 0; second < 48; second++) {
      long firstKey = second * 400;
      long time = second * 1000;
      test.append(
          "events",
          LongStream.range(0, 500)
              .flatMap(index -> LongStream.of(time + index, firstKey + index % 400, index))
              .toArray());
      sealAndRead(test, time + 1000);
      diskBytes.add(test.pipeline.compactState());
      assertThat(test.pipeline.getPartitionCount()).isLessThan(12 * 500);
      if (second % 10 == 9) {
        assertThat(test.pipeline.findDivergentOutputs()).isEmpty();
        test.replace(createText(definition), 1 + (int) second % 3, "result");
      }
    }

    long earlyBytes = Collections.max(diskBytes.subList(0, 12));
    assertThat(earlyBytes).isPositive();
    assertThat(Collections.max(diskBytes.subList(36, 48)))
        .as("%s", diskBytes)
        .isLessThan(2 * earlyBytes);
  }

  /** Thousands of sessions end at each of a few times, and most were extended after their start. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sessionsAreEmittedByEndAndThenByKey(boolean restarts) throws IOException {
    PipelineFixture test =
        new PipelineFixture(createText(SESSIONS), Map.of("shards", "1"), Long.MAX_VALUE);
    Random random = new Random(1);
    test.append(
        "events",
        LongStream.range(0, 16_000)
            .flatMap(index -> LongStream.of(random.nextInt(4), index / 2, 0))
            .toArray());
    assertThat(sealAndRead(test, 1000)).isEmpty();
    if (restarts) {
      test.replace(createText(SESSIONS), 1, "result");
    }

    assertThat(
            sealAndRead(test, 3000).stream()
                .map(row -> (Long) row.get(2) * 8000 + (Long) row.getFirst()))
        .hasSize(8000)
        .isSorted();
  }

  /** Bursts and pauses make the queue of one key grow into pages, shrink and empty. */
  @Test
  void rollingSumFollowsBurstsAndPauses() {
    PipelineFixture test =
        loadPipeline(
            ROLLING.replace("sum(value)", "sum(value), n: count(*) FILTER (WHERE value % 3 = 0)"));
    Random random = new Random(1);
    long[] times = new long[40_000];
    for (int index = 1, step = 1; index < times.length; index++) {
      step = random.nextInt(700) == 0 ? 1 << random.nextInt(7) : step;
      times[index] =
          times[index - 1] + step + (random.nextInt(500) == 0 ? random.nextInt(2500) : 0);
    }
    test.append(
        "events",
        IntStream.range(0, times.length)
            .boxed()
            .flatMapToLong(index -> LongStream.of(times[index], 1, index))
            .toArray());

    List<List<Object>> rows = sealAndRead(test, Long.MAX_VALUE);

    for (int last = 0, first = 0; last < times.length; last++) {
      while (times[last] - times[first] >= 2000) {
        first++;
      }
      assertThat(rows.get(last))
          .isEqualTo(
              createRow(
                  1,
                  (long) (first + last) * (last - first + 1) / 2,
                  last / 3 - Math.floorDiv(first - 1, 3)));
    }
  }

  @Test
  void oneKeysRollingWindowExceedsMemory() throws IOException {
    String definition =
        "aggregate, input: events, by: [key], rolling: {time: time, size: 10s},"
            + " compute: {time: time, total: sum(value), least: min(time), greatest: max(abs(value - 12000)), n: count(distinct value)}";
    PipelineFixture test =
        new PipelineFixture(createText(definition), Map.of("shards", "2"), LIMIT_BYTES);
    for (long start = 0; start < 30_000; start += 1000) {
      test.append(
          "events",
          LongStream.range(start, start + 1000)
              .flatMap(time -> LongStream.of(time, 1, time))
              .toArray());
      sealAndRead(test, start + 1000);
      if (start == 15_000) {
        assertThat(test.pipeline.compactState()).isGreaterThan(10 * LIMIT_BYTES);
        test.replace(createText(definition), 3, "result");
      }
    }

    assertThat(test.drainAndRead("result"))
        .hasSize(30_000)
        .allSatisfy(
            row -> {
              long last = (Long) row.get(1);
              long first = Math.max(0, last - 9999);
              long count = last - first + 1;
              assertThat(row)
                  .isEqualTo(
                      createRow(
                          1,
                          last,
                          (first + last) * count / 2,
                          first,
                          Math.max(Math.abs(first - 12_000), Math.abs(last - 12_000)),
                          count));
            });
    sealAndRead(test, 50_000);
    assertThat(test.pipeline.getPartitionCount()).isZero();
  }

  @Test
  void longerTtlRevivesNoKeyOnAnyReplica() throws IOException {
    PipelineFixture test = loadPipeline(EXPIRING.replace("2s", "10s"));
    test.append(
        "events",
        LongStream.range(0, 200)
            .flatMap(key -> LongStream.of(key < 100 ? 0 : 5000, key, 0))
            .toArray());
    sealAndRead(test, 10_000);

    test.applyChange(createText(EXPIRING.replace("2s", "1h")));
    test.append(
        "events", LongStream.range(0, 200).flatMap(key -> LongStream.of(60_000, key, 1)).toArray());

    assertThat(sealAndRead(test, 61_000))
        .filteredOn(row -> row.get(2).equals(1L))
        .hasSize(100)
        .allMatch(row -> (Long) row.get(1) < 100);
  }

  @Test
  void changedHavingKeepsRollingWindowsAndSparesWaitingRecords() throws IOException {
    PipelineFixture test = loadPipeline(ROLLING + ", having: total > 0");
    test.append("events", 0, 1, 1, 1000, 1, 2);
    sealAndRead(test, 1000);

    test.applyChange(createText(ROLLING + ", having: total > 10"));
    test.append("events", 1001, 1, 4, 1002, 1, 8);

    assertThat(sealAndRead(test, 2000))
        .containsExactly(createRow(1, 1), createRow(1, 3), createRow(1, 15));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        EXPIRING + "; ttl: 2s; order_by: [time], release: prefix; loses its 'ttl'",
        ROLLING + "; size: 2s; size: 3s; a setting changes",
        ROLLING + "; total:; n: count(*), total:; its aggregates change",
        SESSIONS + "; gap: 2s; gap: 1s; a setting changes",
        PERIODIC + "; every: 2s; every: 4s; a setting changes",
        PERIODIC + "; total:; time: time, total:; its output fields change"
      })
  void editThatTheStateDoesNotFitIsRefused(
      String definition, String part, String replacement, String reason) {
    Bundle next =
        Bundles.create(
            PipelineFixture.getText(createText(definition.replace(part, replacement))), Map.of());

    assertThat(loadPipeline(definition).analyzeChange(next).getRefusals().toString())
        .contains(reason);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "aggregate, input: events, by: [key, hour], every: 1s, compute: {n: count(*)}; add 'emit: running'",
        "aggregate, input: events, by: [key, hour], ttl: 1s, compute: {n: count(*)}; remove 'ttl'",
        "aggregate, input: events, by: [key, hour], compute: {n: lag(value)}; lag() is not allowed here",
        ROLLING + ", ttl: 1d; 'rolling' already frees the state",
        ROLLING + ", order_by: [value]; must start with 'time'",
        SESSIONS + ", emit: running; emitted when it ends",
        EXPIRING + ", force_order: true; remove 'force_order'",
        "join, kind: anti, inputs: {left: events, right: others}, on: [key], ttl: 1s; set 'release: prefix'",
        "lookup, input: events, stream: unsealed, on: [key]; `unsealed` has no seal",
        "lookup, input: events, stream: others, table: t.csv, on: [key]; remove 'table'",
        "distinct, input: unsealed, by: [key], ttl: 1s; `unsealed` has no seal",
        "distinct, input: keyed, by: [key], ttl: 1s; sealed without a time"
      })
  void invalidCombinationNamesItsRemedy(String definition, String message) {
    assertThatThrownBy(() -> loadPipeline(definition)).hasMessageContaining(message);
  }

  private static List<List<Object>> sealAndRead(PipelineFixture test, long beforeMillis) {
    test.pipeline.seal("events", SealMap.ofAllKeys(beforeMillis));
    return test.drainAndRead("result");
  }

  private static String createText(String definition) {
    return "components: {result: {type: %s}}\nsinks: [result]".formatted(definition);
  }

  private static PipelineFixture loadPipeline(String definition) {
    return new PipelineFixture(createText(definition));
  }
}
