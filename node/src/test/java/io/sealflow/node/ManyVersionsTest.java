package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.AdminClient;
import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.ReplacementClient;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.node.pipeline.CheckedChange;
import io.sealflow.planner.Bundles;
import io.sealflow.planner.plan.PlannerOptions;
import io.sealflow.protocol.control.ReplacementMessages.VersionStatus;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Replaces a wide pipeline until the topologies of its versions exceed one metadata change. */
class ManyVersionsTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final int VERSION_COUNT = 9;

  private final Simulation simulation = new Simulation(1);
  private final SealflowClient client =
      AssembledCluster.startCompact(simulation).connect(simulation.addClient());
  private final AdminClient admin = client.getAdminClient();
  private final ReplacementClient replacements = new ReplacementClient(client);

  @Test
  void consumerReadsTheRecordsOfAllVersions() {
    Bundle active = createBundle(1);
    waitFor(admin.deploy(active, new PipelineCompiler().compile(active).getTopology()));
    Producer producer = waitFor(client.openProducer(ProducerOptions.of("events", "0")));
    for (int version = 2; version <= VERSION_COUNT; version++) {
      waitFor(producer.send(Collections.nCopies(producer.getSchema().size(), 0L)));
      waitFor(admin.waitUntilDrained(TIMEOUT));
      VersionStatus status = waitFor(replacements.getStatus());
      active = waitFor(admin.downloadBundle(status.deployment()));
      CheckedChange checked =
          CheckedChange.check(status, active, createBundle(version), CheckedChange.Overrides.NONE);
      waitFor(replacements.replace(checked.change().withNewVersion(), TIMEOUT));
    }

    assertThat(readVersionField()).isEqualTo(LongStream.range(1, VERSION_COUNT).boxed().toList());
    assertThat(waitFor(replacements.getStatus()).versions()).hasSizeLessThan(VERSION_COUNT);
  }

  private static Bundle createBundle(int version) {
    String fields =
        IntStream.range(0, 200)
            .mapToObj(index -> "field_" + index + "x".repeat(115) + ": int64")
            .collect(Collectors.joining(", "));
    List<String> names = IntStream.range(0, 40).mapToObj(index -> "copy_" + index).toList();
    String components =
        names.stream()
            .map(
                name ->
                    "%s: {type: map, input: events, add: {version: %d}}".formatted(name, version))
            .collect(Collectors.joining(", "));
    return Bundles.create(
        "{pipeline: wide, sources: {events: {fields: {%s}}}, components: {%s}, sinks: %s}"
            .formatted(fields, components, names),
        Map.of(PlannerOptions.SHARDS, "1"));
  }

  private List<Object> readVersionField() {
    List<LogPosition> ends = waitFor(admin.waitUntilDrained(TIMEOUT));
    SinkConsumer consumer = waitFor(client.openConsumer(ConsumerOptions.of("copy_0")));
    List<Object> values = new ArrayList<>();
    simulation.runUntil(
        () -> {
          SinkBatch batch = HourlyTotalsJob.pollBatch(consumer);
          for (int row = 0; batch != null && row < batch.getRowCount(); row++) {
            values.add(batch.getRecord(row).get("version"));
          }
          return consumer.hasReached(ends);
        },
        TIMEOUT);
    return values;
  }

  private <T> T waitFor(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, TIMEOUT);
  }
}
