package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import io.sealflow.protocol.control.SubscriptionRequests.CommitSubscription;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.HistoryPosition;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.SinkSubscription;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A stored subscription does not grow with the number of pipeline versions. */
class SubscriptionSizeTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final int VERSION_COUNT = 4;
  private static final int SHARD_COUNT = 2;
  private static final String SINK = "numbered";

  private final Simulation simulation = new Simulation(1);
  private final AssembledCluster cluster = AssembledCluster.startCompact(simulation);
  private final SealflowClient client = cluster.connect(simulation.addClient());
  private final AdminClient admin = client.getAdminClient();
  private Producer producer;

  /** Each version emits its number once. */
  @BeforeEach
  void deployVersions() {
    Bundle first = createBundle(1);
    waitFor(admin.deploy(first, new PipelineCompiler().compile(first).getTopology()));
    producer = waitFor(client.openProducer(ProducerOptions.of("events", "0")));
    ReplacementClient replacements = new ReplacementClient(client);
    sendEvent();
    for (int version = 2; version <= VERSION_COUNT; version++) {
      var status = waitFor(replacements.getStatus());
      Bundle active = waitFor(admin.downloadBundle(status.deployment()));
      CheckedChange checked =
          CheckedChange.check(status, active, createBundle(version), CheckedChange.Overrides.NONE);
      waitFor(replacements.replace(checked.change().withNewVersion(), TIMEOUT));
      sendEvent();
    }
  }

  @Test
  void subscriptionListsOneVersionAndRetainsExactlyTheUnreadRecords() {
    openConsumer("slow").close();
    assertThat(getStored("slow").positions()).hasSize(SHARD_COUNT);
    assertThat(readAndCommit("fast")).containsExactly(1L, 2L, 3L, 4L);
    assertThat(getStored("fast").positions()).hasSize(SHARD_COUNT);

    simulation.runFor(Duration.ofSeconds(20));
    assertThat(readAndCommit("slow")).containsExactly(1L, 2L, 3L, 4L);
    ClusterMetadata metadata = cluster.getMetadata();
    simulation.runUntil(
        () ->
            metadata.getVersions().getOutputEnds().stream()
                .allMatch(end -> metadata.getTruncationOffset(end.log()) == end.offset()),
        TIMEOUT);

    openConsumer("late").close();
    assertThat(getStored("late").positions()).hasSize(SHARD_COUNT);
    sendEvent();
    assertThat(readAndCommit("fast")).containsExactly(4L);
    assertThat(readAndCommit("late")).isNotEmpty().containsOnly(4L);
  }

  @Test
  void commitCannotReturnToAnOmittedVersion() {
    openConsumer("reader").close();
    SinkSubscription created = getStored("reader");
    readAndCommit("reader");
    SinkSubscription stored = getStored("reader");
    List<LogPosition> positions = new ArrayList<>(created.positions());
    positions.addAll(stored.positions());
    CommitSubscription request =
        new CommitSubscription(
            new SinkSubscription(stored.sink(), "reader", 9, positions, new byte[0], 1),
            stored.getCommitId(),
            HistoryPosition.getLatest(cluster.getMetadata()));

    CompletableFuture<SinkSubscription> reply = new CompletableFuture<>();
    client
        .getControllerClient()
        .call(request, TIMEOUT, reply::complete, reply::completeExceptionally);
    assertThatThrownBy(() -> waitFor(reply)).hasMessageContaining("would move back");
  }

  private static Bundle createBundle(int version) {
    return Bundles.create(
        """
        pipeline: versions
        sources: {events: {fields: {key: int64}}}
        components:
          sequenced: {type: sequence, input: events, by: [key], as: number}
          numbered: {type: map, input: sequenced, add: {version: %d}}
        sinks: [numbered]
        """
            .formatted(version),
        Map.of(PlannerOptions.SHARDS, String.valueOf(SHARD_COUNT)));
  }

  private void sendEvent() {
    waitFor(producer.send(List.of(0L)));
    waitFor(admin.waitUntilDrained(TIMEOUT));
  }

  private SinkConsumer openConsumer(String subscription) {
    return waitFor(client.openConsumer(ConsumerOptions.of(SINK).withSubscription(subscription)));
  }

  private SinkSubscription getStored(String name) {
    simulation.runFor(Duration.ofSeconds(1));
    return cluster
        .getMetadata()
        .getRecords(RecordKey.Kind.SUBSCRIPTION, SinkSubscription.class)
        .stream()
        .filter(subscription -> subscription.name().equals(name))
        .findFirst()
        .orElseThrow();
  }

  private List<Object> readAndCommit(String subscription) {
    List<LogPosition> ends = waitFor(admin.waitUntilDrained(TIMEOUT));
    List<Object> versions = new ArrayList<>();
    try (SinkConsumer consumer = openConsumer(subscription)) {
      simulation.runUntil(
          () -> {
            SinkBatch batch = HourlyTotalsJob.pollBatch(consumer);
            for (int row = 0; batch != null && row < batch.getRowCount(); row++) {
              versions.add(batch.getRecord(row).get("version"));
            }
            return consumer.hasReached(ends);
          },
          TIMEOUT);
      waitFor(consumer.commit(consumer.getCursor()));
    }
    return versions;
  }

  private <T> T waitFor(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, TIMEOUT);
  }
}
