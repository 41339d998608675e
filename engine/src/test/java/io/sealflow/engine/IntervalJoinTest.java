package io.sealflow.engine;

import static io.sealflow.engine.PipelineFixture.HOUR;
import static io.sealflow.engine.PipelineFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.seal.SealMap;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IntervalJoinTest {
  private static final String COMPONENTS =
      """
      components:
        left: {type: map, input: local, select: {time: time, key: key}}
        right: {type: map, input: events, select: {time: time, key: key}}
        result: {type: join, kind: %s, inputs: {left: left, right: right}, on: [key], interval: {time: time, from: -1s, to: 5s}}
      sinks: [result]
      """;

  @Test
  void innerJoinEmitsBothEndsOfTheIntervalWithoutASeal() {
    PipelineFixture test = new PipelineFixture(COMPONENTS.formatted("inner"));
    test.append("local", 10_000, 1, 0);
    test.append("events", 8999, 1, 0, 9000, 1, 0, 15_000, 1, 0, 15_001, 1, 0, 10_000, 2, 0);

    assertThat(test.drainAndRead("result"))
        .containsExactlyInAnyOrder(createRow(10_000, 1, 9000), createRow(10_000, 1, 15_000));
  }

  @Test
  void absenceIsReportedExactlyWhenTheIntervalIsSealed() {
    PipelineFixture test = new PipelineFixture(COMPONENTS.formatted("anti"));
    test.append("local", 9999, 1, 0, 10_000, 2, 0);
    test.pipeline.seal("local", SealMap.ofAllKeys(HOUR));
    test.pipeline.seal("events", SealMap.ofAllKeys(15_000));
    assertThat(test.drainAndRead("result")).containsExactly(createRow(9999, 1));

    test.append("events", 15_000, 2, 0);
    test.pipeline.finish();

    assertThat(test.drainAndRead("result")).containsExactly(createRow(9999, 1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"inner", "left", "anti"})
  void stateStaysBoundedWhileTimeAdvances(String kind) {
    PipelineFixture test = new PipelineFixture(COMPONENTS.formatted(kind));
    for (long second = 0; second < 200; second++) {
      for (long key = 20 * second; key < 20 * (second + 1); key++) {
        test.append("local", second * 1000, key, 0);
        test.append("events", second * 1000, key, 0);
      }
      test.pipeline.seal("local", SealMap.ofAllKeys(second * 1000));
      test.pipeline.seal("events", SealMap.ofAllKeys(second * 1000));
      test.pipeline.drain();
      assertThat(test.pipeline.getPartitionCount()).isLessThan(20 * 20);
    }
    test.pipeline.finish();

    assertThat(test.drainAndRead("result").size()).isEqualTo(kind.equals("anti") ? 0 : 4000);
    assertThat(test.pipeline.getPartitionCount()).isZero();
  }

  @Test
  void joinWithAnEndedReferenceStreamStoresOnlyThatStream() {
    PipelineFixture test =
        new PipelineFixture(
            """
        components:
          result: {type: join, inputs: {left: events, right: reference}, on: [key]}
        sinks: [result]
        """);
    test.append("events", 0, 1, 0, 0, 2, 0);
    test.append("reference", 0, 1, 0);
    test.pipeline.seal("reference", SealMap.FULL);
    test.pipeline.drain();
    test.append("events", 1, 1, 0, 1, 3, 0);

    assertThat(test.drainAndRead("result")).map(List::getFirst).containsExactly(0L, 1L);
    assertThat(test.pipeline.getPartitionCount()).isEqualTo(1);
  }
}
