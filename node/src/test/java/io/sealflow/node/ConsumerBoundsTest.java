package io.sealflow.node;

import static io.sealflow.node.CopyPipeline.CONSUMER;
import static io.sealflow.node.CopyPipeline.PRODUCER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.client.Producer;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkConsumer;
import io.sealflow.protocol.control.MetadataMessages;
import io.sealflow.protocol.feed.FeedMessages;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Where a consumer without a cursor starts, and when it has caught up. */
class ConsumerBoundsTest {
  private static final String EXPIRING =
      CopyPipeline.TEXT.replace("[events]", "[{stream: events, retention: 10s}]");

  private final Simulation simulation = new Simulation(1);
  private final CopyPipeline pipeline = new CopyPipeline(simulation, 3);
  private final Producer producer = pipeline.waitFor(pipeline.client.openProducer(PRODUCER));
  private final SimulatedClient process = simulation.addClient();
  private final SealflowClient client = pipeline.connect(process);

  @Test
  void catchesUpAtTheEndOfTheOpeningAlthoughABacklogRemains() {
    pipeline.produceRecords(producer, 3);
    dropMessages(FeedMessages.Data.class);
    SinkConsumer consumer = pipeline.waitFor(client.openConsumer(CONSUMER));
    simulation.runFor(Duration.ofSeconds(1));
    pipeline.produceRecords(producer, 2);
    dropMessages();

    assertThat(pipeline.readIds(consumer, _ -> consumer.hasCaughtUp())).containsExactly(0L, 1L, 2L);
  }

  @Test
  void doesNotCatchUpAtTheEndOfAReplacedVersion() {
    pipeline.produceRecords(producer, 1);
    pipeline.waitFor(client.openConsumer(CONSUMER)).close();
    dropMessages(MetadataMessages.MetadataUpdate.class, MetadataMessages.SnapshotChunk.class);
    pipeline.replacePipeline(EXPIRING.replace("10s", "1h"));
    pipeline.produceRecords(producer, 2);

    SinkConsumer consumer = pipeline.waitFor(client.openConsumer(CONSUMER));
    simulation.schedule(Duration.ofSeconds(5), this::dropMessages);

    assertThat(pipeline.readIds(consumer, _ -> consumer.hasCaughtUp())).containsExactly(0L, 1L, 2L);
  }

  @Test
  void doesNotCatchUpWhileItsMetadataLacksTheReplicasOfALog() {
    pipeline.waitFor(client.openConsumer(CONSUMER)).close();
    client
        .getMetadata()
        .addListener(
            _ -> {
              if (client.getMetadata().getVersions().getActive().number() == 2
                  && producer.getLastSavedSequence() < 0) {
                dropMessages(
                    MetadataMessages.MetadataUpdate.class, MetadataMessages.SnapshotChunk.class);
              }
            });
    pipeline.replacePipeline(EXPIRING.replace("10s", "1h"));
    pipeline.produceRecords(producer, 2);

    SinkConsumer consumer = pipeline.waitFor(client.openConsumer(CONSUMER));
    simulation.schedule(Duration.ofSeconds(5), this::dropMessages);

    assertThat(pipeline.readIds(consumer, _ -> consumer.hasCaughtUp())).containsExactly(0L, 1L);
  }

  @Test
  void catchesUpWithoutControllersAndOneReplica() {
    pipeline.produceRecords(producer, 2);
    pipeline.waitFor(client.openConsumer(CONSUMER)).close();
    IntStream.rangeClosed(0, 3).forEach(nodeId -> simulation.getNode(nodeId).crash());

    SinkConsumer consumer = pipeline.waitFor(client.openConsumer(CONSUMER));

    assertThat(pipeline.readIds(consumer, _ -> consumer.hasCaughtUp())).containsExactly(0L, 1L);
  }

  @Test
  void truncationBeforeTheFirstChunkMovesOnlyAStartThatTheCallerHasNotNamed() {
    pipeline.replacePipeline(EXPIRING);
    pipeline.produceRecords(producer, 2);
    dropMessages(FeedMessages.Data.class);
    SinkConsumer consumer = pipeline.waitFor(client.openConsumer(CONSUMER));
    SinkConsumer resumed =
        pipeline.waitFor(client.openConsumer(CONSUMER.withCursor(consumer.getCursor())));
    simulation.runFor(Duration.ofSeconds(40));
    dropMessages();
    pipeline.produceRecords(producer, 1);

    assertThat(pipeline.readIds(consumer, ids -> !ids.isEmpty())).containsExactly(2L);
    assertThatThrownBy(() -> pipeline.readBatch(resumed)).hasMessageContaining("CURSOR_EXPIRED");
  }

  @Test
  void recordsFromAfterTheOpeningAreNeverSkipped() {
    pipeline.replacePipeline(EXPIRING);
    dropMessages(FeedMessages.Data.class);
    SinkConsumer consumer = pipeline.waitFor(client.openConsumer(CONSUMER));
    simulation.runFor(Duration.ofSeconds(5));
    pipeline.produceRecords(producer, 2);
    simulation.runFor(Duration.ofSeconds(40));

    assertThatThrownBy(() -> pipeline.readBatch(consumer)).hasMessageContaining("CURSOR_EXPIRED");
  }

  /** Drops only the messages of {@code types} that are sent to the consumer's process. */
  private void dropMessages(Class<?>... types) {
    simulation
        .getNetwork()
        .setFilter(
            (_, receiver, message) ->
                receiver != process.getAddress() || !List.of(types).contains(message.getClass()));
  }
}
