package io.sealflow.engine;

import static io.sealflow.engine.PipelineFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EmptySchemaTest {
  @Test
  void recordWithoutFieldsReachesAnotherStage() {
    PipelineFixture test =
        new PipelineFixture(
            """
            components:
              alarm: {type: threshold, input: unsealed, by: [], when: count(*) >= 2}
              named: {type: map, input: alarm, select: {rule: 7}}
              numbered: {type: sequence, input: named}
              counted: {type: sequence, input: alarm}
            sinks: [numbered, counted]
            """);
    test.append("unsealed", 0, 1, 1, 0, 2, 1, 0, 3, 1);

    assertThat(test.drainAndRead("numbered")).containsExactly(createRow(7, 1));
    assertThat(test.drainAndRead("counted")).containsExactly(createRow(1));
  }
}
