package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.engine.feed.OriginEvaluator;
import io.sealflow.plan.Plan;
import io.sealflow.plan.StoredPlans;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.engine.FeedEvaluator;
import io.sealflow.protocol.engine.FeedEvaluator.ShardRows;
import io.sealflow.protocol.engine.SpanTooLargeException;
import io.sealflow.protocol.id.LogGroup;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows whose computed strings exceed a limit are evaluated in slices, with the same results. */
class SlicedEvaluationTest {
  private static final LogGroup SOURCE = new LogGroup(LogGroup.Kind.SOURCE, 0);
  private static final int SHARD_COUNT = 3;
  private static final String PIPELINE =
      """
      pipeline: messages
      sources:
        events: {fields: {id: int64, body: {type: string, optional: true}, name: string}, seal: []}
      components:
        rendered:
          {type: map, input: events, select: {id: id, text: "replace(body, '%%', name)", name: name}}
        %s
      sinks: [result]
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "result: {type: filter, input: rendered, where: \"length(text) % 3 = 1 OR text IS NULL\"}",
        "result: {type: filter, input: rendered, where: id < 0}",
        "result: {type: map, input: rendered, select: {upper: upper(text), ratio: 9 / (id % 5)}}",
        "result: {type: aggregate, input: rendered, by: [name], compute: {last: max(text)}}",
        """
        odd: {type: filter, input: rendered, where: length(text) % 2 = 1}
          both: {type: union, inputs: [odd, rendered]}
          result: {type: sequence, input: both, by: [name]}
        """
      })
  void everyShardGetsTheSameRowsUnderAnyLimit(String components) {
    Plan plan = createPlan(components);
    SplittableRandom random = new SplittableRandom(1);
    IntFunction<List<?>> createRow =
        id ->
            Arrays.asList(
                (long) id,
                id % 7 == 0 ? null : "-%".repeat(random.nextInt(id % 50 == 1 ? 200 : 5)),
                "é".repeat(random.nextInt(9)));
    List<byte[]> entries =
        List.of(createEntry(plan, 150, createRow), createEntry(plan, 70, createRow));
    FeedEvaluator.Evaluation whole = new OriginEvaluator(plan, SOURCE).evaluateUncombined(entries);

    for (long limit : new long[] {1, 100, 1000, 5000, 10_000}) {
      FeedEvaluator.Evaluation sliced =
          new OriginEvaluator(plan, SOURCE, limit).evaluateUncombined(entries);
      for (int feed : findFeeds(plan)) {
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
          ShardRows expected = whole.getRows(feed, shard, SHARD_COUNT);
          ShardRows actual = sliced.getRows(feed, shard, SHARD_COUNT);

          assertThat(decodeRows(actual)).isEqualTo(decodeRows(expected));
          if (expected.rowCount() > 0) {
            assertThat(actual.inputRows().get()).isEqualTo(expected.inputRows().get());
          }
        }
      }
    }
  }

  /** The limit is exceeded within the combiner, after it has inserted the groups. */
  @Test
  void slicesAreCombinedAndCountEachRowOnce() {
    Plan plan =
        createPlan(
            "result: {type: aggregate, input: events, by: [name],"
                + " compute: {rows: \"count(*) FILTER (WHERE length(body || name) > 0)\"}}");
    List<byte[]> entries =
        List.of(createEntry(plan, 1000, id -> List.of((long) id, "body" + id, "name" + id % 2)));
    int feed = findFeeds(plan)[0];
    FeedEvaluator evaluator = new OriginEvaluator(plan, SOURCE, 1000);

    for (int round = 0; round < 2; round++) {
      List<List<Object>> partials = decodeRows(evaluator.evaluate(entries).getRows(feed, 0, 1));

      assertThat(partials).hasSizeBetween(3, 250);
      assertThat(partials.stream().mapToLong(row -> (Long) row.get(1)).sum()).isEqualTo(1000);
    }
  }

  @Test
  void spanLimitRefusesOnlyLargeOutputOfSeveralEntries() {
    Plan plan = createPlan("result: {type: filter, input: rendered, where: \"length(text) > 99\"}");
    byte[] selected = createEntry(plan, 50, id -> List.of((long) id, "%".repeat(50), "ab"));
    byte[] dropped = createEntry(plan, 50, id -> List.of((long) id, "%".repeat(49), "ab"));
    FeedEvaluator evaluator = new OriginEvaluator(plan, SOURCE, 1000);
    evaluator.enableSpanLimit();

    assertThat(countRows(plan, evaluator.evaluate(List.of(selected)))).isEqualTo(50);
    assertThat(countRows(plan, evaluator.evaluate(List.of(dropped, dropped)))).isZero();
    assertThatThrownBy(() -> countRows(plan, evaluator.evaluate(List.of(dropped, selected))))
        .isInstanceOf(SpanTooLargeException.class);
  }

  /** The rows share one string, but each error has its own copy. */
  @Test
  void spanLimitCountsTheTextOfErrors() {
    Plan plan =
        createPlan("result: {type: map, input: events, select: {name: name, ratio: 1 / id}}");
    byte[] entry = createEntry(plan, 50, _ -> Arrays.asList(0L, null, "n".repeat(100)));
    FeedEvaluator evaluator = new OriginEvaluator(plan, SOURCE, 1000);
    evaluator.enableSpanLimit();

    assertThatThrownBy(() -> countRows(plan, evaluator.evaluate(List.of(entry, entry))))
        .isInstanceOf(SpanTooLargeException.class);
    assertThat(countRows(plan, evaluator.evaluate(List.of(entry)))).isEqualTo(50);
  }

  @Test
  void entryWhoseIntermediateStringsExceedTheHeapIsEvaluated() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-Xmx128m",
                "-cp",
                System.getProperty("java.class.path"),
                getClass().getName())
            .redirectErrorStream(true)
            .start();

    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
  }

  /** Expands an entry to 400 MB, of which a filter selects one row. */
  public static void main(String[] arguments) {
    Plan plan = createPlan("result: {type: filter, input: rendered, where: \"text LIKE '0007%'\"}");
    List<byte[]> entries =
        List.of(
            createEntry(
                plan,
                800,
                id -> List.of((long) id, "%".repeat(500), "%04d".formatted(id).repeat(250))));
    FeedEvaluator.Evaluation evaluation = new OriginEvaluator(plan, SOURCE).evaluate(entries);

    assertThat(
            Arrays.stream(findFeeds(plan))
                .mapToObj(feed -> decodeRows(evaluation.getRows(feed, 0, 1)))
                .flatMap(List::stream)
                .map(List::getFirst))
        .containsExactly(7L);
  }

  private static int countRows(Plan plan, FeedEvaluator.Evaluation evaluation) {
    return Arrays.stream(findFeeds(plan))
        .map(feed -> evaluation.getRows(feed, 0, 1).rowCount())
        .sum();
  }

  private static Plan createPlan(String components) {
    return StoredPlans.read(Bundles.create(PIPELINE.formatted(components), Map.of()));
  }

  private static int[] findFeeds(Plan plan) {
    return IntStream.range(0, plan.topology().feeds().size())
        .filter(feed -> plan.topology().feeds().get(feed).origin().equals(SOURCE))
        .filter(plan.topology()::hasRowFeed)
        .toArray();
  }

  private static byte[] createEntry(Plan plan, int rowCount, IntFunction<List<?>> createRow) {
    BatchBuilder rows = new BatchBuilder(plan.topology().sources().getFirst().schema());
    IntStream.range(0, rowCount).mapToObj(createRow).forEach(rows::addRow);
    return BatchCodec.encode(rows.build());
  }

  private static List<List<Object>> decodeRows(ShardRows shardRows) {
    List<List<Object>> rows = new ArrayList<>();
    if (shardRows.rowCount() > 0) {
      Batch batch = BatchCodec.decode(shardRows.batch());
      IntStream.range(0, batch.rowCount()).mapToObj(batch::getRow).forEach(rows::add);
    }
    return rows;
  }
}
