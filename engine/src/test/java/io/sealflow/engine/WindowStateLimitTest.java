package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.engine.MemoryBudget;
import io.sealflow.protocol.seal.SealMap;
import java.io.IOException;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WindowStateLimitTest {
  private static final int LIMIT_BYTES = 1 << 20;
  private static final int KEY_COUNT = 1000;
  private static final int SECOND_COUNT = 100;

  @Test
  void foldWithoutStepsSpillsInsteadOfOpeningWindows() throws IOException {
    String text =
        """
        components:
          totals: {type: aggregate, input: events, by: [key, second], compute: {total: sum(value)}}
        sinks: [totals]
        """;
    PipelineFixture fixture = new PipelineFixture(text, Map.of("combine", "false"), LIMIT_BYTES);
    for (int pass = 0; pass < 2; pass++) {
      for (long second = 0; second < SECOND_COUNT; second++) {
        long time = 1000 * second;
        fixture.append(
            "events",
            LongStream.range(0, KEY_COUNT).flatMap(key -> LongStream.of(time, key, key)).toArray());
        fixture.pipeline.drain();
      }
    }
    assertThat(fixture.pipeline.getSpillFileCount()).isPositive();
    for (long second = 1; second <= SECOND_COUNT / 2; second++) {
      assertThat(fixture.pipeline.getWindowStateBytes()).isLessThan(LIMIT_BYTES);
      fixture.pipeline.seal("events", SealMap.ofAllKeys(1000 * second));
      fixture.pipeline.drain();
    }
    fixture.replace(text, 3, "totals");
    fixture.pipeline.finish();

    assertThat(fixture.pipeline.findDivergentOutputs()).isEmpty();
    assertThat(fixture.drainAndRead("totals"))
        .hasSize(KEY_COUNT * SECOND_COUNT)
        .allMatch(row -> row.get(2).equals(2 * (Long) row.get(0)));
  }

  @Test
  void backlogOfOneBufferLeavesOthersTheirUnspillableRows() {
    MemoryBudget budget = new MemoryBudget(1000);
    MemoryBudget.Account lagging = budget.openAccount();
    MemoryBudget.Account current = budget.openAccount();
    budget.addUsage(600);
    lagging.addUsage(260);
    current.addUsage(50);

    assertThat(lagging.allowsMoreRows()).isFalse();
    assertThat(current.allowsMoreRows()).isTrue();
  }
}
