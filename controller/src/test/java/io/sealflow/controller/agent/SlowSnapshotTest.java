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
import io.sealflow.protocol.metadata.MetadataDelta;
import io.sealflow.protocol.metadata.MetadataScope;
import io.sealflow.protocol.metadata.WrittenLogRecord;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node fetches about 2 MB of metadata from one of two controllers. */
class SlowSnapshotTest {
  private static final List<Integer> CONTROLLER_IDS = List.of(0, 1);
  private static final int WORKER_ID = 2;
  private static final int LOG_COUNT = 200;
  private static final long SNAPSHOT_BYTES = 2_100_000;

  private final Simulation simulation = new Simulation(1);
  private final Map<Integer, MetadataFollower> followers = new HashMap<>();

  @ParameterizedTest
  @CsvSource({"30000, 1", "64000, 100", "250000, 1", "500000, 50", "6000000, 150", "100000000, 1"})
  void snapshotCrossesTheLinkAboutOnce(long bytesPerSecond, int delayMillis) {
    simulation.addNode(0, NodeRole.CONTROLLER, this::startLeader);
    simulation.addNode(1, NodeRole.CONTROLLER, context -> createFollower(context).start());
    simulation.runFor(Duration.ofSeconds(3));
    long startBytes = simulation.getNetwork().getByteCount();
    simulation.addNode(WORKER_ID, NodeRole.WORKER, context -> createFollower(context).start());
    for (int controllerId : CONTROLLER_IDS) {
      simulation.getNetwork().setBandwidth(controllerId, WORKER_ID, bytesPerSecond);
      simulation.getNetwork().setDelay(controllerId, WORKER_ID, Duration.ofMillis(delayMillis));
      simulation.getNetwork().setDelay(WORKER_ID, controllerId, Duration.ofMillis(delayMillis));
    }

    simulation.runUntil(
        () ->
            followers.containsKey(WORKER_ID)
                && followers.get(WORKER_ID).getMetadata().getVersion() == LOG_COUNT,
        Duration.ofSeconds(10 + 4 * SNAPSHOT_BYTES / bytesPerSecond));

    assertThat(simulation.getNetwork().getByteCount() - startBytes)
        .isBetween(SNAPSHOT_BYTES / 2, 3 * SNAPSHOT_BYTES / 2);
  }

  private void startLeader(NodeContext context) {
    MetadataFollower leader = createFollower(context);
    leader.startLeading(1);
    ProducerState state =
        ProducerState.INITIAL.apply(
            new LogEntry.Digests(
                new EventDigests(
                    LongStream.range(0, 1000).toArray(),
                    simulation.getRandom().longs(1000).toArray())));
    LogGroup group = new LogGroup(LogGroup.Kind.SOURCE, 0);
    for (int index = 0; index < LOG_COUNT; index++) {
      WrittenLog log =
          new WrittenLog(
              group.getLog(index), 1, 1, WrittenLog.Status.CLOSED, 1, List.of(), 0, state);
      leader
          .getMetadata()
          .applyDelta(
              index + 1, new MetadataDelta(List.of(new WrittenLogRecord(log)), List.of(), null, 0));
    }
  }

  private MetadataFollower createFollower(NodeContext context) {
    ControllerClient controllers =
        new ControllerClient(context.loop(), context.network(), CONTROLLER_IDS);
    controllers.setLeader(0);
    MetadataFollower follower =
        new MetadataFollower(
            context.loop(),
            context.network(),
            controllers,
            MetadataScope.NODE,
            (_, _) -> UpstreamSelector.CONTROLLER,
            context.node().id());
    new MetadataServer(context.loop(), context.network(), follower);
    followers.put(context.node().id(), follower);
    return follower;
  }
}
