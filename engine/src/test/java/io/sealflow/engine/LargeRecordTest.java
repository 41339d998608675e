package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.engine.local.LocalPipeline;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.BatchSizes;
import io.sealflow.protocol.engine.CompiledPipeline;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Records with long strings give the same output on all replicas. */
class LargeRecordTest {
  private static final String SOURCES =
      """
      pipeline: large
      sources:
        events:
          fields: {key: int64, id: int64, text: string}
          seal: [key]
          producers: 1
      components:
      """;

  /** {@code CONCAT} is one string of nine texts, and {@code COPIES} nine fields of one text. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "result: {type: map, input: events, select: {id: id, text: CONCAT}}",
        "result: {type: map, input: events, select: {id: id, COPIES}}",
        "result: {type: aggregate, input: events, by: [key], order_by: [id], emit: running,"
            + " compute: {id: id, text: CONCAT}}",
        "numbered: {type: sequence, input: events, by: [key], order_by: [id]}\n"
            + "  result: {type: map, input: numbered, select: {id: id, COPIES}}",
        "wide: {type: map, input: events, select: {key: key, id: id, text: CONCAT}}\n"
            + "  result: {type: deduplicate, input: wide, by: [key, id], order_by: [id]}"
      })
  void recordAboveTheLimitGoesToErrors(String components) {
    String copies =
        IntStream.range(0, 9)
            .mapToObj(index -> "text" + index + ": text")
            .collect(Collectors.joining(", "));
    CompiledPipeline compiled =
        compilePipeline(
            components
                .replace("COPIES", copies)
                .replace("CONCAT", String.join(" || ", Collections.nCopies(9, "text"))));
    LocalPipeline pipeline = startPipeline(compiled, 1, Long.MAX_VALUE);
    int maxLength = BatchSizes.MAX_ROW_CHARACTERS / 9;
    appendEvent(compiled, pipeline, 0, "x");
    appendEvent(compiled, pipeline, 1, "\u0001".repeat(maxLength + 1));
    appendEvent(compiled, pipeline, 2, "x".repeat(maxLength));
    pipeline.finish();

    int idColumn = compiled.getTopology().sinks().getFirst().schema().requireIndex("id");
    assertThat(pipeline.getRows("result").stream().map(row -> row.get(idColumn)))
        .containsExactlyInAnyOrder(0L, 2L);
    assertThat(pipeline.getRows("errors")).hasSize(1);
    List<Object> error = pipeline.getRows("errors").getFirst();
    assertThat(error.subList(0, 2)).containsExactly("result", "RECORD_TOO_LARGE");
    assertThat((String) error.get(2)).hasSizeLessThan(20_000).contains("\"id\":1").endsWith("}");
    assertThat(pipeline.findDivergentOutputs()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1 << 20, 8 << 20, Long.MAX_VALUE})
  void sortOfLongStringsDoesNotDependOnSpillsOrRestarts(long memoryLimitBytes) {
    CompiledPipeline compiled =
        compilePipeline("result: {type: sequence, input: events, by: [key], order_by: [id]}");
    LocalPipeline pipeline = startPipeline(compiled, memoryLimitBytes, memoryLimitBytes);
    Random random = new Random(memoryLimitBytes);
    List<List<Object>> expected = new ArrayList<>();
    for (long id = 0; id < 100; id++) {
      expected.add(List.of(0L, id, id + "x".repeat(1 << random.nextInt(10, 20)), id + 1));
    }
    List<List<Object>> shuffled = new ArrayList<>(expected);
    Collections.shuffle(shuffled, random);
    shuffled.forEach(
        row -> appendEvent(compiled, pipeline, (Long) row.get(1), (String) row.get(2)));
    pipeline.finish();

    assertThat(pipeline.getRows("result").equals(expected)).isTrue();
    assertThat(pipeline.findDivergentOutputs()).isEmpty();
  }

  private static CompiledPipeline compilePipeline(String components) {
    return new PipelineCompiler()
        .compile(Bundles.create(SOURCES + "  " + components + "\nsinks: [result]\n", Map.of()));
  }

  private static LocalPipeline startPipeline(
      CompiledPipeline compiled, long seed, long memoryLimitBytes) {
    return new LocalPipeline(
        compiled,
        TestDisks.createDisk(),
        new LocalPipeline.Settings(seed, 3, memoryLimitBytes, 0.05));
  }

  private static void appendEvent(
      CompiledPipeline compiled, LocalPipeline pipeline, long id, String text) {
    BatchBuilder event = new BatchBuilder(compiled.getTopology().sources().getFirst().schema());
    pipeline.append("events", event.addRow(List.of(0L, id, text)).build());
  }
}
