package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.FieldType;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.engine.FeedEvaluator;
import io.sealflow.protocol.id.LogGroup;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FeedTest {
  private static final int ROW_COUNT = 1000;

  @Test
  void combinesOnlyWhileThatRemovesMostRows() {
    FeedEvaluator evaluator =
        createEvaluator(
            "x: {type: aggregate, input: events, by: [key, hour], compute: {n: sum(value)}}", 1);
    List<byte[]> fewKeys = createEvents(row -> row % 10);

    assertThat(countRows(evaluator, fewKeys)).isEqualTo(10);
    assertThat(evaluator.evaluateUncombined(fewKeys).getRows(0, 0).inputRows().get())
        .hasSize(ROW_COUNT);
    countRows(evaluator, createEvents(row -> row / 2));
    assertThat(countRows(evaluator, fewKeys)).isEqualTo(ROW_COUNT);
    assertThat(IntStream.range(0, 100).map(_ -> countRows(evaluator, fewKeys))).endsWith(10);
  }

  @Test
  void orderedFeedKeepsStoredOrderThroughUnionAndShards() {
    FeedEvaluator evaluator =
        createEvaluator(
            "odd: {type: filter, input: events, where: key % 2 = 1},"
                + " both: {type: union, inputs: [odd, events]},"
                + " x: {type: sequence, input: both, by: [key]}",
            4);
    FeedEvaluator.Evaluation evaluation = evaluator.evaluate(createEvents(row -> row));

    int rowCount = 0;
    for (int shard = 0; shard < 4; shard++) {
      FeedEvaluator.ShardRows rows = evaluation.getRows(0, shard);
      assertThat(rows.inputRows().get()).isSorted().hasSizeBetween(300, 450);
      assertThat(BatchCodec.decode(rows.batch()).getColumn(1).values())
          .startsWith(Arrays.stream(rows.inputRows().get()).asLongStream().toArray());
      rowCount += rows.rowCount();
    }
    assertThat(rowCount).isEqualTo(ROW_COUNT * 3 / 2);
  }

  private static int countRows(FeedEvaluator evaluator, List<byte[]> events) {
    return evaluator.evaluate(events).getRows(0, 0).rowCount();
  }

  private static List<byte[]> createEvents(IntToLongFunction getKey) {
    return List.of(
        BatchCodec.encode(
            Batch.of(
                ROW_COUNT,
                Column.of(FieldType.TIMESTAMP, new long[ROW_COUNT]),
                Column.of(
                    FieldType.INT64, IntStream.range(0, ROW_COUNT).mapToLong(getKey).toArray()),
                Column.of(FieldType.INT64, new long[ROW_COUNT]))));
  }

  private static FeedEvaluator createEvaluator(String components, int shardCount) {
    String text = PipelineFixture.getText("components: {" + components + "}\nsinks: [x]\n");
    return new PipelineCompiler()
        .compile(Bundles.create(text, Map.of("shards", String.valueOf(shardCount))))
        .createEvaluator(new LogGroup(LogGroup.Kind.SOURCE, 0));
  }
}
