package io.sealflow.node;

import static io.sealflow.node.CopyPipeline.CONSUMER;
import static io.sealflow.node.CopyPipeline.PRODUCER;
import static io.sealflow.node.CopyPipeline.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkConsumer;
import io.sealflow.protocol.control.MetadataMessages;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.feed.FeedMessages;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.Simulation;
import io.sealflow.storage.journal.JournalSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader and the replicas that it asks may all have missed a log's later segments. */
class StaleSegmentTest {
  private static final int FIRST_INGEST_NODE_ID = 6;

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
            id -> new NodeRole[] {id < FIRST_INGEST_NODE_ID ? NodeRole.WORKER : NodeRole.INGEST});
    producer = pipeline.waitFor(pipeline.client.openProducer(PRODUCER));
    readerProcess = simulation.addClient();
    reader = pipeline.connect(readerProcess);
    pipeline.produceRecords(producer, 1);
    pipeline.waitFor(reader.openConsumer(CONSUMER)).close();
    simulation.runFor(Duration.ofSeconds(1));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void doesNotCatchUpAtTheEndOfAnEarlierSegment(long seed) {
    startCluster(seed);
    List<Integer> staleNodes = getLastSegment().getNodeIds();
    int readerAddress = readerProcess.getAddress();
    simulation
        .getNetwork()
        .setFilter(
            (_, receiver, message) ->
                switch (message) {
                  case MetadataMessages.MetadataUpdate _, MetadataMessages.SnapshotChunk _ ->
                      receiver != readerAddress && !staleNodes.contains(receiver);
                  case LogMessages.Appends(List<LogMessages.Append> appends) ->
                      !staleNodes.contains(receiver)
                          || appends.getFirst().log().group().kind() == LogGroup.Kind.SOURCE;
                  case LogMessages.LogUpdate _ -> !staleNodes.contains(receiver);
                  default -> true;
                });
    simulation.runUntil(
        () -> getLastSegment().getNodeIds().stream().noneMatch(staleNodes::contains), TIMEOUT);
    pipeline.produceRecords(producer, 1);

    SinkConsumer consumer = pipeline.waitFor(reader.openConsumer(CONSUMER));
    simulation.schedule(
        Duration.ofSeconds(5), () -> simulation.getNetwork().setFilter((_, _, _) -> true));

    assertThat(pipeline.readIds(consumer, _ -> consumer.hasCaughtUp())).containsExactly(0L, 1L);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void catchesUpWithoutControllers(long seed) {
    startCluster(seed);
    List.of(0, 1, 2).forEach(nodeId -> simulation.getNode(nodeId).crash());

    SinkConsumer consumer = pipeline.waitFor(reader.openConsumer(CONSUMER));

    assertThat(pipeline.readIds(consumer, _ -> consumer.hasCaughtUp())).containsExactly(0L);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void catchesUpWithoutTheWriter(long seed) {
    startCluster(seed);
    simulation
        .getNetwork()
        .setFilter(
            (sender, _, message) ->
                !(message instanceof FeedMessages.LogEnds) || sender >= FIRST_INGEST_NODE_ID);

    SinkConsumer consumer = pipeline.waitFor(reader.openConsumer(CONSUMER));

    assertThat(pipeline.readIds(consumer, _ -> consumer.hasCaughtUp())).containsExactly(0L);
  }

  private WrittenLog.Segment getLastSegment() {
    ClusterMetadata metadata = pipeline.cluster.getMetadata();
    LogId log =
        new LogGroup(LogGroup.Kind.OUTPUT, metadata.getVersions().getActive().outputs().start())
            .getLog(0);
    return metadata.getWrittenLog(log).segments().getLast();
  }
}
