package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.sealflow.planner.Bundles;
import io.sealflow.planner.plan.PlannerOptions;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.engine.KeyShare;
import io.sealflow.protocol.topology.Bundle;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The status has the present shares of keys, whether rows arrive combined or wait in lanes. */
class HotKeyTest extends PoisonFixture {
  private static final int EVENTS_PER_SECOND = 240;

  private final SplittableRandom random = new SplittableRandom(1);
  private String aggregate;

  @Override
  Bundle createBundle(Placement placement, int release) {
    return Bundles.create(
        """
        pipeline: hot
        sources:
          events:
            fields: {time: timestamp, id: int64}
            derived: {hour: "window(time, '1h')"}
            seal: [hour]
            producers: 1
        components:
          totals: {type: aggregate, input: events, by: [hour, id], compute: {total: "%s"}}
        sinks: [totals]
        """
            .formatted(aggregate),
        Map.of(PlannerOptions.SHARDS, "1"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"count(*)", "avg(id)", "count(distinct time)", "sum(id)", "max(time)"})
  void sharesFollowTheLatestEvents(String expression) {
    aggregate = expression;
    startProducer(Placement.NONE, 1);
    sendEvents(60, 1);
    assertHotKey(1);
    sendEvents(20, 2);
    assertHotKey(2);
  }

  private void sendEvents(int secondCount, long hotId) {
    for (int second = 0; second < secondCount; second++) {
      BatchBuilder events = new BatchBuilder(producer.getSchema());
      for (int row = 0; row < EVENTS_PER_SECOND; row++) {
        events.addRow(List.of(0L, random.nextInt(10) < 6 ? hotId : random.nextLong(100, 200)));
      }
      await(producer.sendBatch(events.build()));
      simulation.runFor(Duration.ofSeconds(1));
    }
  }

  private void assertHotKey(long id) {
    int nodeId = getWorkers().getFirst().getSpec().id();
    List<KeyShare> keys =
        await(admin.getNodeStatuses(Set.of(nodeId), Duration.ofSeconds(10)))
            .get(nodeId)
            .activity()
            .states()
            .getFirst()
            .hotKeys();
    assertThat(keys).map(KeyShare::key).startsWith("{\"id\":" + id + "}");
    assertThat(keys.getFirst().share()).isCloseTo(0.6, within(0.12));
  }
}
