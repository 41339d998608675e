package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.model.RuleVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Covers rows in slots and in lists, and strings in and beyond the pool, across restarts. */
class JoinStorageTest {
  private static final String PIPELINE =
      """
      pipeline: test
      sources:
        lefts:
          fields: {key: int64, text: {type: string, optional: true}, number: {type: int64, optional: true}}
          seal: []
        rights:
          fields: {key: int64, name: {type: string, optional: true}, size: {type: int64, optional: true}}
          seal: []
      components:
        joined: {type: join, kind: %s, inputs: {left: lefts, right: rights}, on: [key]}
      sinks: [joined]
      """;
  private static final int KEY_COUNT = 2_000;

  private final Random random = new Random(1);

  @ParameterizedTest
  @CsvSource({"inner, 5", "inner, 5000", "left, 5", "left, 5000"})
  void equalsNestedLoopJoin(String kind, int stringCount) {
    PipelineFixture fixture = PipelineFixture.load(PIPELINE.formatted(kind), RuleVersion.CURRENT);
    List<List<Object>> lefts = appendRows(fixture, "lefts", stringCount);
    List<List<Object>> rights = appendRows(fixture, "rights", stringCount);
    fixture.pipeline.finish();

    List<String> expected = new ArrayList<>();
    for (List<Object> left : lefts) {
      List<List<Object>> matches =
          rights.stream().filter(right -> right.getFirst().equals(left.getFirst())).toList();
      if (matches.isEmpty() && kind.equals("left")) {
        matches = List.of(Arrays.asList(null, null, null));
      }
      matches.forEach(
          right ->
              expected.add(
                  Stream.concat(left.stream(), right.stream().skip(1)).toList().toString()));
    }
    assertThat(fixture.drainAndRead("joined").stream().map(Object::toString).sorted().toList())
        .isEqualTo(expected.stream().sorted().toList());
    assertThat(fixture.pipeline.findDivergentOutputs()).isEmpty();
  }

  private List<List<Object>> appendRows(PipelineFixture fixture, String source, int stringCount) {
    List<List<Object>> rows = new ArrayList<>();
    for (int entry = 0; entry < 30; entry++) {
      List<?>[] entryRows = new List<?>[entry % 10 == 0 ? 600 : 60];
      for (int row = 0; row < entryRows.length; row++) {
        rows.add(
            Arrays.asList(
                random.nextLong(KEY_COUNT),
                random.nextInt(5) == 0 ? null : "text " + random.nextInt(stringCount),
                random.nextInt(5) == 0 ? null : random.nextLong()));
        entryRows[row] = rows.getLast();
      }
      fixture.appendRows(source, entryRows);
    }
    return rows;
  }
}
