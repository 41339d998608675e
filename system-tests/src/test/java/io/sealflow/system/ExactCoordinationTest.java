package io.sealflow.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import io.sealflow.node.security.CertificateAuthority;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.transport.ClusterFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Suspends each coordination mechanism in turn. Only the outputs that need it may stop. */
class ExactCoordinationTest {
  private static final String PIPELINE =
      """
      pipeline: placements
      sources:
        events:
          fields: {key: int64, time: timestamp}
          derived: {second: "window(time, '1s')"}
          seal: [key, second]
          producers: 2
          session_timeout: never
      components:
        copies: {type: filter, input: events, where: key >= 0}
        keys: {type: distinct, input: events, by: [key]}
        counts: {type: aggregate, input: events, by: [key, second], compute: {event_count: count(*)}}
        numbered: {type: sequence, input: events}
      sinks: [copies, keys, counts, numbered]
      """;

  /**
   * Longer than every failure detection, so that an output cannot depend on a timeout's absence.
   */
  private static final Duration OUTAGE = Duration.ofSeconds(6);

  @TempDir Path directory;
  private int eventCount;

  @Test
  void delaysOnlyTheOutputsThatNeedASuspendedMechanism() throws InterruptedException {
    try (var pipeline = new DeployedPipeline(startWithSeparateSequencers(), PIPELINE, 2);
        SinkRecords copies = pipeline.openSink("copies");
        SinkRecords keys = pipeline.openSink("keys");
        SinkRecords counts = pipeline.openSink("counts");
        SinkRecords numbered = pipeline.openSink("numbered")) {
      List<Producer> producers = pipeline.openProducers("events", 2);

      sendRound(producers.subList(0, 1), List.of(copies, keys, numbered));
      assertThat(counts.readUpTo(pipeline.waitUntilDrained())).as("with a withheld mark").isEmpty();
      sendRound(producers, List.of(copies, keys, counts, numbered));

      pipeline.getNodeIds(NodeRole.SEQUENCER).forEach(pipeline.cluster::pause);
      assertStopsAlone(numbered, producers, List.of(copies, keys, counts));
      pipeline.getNodeIds(NodeRole.SEQUENCER).forEach(pipeline.cluster::resume);
      sendRound(producers, List.of(copies, keys, counts, numbered));

      pipeline.getNodeIds(NodeRole.CONTROLLER).forEach(pipeline.cluster::pause);
      assertStopsAlone(counts, producers, List.of(copies, keys, numbered));
      pipeline.getNodeIds(NodeRole.CONTROLLER).forEach(pipeline.cluster::resume);
      sendRound(producers, List.of(copies, keys, counts, numbered));

      assertThat(pipeline.readDrained("numbered").stream().map(record -> record.getLast()))
          .containsExactlyElementsOf(LongStream.rangeClosed(1, eventCount).boxed().toList());
    }
  }

  @Test
  void allOutputsContinueAfterRestartsWhileAnIngestNodeIsGone() throws InterruptedException {
    try (var pipeline = new DeployedPipeline(directory, PIPELINE);
        SinkRecords copies = pipeline.openSink("copies");
        SinkRecords counts = pipeline.openSink("counts");
        SinkRecords numbered = pipeline.openSink("numbered")) {
      List<SinkRecords> sinks = List.of(copies, counts, numbered);
      List<Integer> nodeIds = pipeline.getNodeIds(NodeRole.INGEST);
      List<Producer> producers = pipeline.openProducers("events", 2);
      sendRound(producers, sinks);
      pipeline.cluster.kill(nodeIds.get(2));
      copies.readFor(OUTAGE);
      sendRound(producers, sinks);

      pipeline.cluster.kill(nodeIds.get(1));
      pipeline.cluster.wipe(nodeIds.get(1));
      pipeline.cluster.restart(nodeIds.get(1));
      sendRound(pipeline.openProducers("events", 2), sinks);
      pipeline.cluster.restart(nodeIds.get(2));
    }
  }

  private void assertStopsAlone(
      SinkRecords stopped, List<Producer> producers, List<SinkRecords> flowing)
      throws InterruptedException {
    int previousCount = eventCount;
    sendRound(producers, flowing);
    stopped.readFor(OUTAGE);
    sendRound(producers, flowing);
    assertThat(stopped.readFor(Duration.ofMillis(200))).hasSize(previousCount);
  }

  /** Saves and seals ten new keys, each of which causes one record in each sink. */
  private void sendRound(List<Producer> producers, List<SinkRecords> flowing)
      throws InterruptedException {
    for (int index = 0; index < 10; index++) {
      producers
          .get(index % producers.size())
          .send(List.of(eventCount, 1000L * eventCount++))
          .join();
    }
    producers.forEach(producer -> producer.seal(1000L * eventCount).join());
    for (SinkRecords sink : flowing) {
      assertThat(sink.readAtLeast(eventCount)).hasSize(eventCount);
    }
  }

  private LocalCluster startWithSeparateSequencers() {
    List<NodeSpec> nodes =
        new ClusterLayout(3, 3, 3, 2, Map.of())
            .createNodes().stream().map(ExactCoordinationTest::moveSequencerRole).toList();
    ClusterFile cluster =
        new ClusterFile(directory.resolve(ClusterFile.DEFAULT_NAME), nodes, Map.of());
    cluster.write();
    CertificateAuthority.createClusterCredentials(cluster);
    return LocalCluster.start(cluster.path());
  }

  /** Moves the sequencers from the ingest nodes to the layout's gateway nodes. */
  private static NodeSpec moveSequencerRole(NodeSpec node) {
    Set<NodeRole> roles = EnumSet.copyOf(node.roles());
    roles.remove(NodeRole.SEQUENCER);
    if (roles.remove(NodeRole.GATEWAY)) {
      roles.add(NodeRole.SEQUENCER);
    }
    return node.withRoles(roles);
  }
}
