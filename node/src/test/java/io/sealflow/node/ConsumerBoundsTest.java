package io.sealflow.node;

import static io.sealflow.node.CopyPipeline.CONSUMER;
import static io.sealflow.node.CopyPipeline.PRODUCER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Cursor;
import io.sealflow.client.Producer;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkConsumer;
import io.sealflow.protocol.control.MetadataMessages;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.feed.FeedMessages;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.wire.Message;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.Simulation;
import io.sealflow.worker.computed.ComputedLogMessages;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Where a consumer without a cursor starts, and when it has caught up. */
class ConsumerBoundsTest {
  enum DiskState {
    KEPT,
    EMPTY,
    OLD
  }

  private static final String EXPIRING =
      CopyPipeline.TEXT.replace("[events]", "[{stream: events, retention: 10s}]");
  private static final String NUMBERED =
      CopyPipeline.TEXT.replace(
          "sinks: [events]",
          "components: {numbered: {type: sequence, input: events}}\nsinks: [events, numbered]");
  private static final int INFORMED_NODE_ID = 5;
  private static final String SHARDED =
      CopyPipeline.TEXT.replace("[events]", "[events, {stream: numbered, retention: 10s}]")
          + "components: {numbered: {type: sequence, input: events, by: [id]}}";

  private final Simulation simulation = new Simulation(1);
  private final CopyPipeline pipeline =
      new CopyPipeline(simulation, 3, NodeRole.INGEST, NodeRole.WORKER, NodeRole.SEQUENCER);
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void doesNotCatchUpBeforeAnEntryWhoseCommitOnlyOneReplicaKnows(boolean isComputed) {
    if (isComputed) {
      pipeline.replacePipeline(NUMBERED);
    }
    ConsumerOptions options = isComputed ? ConsumerOptions.of("numbered") : CONSUMER;
    pipeline.produceRecords(producer, 1);
    SinkConsumer earlier = pipeline.waitFor(pipeline.client.openConsumer(options));
    assertThat(pipeline.readIds(earlier, ids -> !ids.isEmpty())).containsExactly(0L);
    Cursor cursor = earlier.getCursor();
    simulation.runFor(Duration.ofSeconds(1));
    simulation.getNetwork().setFilter(this::isDeliveredWithHiddenCommits);
    pipeline.waitFor(pipeline.sendEvents(producer, 1));
    assertThat(pipeline.readIds(earlier, ids -> !ids.isEmpty())).containsExactly(1L);

    SinkConsumer consumer = pipeline.waitFor(client.openConsumer(options.withCursor(cursor)));
    simulation.runFor(Duration.ofMillis(200));
    dropMessages();

    assertThat(pipeline.readIds(consumer, _ -> consumer.hasCaughtUp())).containsExactly(1L);
  }

  /** Node 3 lags, node 4 restarts, and the only other node with the entry is silent meanwhile. */
  @ParameterizedTest
  @CsvSource({
    "false, KEPT,  700", "false, KEPT,  15000", "true, KEPT,  700", "true, KEPT,  15000",
    "false, EMPTY, 700", "false, EMPTY, 15000", "true, EMPTY, 700", "true, EMPTY, 15000",
    "false, OLD,   700", "false, OLD,   15000", "true, OLD,   700", "true, OLD,   15000"
  })
  void doesNotCatchUpAtTheEndOfALaggingAndARestartedReplica(
      boolean isComputed, DiskState diskState, long silenceMillis) {
    if (isComputed) {
      pipeline.replacePipeline(NUMBERED);
    }
    ConsumerOptions options = isComputed ? ConsumerOptions.of("numbered") : CONSUMER;
    pipeline.produceRecords(producer, 1);
    SinkConsumer earlier = pipeline.waitFor(pipeline.client.openConsumer(options));
    assertThat(pipeline.readIds(earlier, ids -> !ids.isEmpty())).containsExactly(0L);
    Cursor cursor = earlier.getCursor();
    pipeline.waitFor(client.openConsumer(options)).close();
    simulation.runFor(Duration.ofSeconds(1));
    var oldDisk = simulation.getNode(4).getDisk().takeSnapshot();
    simulation
        .getNetwork()
        .setFilter((sender, receiver, _) -> reachesLaggingNode(sender, receiver));
    pipeline.waitFor(pipeline.sendEvents(producer, 1));
    assertThat(pipeline.readIds(earlier, ids -> !ids.isEmpty())).containsExactly(1L);

    simulation
        .getNetwork()
        .setFilter(
            (sender, receiver, message) ->
                sender != INFORMED_NODE_ID
                    && (receiver != process.getAddress() || !(message instanceof FeedMessages.Data))
                    && !(message instanceof LogMessages.Appends && sender < 0));
    simulation.getNode(4).crash();
    if (diskState == DiskState.EMPTY) {
      simulation.getNode(4).getDisk().wipe();
    } else if (diskState == DiskState.OLD) {
      simulation.getNode(4).getDisk().restore(oldDisk);
    }
    simulation.getNode(4).restart();
    SinkConsumer consumer = pipeline.waitFor(client.openConsumer(options.withCursor(cursor)));
    simulation.runFor(Duration.ofMillis(silenceMillis));
    dropMessages();

    assertThat(pipeline.readIds(consumer, _ -> consumer.hasCaughtUp())).containsExactly(1L);
  }

