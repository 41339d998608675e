package io.sealflow.controller.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.logclient.control.ControllerClient;
import io.sealflow.logclient.control.MetadataFollower;
import io.sealflow.logclient.control.UpstreamSelector;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.log.EventDigests;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.MetadataDelta;
import io.sealflow.protocol.metadata.MetadataScope;
import io.sealflow.protocol.metadata.WrittenLogRecord;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A leader has 2,000 logs with records of about 10 KB, and changes 200 of them each second. */
class MetadataRelayTest {
  private static final int LEADER_ID = 0;
  private static final int LOG_COUNT = 2000;
  private static final int CHANGES_PER_SECOND = 200;
  private static final LogGroup GROUP = new LogGroup(LogGroup.Kind.SOURCE, 0);

  private final Simulation simulation = new Simulation(1);
  private final Map<Integer, MetadataFollower> followers = new HashMap<>();
  private final ProducerState state =
      ProducerState.INITIAL.apply(
          new LogEntry.Digests(
              new EventDigests(
                  LongStream.range(0, 1000).toArray(),
                  simulation.getRandom().longs(1000).toArray())));

  @BeforeEach
  void startLeader() {
    simulation.addNode(
        LEADER_ID,
        NodeRole.CONTROLLER,
        context -> {
          createFollower(context, LEADER_ID).startLeading(1);
          for (int index = 0; index < LOG_COUNT; index++) {
            changeLog();
          }
          context
              .loop()
              .scheduleRepeating(
                  Duration.ofSeconds(1).dividedBy(CHANGES_PER_SECOND), this::changeLog);
        });
    simulation.runFor(Duration.ofMillis(100));
  }

  @Test
  void followerCatchesUpIfItsSnapshotOutlastsTheUsualHistory() {
    addFollower(1, LEADER_ID);
    simulation.getNetwork().setBandwidth(LEADER_ID, 1, 1_000_000);
    simulation.runFor(Duration.ofSeconds(12));
    simulation.getNetwork().setBandwidth(LEADER_ID, 1, 4_000_000);
    int[] snapshotCount = {0};
    getMetadata(1).addListener(change -> snapshotCount[0] += change.delta() == null ? 1 : 0);

    simulation.runUntil(() -> getLag(1) < CHANGES_PER_SECOND, Duration.ofSeconds(40));

    assertThat(snapshotCount[0]).isEqualTo(1);
  }

  @Test
  void followerLeavesARelayThatReadsASnapshot() {
    addFollower(1, LEADER_ID);
    addFollower(2, 1);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(followers.get(2).getUpstream().getNodeId()).isEqualTo(1);

    simulation.getNode(1).pause();
    simulation.runFor(Duration.ofSeconds(15));
    simulation.getNetwork().setBandwidth(LEADER_ID, 1, 500_000);
    simulation.getNode(1).resume();
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(getLag(1)).isGreaterThan(10 * CHANGES_PER_SECOND);
    assertThat(getLag(2)).isLessThan(CHANGES_PER_SECOND);
  }

  @Test
  void consumerReceivesNoDigests() {
    SimulatedClient client = simulation.addClient();
    ClusterMetadata metadata =
        new MetadataFollower(
                client.getLoop(),
                client.getNetwork(),
                new ControllerClient(client.getLoop(), client.getNetwork(), List.of(LEADER_ID)),
                MetadataScope.READER)
            .getMetadata();

    simulation.runFor(Duration.ofSeconds(5));

    assertThat(metadata.getWrittenLogs()).hasSize(LOG_COUNT);
    assertThat(metadata.getVersion()).isGreaterThan(LOG_COUNT + 4 * CHANGES_PER_SECOND);
    assertThat(simulation.getNetwork().getByteCount()).isLessThan(200L * metadata.getVersion());
  }

  private void addFollower(int nodeId, int preferredId) {
    simulation.addNode(
        nodeId, NodeRole.WORKER, context -> createFollower(context, preferredId).start());
  }

  private MetadataFollower createFollower(NodeContext context, int preferredId) {
    ControllerClient controllers =
        new ControllerClient(context.loop(), context.network(), List.of(LEADER_ID));
    controllers.setLeader(LEADER_ID);
    MetadataFollower follower =
        new MetadataFollower(
            context.loop(),
            context.network(),
            controllers,
            MetadataScope.NODE,
            (_, attempt) -> attempt == 0 ? preferredId : UpstreamSelector.CONTROLLER,
            context.node().id());
    new MetadataServer(context.loop(), context.network(), follower);
    followers.put(context.node().id(), follower);
    return follower;
  }

  private void changeLog() {
    ClusterMetadata metadata = getMetadata(LEADER_ID);
    long version = metadata.getVersion() + 1;
    WrittenLog log =
        new WrittenLog(
            GROUP.getLog((int) (version % LOG_COUNT)),
            version,
            1,
            WrittenLog.Status.CLOSED,
            1,
            List.of(),
            0,
            state);
    metadata.applyDelta(
        version, new MetadataDelta(List.of(new WrittenLogRecord(log)), List.of(), null, 0));
  }

  private ClusterMetadata getMetadata(int nodeId) {
    return followers.get(nodeId).getMetadata();
  }

  private long getLag(int nodeId) {
    return getMetadata(LEADER_ID).getVersion() - getMetadata(nodeId).getVersion();
  }
}
