package io.sealflow.node;

import static io.sealflow.node.CopyPipeline.PRODUCER;
import static io.sealflow.node.CopyPipeline.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Producer;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkConsumer;
import io.sealflow.protocol.control.MetadataMessages;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.feed.FeedMessages;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import io.sealflow.storage.journal.JournalSettings;
import java.time.Duration;
import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader and the replicas of a computed log may all have missed a move of its shard. */
class StalePlacementTest {
  private static final int FIRST_WORKER_ID = 6;
  private static final ConsumerOptions CONSUMER = ConsumerOptions.of("numbered");
  private static final String NUMBERED =
      CopyPipeline.TEXT.replace(
          "sinks: [events]",
          "components: {numbered: {type: sequence, input: events}}\nsinks: [numbered]");

  private Simulation simulation;
  private CopyPipeline pipeline;
  private Producer producer;
  private SimulatedClient readerProcess;
  private SealflowClient reader;

  private void startCluster(long seed) {
    simulation = new Simulation(seed);
    pipeline =
        new CopyPipeline(
            simulation,
            JournalSettings.SMALL,
            9,
            id ->
                id < FIRST_WORKER_ID
                    ? new NodeRole[] {NodeRole.INGEST, NodeRole.SEQUENCER}
                    : new NodeRole[] {NodeRole.WORKER});
    pipeline.replacePipeline(NUMBERED);
    producer = pipeline.waitFor(pipeline.client.openProducer(PRODUCER));
    readerProcess = simulation.addClient();
    reader = pipeline.connect(readerProcess);
    pipeline.produceRecords(producer, 1);
    pipeline.waitFor(reader.openConsumer(CONSUMER)).close();
    simulation.runFor(Duration.ofSeconds(1));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void doesNotCatchUpAtTheEndOfFormerReplicas(long seed) {
    startCluster(seed);
    List<Integer> staleNodes = getReplicaNodes().subList(0, 2);
    int readerAddress = readerProcess.getAddress();
    simulation
        .getNetwork()
        .setFilter(
            (sender, receiver, _) ->
                (sender == readerAddress || staleNodes.contains(sender))
                    == (receiver == readerAddress || staleNodes.contains(receiver)));
    simulation.runUntil(() -> !getReplicaNodes().containsAll(staleNodes), TIMEOUT);

    assertThat(produceAndRead()).containsExactly(0L, 1L);
  }

  /** The third replica learns of the first move, and then gets no further metadata. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void doesNotCatchUpAtTheEndOfThreeFormerReplicas(long seed) {
    startCluster(seed);
    List<Integer> staleNodes = getReplicaNodes();
    withholdMetadata(staleNodes.subList(0, 2), staleNodes.subList(0, 1));
    simulation.runUntil(() -> !getReplicaNodes().contains(staleNodes.get(0)), TIMEOUT);
    simulation.runFor(Duration.ofSeconds(2));
    withholdMetadata(staleNodes, staleNodes.subList(0, 2));
    simulation.runUntil(() -> !getReplicaNodes().contains(staleNodes.get(1)), TIMEOUT);

    assertThat(produceAndRead()).containsExactly(0L, 1L);
  }

  @Test
  void movesNoSecondReplicaUntilAFormerOneKnowsOfTheFirstMove() {
    startCluster(1);
    List<Integer> staleNodes = getReplicaNodes();
    withholdMetadata(staleNodes, staleNodes.subList(0, 1));
    simulation.runUntil(() -> !getReplicaNodes().contains(staleNodes.get(0)), TIMEOUT);
    withholdMetadata(staleNodes, staleNodes.subList(0, 2));

    simulation.runFor(Duration.ofMinutes(3));
    assertThat(getReplicaNodes()).contains(staleNodes.get(1));

    withholdMetadata(staleNodes.subList(0, 2), staleNodes.subList(0, 2));
    simulation.runUntil(() -> !getReplicaNodes().contains(staleNodes.get(1)), TIMEOUT);
    assertThat(produceAndRead()).containsExactly(0L, 1L);
  }

  /**
   * {@code staleNodes} get no input, and neither they nor the reader get metadata. Only the reader
   * receives messages from {@code silentNodes}.
   */
  private void withholdMetadata(List<Integer> staleNodes, List<Integer> silentNodes) {
    int readerAddress = readerProcess.getAddress();
    simulation
        .getNetwork()
        .setFilter(
            (sender, receiver, message) ->
                switch (message) {
                  case MetadataMessages.MetadataUpdate _, MetadataMessages.SnapshotChunk _ ->
                      receiver != readerAddress && !staleNodes.contains(receiver);
                  case FeedMessages.Data _ when staleNodes.contains(receiver) -> false;
                  default -> receiver == readerAddress || !silentNodes.contains(sender);
                });
  }

  /** The spare has none of the votes of the dead replica, which was the old disk's only witness. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void doesNotCatchUpAtTheEndOfAnOldDiskAndALaggingReplicaBesideASpare(long seed) {
    startCluster(seed);
    List<Integer> replicaIds = getReplicaNodes();
    SimulatedNode restored = simulation.getNode(replicaIds.get(1));
    var oldDisk = restored.getDisk().takeSnapshot();
    withholdInput(receiver -> receiver == replicaIds.get(2));
    deliverSecondRecord();

    withholdInput(receiver -> receiver >= FIRST_WORKER_ID);
    simulation.getNode(replicaIds.get(0)).crash();
    restored.crash();
    restored.getDisk().restore(oldDisk);
    restored.restart();
    simulation.runUntil(() -> !getReplicaNodes().contains(replicaIds.get(0)), TIMEOUT);
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(readBeforeFaultsEnd()).containsExactly(0L, 1L);
  }

  private void withholdInput(IntPredicate isWithheldFrom) {
    simulation
        .getNetwork()
        .setFilter(
            (_, receiver, message) ->
                !(message instanceof FeedMessages.Data && isWithheldFrom.test(receiver)));
  }

  @Test
  void catchesUpWithoutControllers() {
    startCluster(1);
    List.of(0, 1, 2).forEach(nodeId -> simulation.getNode(nodeId).crash());

    assertThat(readUntilCaughtUp()).containsExactly(0L);
  }

  @Test
  void catchesUpWithoutOneReplica() {
    startCluster(1);
    simulation.getNetwork().cut(getReplicaNodes().getFirst(), readerProcess.getAddress());

    assertThat(readUntilCaughtUp()).containsExactly(0L);
  }

  /** Has record 1 delivered, and opens the reader's consumer 5 s before the faults end. */
  private List<Long> produceAndRead() {
    deliverSecondRecord();
    return readBeforeFaultsEnd();
  }

  private void deliverSecondRecord() {
    pipeline.waitFor(pipeline.sendEvents(producer, 1));
    SinkConsumer witness = pipeline.waitFor(pipeline.client.openConsumer(CONSUMER));
    pipeline.readIds(witness, ids -> ids.contains(1L));
  }

  private List<Long> readBeforeFaultsEnd() {
    simulation.schedule(
        Duration.ofSeconds(5), () -> simulation.getNetwork().setFilter((_, _, _) -> true));
    return readUntilCaughtUp();
  }

  private List<Long> readUntilCaughtUp() {
    SinkConsumer consumer = pipeline.waitFor(reader.openConsumer(CONSUMER));
    return pipeline.readIds(consumer, _ -> consumer.hasCaughtUp());
  }

  private List<Integer> getReplicaNodes() {
    ClusterMetadata metadata = pipeline.cluster.getMetadata();
    LogGroup group =
        new LogGroup(LogGroup.Kind.OUTPUT, metadata.getVersions().getActive().outputs().start());
    return metadata.createLogLocator(null).getLastReplicaNodes(group.getLog(0));
  }
}