  private boolean reachesLaggingNode(int sender, int receiver) {
    return receiver != 3 || sender == process.getAddress() || (sender >= 0 && sender <= 3);
  }

  /** Node 3 is the log's writer. */
  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void catchesUpWithoutControllersAndOneReplica(int replicaNodeId) {
    pipeline.produceRecords(producer, 2);
    pipeline.waitFor(client.openConsumer(CONSUMER)).close();
    IntStream.of(0, 1, 2, replicaNodeId).forEach(nodeId -> simulation.getNode(nodeId).crash());

    SinkConsumer consumer = pipeline.waitFor(client.openConsumer(CONSUMER));

    assertThat(pipeline.readIds(consumer, _ -> consumer.hasCaughtUp())).containsExactly(0L, 1L);
  }

  /** The silent writer and controllers might have continued the log on added nodes. */
  @ParameterizedTest
  @CsvSource({"0, 2", "3, 3"})
  void readsWithoutControllersAndTheWriterButCatchesUpOnlyWithOneOfThem(
      int firstReturningId, int lastReturningId) {
    pipeline.produceRecords(producer, 2);
    pipeline.waitFor(client.openConsumer(CONSUMER)).close();
    IntStream.rangeClosed(0, 3).forEach(simulation.getNetwork()::isolate);

    SinkConsumer consumer = pipeline.waitFor(client.openConsumer(CONSUMER));

    assertThat(pipeline.readIds(consumer, ids -> ids.size() == 2)).containsExactly(0L, 1L);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(consumer.hasCaughtUp()).isFalse();
    IntStream.rangeClosed(firstReturningId, lastReturningId)
        .forEach(simulation.getNetwork()::reconnect);
    assertThat(pipeline.readIds(consumer, _ -> consumer.hasCaughtUp())).isEmpty();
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

  /** Only one replica learns of commits, and the consumer's process does not hear from that one. */
  private boolean isDeliveredWithHiddenCommits(int sender, int receiver, Message message) {
    if (receiver == process.getAddress()) {
      return sender != INFORMED_NODE_ID && !(message instanceof FeedMessages.Data);
    }
    return receiver == INFORMED_NODE_ID
        || switch (message) {
          case ComputedLogMessages.Votes _ -> false;
          case LogMessages.Appends(List<LogMessages.Append> appends) ->
              appends.stream()
                  .noneMatch(
                      append ->
                          append.log().group().kind() == LogGroup.Kind.OUTPUT
                              && append.committedOffset() > 1);
          default -> true;
        };
  }

  @Test
  void unreadShardsAreNotSkippedAfterTheFirstRecord() {
    pipeline.replacePipeline(SHARDED, 6);
    pipeline.produceRecords(producer, 100);
    SinkConsumer consumer = openWithSingleChunk();
    pipeline.readBatch(consumer);
    simulation.runFor(Duration.ofSeconds(40));
    dropMessages();

    assertThatThrownBy(() -> pipeline.readIds(consumer, _ -> consumer.hasCaughtUp()))
        .hasMessageContaining("CURSOR_EXPIRED");
  }

  @Test
  void truncationBetweenTheFirstChunksOfTwoShardsMovesTheStartOfAllShards() {
    pipeline.replacePipeline(SHARDED, 6);
    pipeline.produceRecords(producer, 100);
    SinkConsumer consumer = openWithSingleChunk();
    Cursor start = consumer.getCursor();
    // Finds the last consumer that opens before the truncation.
    while (true) {
      simulation.runFor(Duration.ofMillis(300));
      SinkConsumer next = openWithSingleChunk();
      if (!next.getCursor().equals(start)) {
        break;
      }
      consumer.close();
      consumer = next;
    }
    dropMessages();
    pipeline.produceRecords(producer, 1);

    assertThat(pipeline.readIds(consumer, ids -> ids.contains(100L))).containsExactly(100L);
  }

  /** Opens the sink of {@link #SHARDED}, and drops every chunk after the first. */
  private SinkConsumer openWithSingleChunk() {
    AtomicInteger chunkCount = new AtomicInteger();
    simulation
        .getNetwork()
        .setFilter(
            (_, receiver, message) ->
                receiver != process.getAddress()
                    || !(message instanceof FeedMessages.Data)
                    || chunkCount.incrementAndGet() == 1);
    return pipeline.waitFor(client.openConsumer(ConsumerOptions.of("numbered")));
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
