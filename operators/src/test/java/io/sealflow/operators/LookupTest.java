package io.sealflow.operators;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.model.Component;
import io.sealflow.model.load.PipelineFiles;
import io.sealflow.model.load.PipelineLoader;
import io.sealflow.operators.factory.Operators;
import io.sealflow.operators.row.Rows;
import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LookupTest {
  private static final String PIPELINE =
      """
      pipeline: test
      sources:
        events:
          fields: {key: {type: int64, optional: true}, name: {type: string, optional: true}}
          producers: 1
      components:
        subject: {type: lookup, input: events, table: t.csv, fields: {key: int64, name: string, value: int64}, on: [%s]}
      sinks: [subject]
      """;

  @ParameterizedTest
  @CsvSource({"key, 5", "key, 9223372036854775807", "name, 5", "'key, name', 5"})
  void matchesKeysAndNeverNull(String on, long secondKey) {
    String table = "key,name,value\n0,a,10\n" + secondKey + ",b,20\n";
    String text = PIPELINE.formatted(on);
    if (!on.contains(",")) {
      String other = on.equals("key") ? "name" : "key";
      table = table.replaceFirst(other, "unused");
      text = text.replaceFirst(other + ": (int64|string)", "unused: string");
    }
    Component component =
        PipelineLoader.load(
                new PipelineFiles(
                    "p.yaml", text, Map.of("t.csv", table.getBytes(StandardCharsets.UTF_8))))
            .getComponent("subject");
    Batch input =
        Fixtures.createBatch(
            component.getInputs().getFirst().schema(),
            List.of(
                Fixtures.createRow(0, "a"),
                Fixtures.createRow(null, null),
                Fixtures.createRow(secondKey, "b"),
                Fixtures.createRow(-1, "c"),
                Fixtures.createRow(3, "c"),
                Fixtures.createRow(Long.MIN_VALUE, "c")));
    List<Long> expected = Arrays.asList(10L, null, 20L, null, null, null);
    StatelessOperator operator = Operators.createStateless(component);
    ArrayArena arena = new ArrayArena();
    Random random = new Random(1);
    for (int round = 0; round < 200; round++) {
      int[] rows = random.ints(random.nextInt(1 << (round % 7)), 0, expected.size()).toArray();
      arena.reset();
      Rows selected = Rows.of(input, arena).select(rows, rows.length);
      Rows output = operator.apply(0, selected, _ -> {}).rows();
      Column values = output.getColumn(output.getColumnCount() - 1);
      assertThat(IntStream.range(0, rows.length).mapToObj(values::getObject).toArray())
          .isEqualTo(Arrays.stream(rows).mapToObj(expected::get).toArray());
    }
  }
}
