package io.sealflow.controller.log;

import static io.sealflow.controller.log.LogCluster.CUT_LOG;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.protocol.control.CallMessages;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.log.LogRequests.RollLog;
import io.sealflow.protocol.log.WrittenLog.Segment;
import io.sealflow.protocol.wire.MessageCodec;
import io.sealflow.simulator.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A writer that commits on the kept replicas 0 and 1 while it rolls off node 2. */
class RollTest {
  private final LogCluster cluster = new LogCluster(7, 3);
  private final SimulatedNetwork network = cluster.simulation.getNetwork();
  private final RecordingWriter writer = new RecordingWriter(cluster);
  private final List<RollLog> rolls = new ArrayList<>();
  private boolean dropsRolls = true;
  private boolean dropsCommits;

  /** Leaves the writer in a roll at offset 1 that the controllers have not received. */
  @BeforeEach
  void beginRoll() {
    cluster.runUntil(() -> writer.opened);
    commitEntries(1);
    network.setFilter(
        (_, _, message) -> {
          if (message instanceof CallMessages.Call call
              && MessageCodec.decode(new WireReader(call.request())) instanceof RollLog roll) {
            rolls.add(roll);
            return !dropsRolls;
          }
          return !(dropsCommits
              && message instanceof LogMessages.Appends appends
              && appends.appends().getFirst().committedOffset() > 1);
        });
    cluster.addIngestNode();
    cluster.await(
        cluster.createAdmin().setDraining(cluster.ingestNodes.get(2).getSpec().name(), true));
    cluster.runUntil(() -> !rolls.isEmpty());
    assertThat(rolls.getFirst().keptNodes()).containsExactly(0, 1);
  }

  @Test
  void commitsWithoutAPauseWhileTheControllersAreSlow() {
    int address = writer.process.getAddress();
    LogCluster.CONTROLLER_IDS.forEach(id -> network.setDelay(address, id, Duration.ofMillis(90)));
    dropsRolls = false;
    for (int entryCount = 2; entryCount <= 100; entryCount++) {
      writer.appendEntry();
      cluster.runFor(20);
      assertThat(writer.committedEntries).hasSize(entryCount);
    }
    assertThat(getOpenSegment().startOffset()).isEqualTo(1);
    assertReplicatedOffNode2();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void commitsNothingThatAKeptReplicaLacks(int nodeId) {
    network.cut(writer.process.getAddress(), nodeId);
    writer.appendEntry();
    cluster.runFor(900);
    assertThat(writer.committedEntries).hasSize(1);
    network.heal();
    cluster.runUntil(() -> writer.committedEntries.size() == 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void rollsAtTheCommittedOffsetIfAKeptReplicaHasRestarted(int nodeId) {
    commitEntries(5);
    cluster.ingestNodes.get(nodeId).getDisk().wipe();
    cluster.ingestNodes.get(nodeId).restart();
    cluster.runFor(500);
    completeRoll();
    assertThat(getOpenSegment().startOffset()).isEqualTo(6);
    assertReplicatedOffNode2();
  }

  @Test
  void rollsAtTheCommittedOffsetIfTruncationHasPassedTheRequestedOne() {
    commitEntries(5);
    cluster.runFor(100);
    cluster.truncateLogs(CUT_LOG.group(), 1, 2);
    cluster.runUntil(() -> cluster.getMetadata().getTruncationOffset(CUT_LOG) == 4);
    completeRoll();
    assertThat(getOpenSegment().startOffset()).isEqualTo(6);
    commitEntries(1);
    assertReplicatedOffNode2();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoversWhatWasCommittedDuringTheRoll(boolean hasCorruptEntry) {
    dropsCommits = true;
    // The later entries evict the first from the cache.
    for (int index = 0; index < 300; index++) {
      writer.appendEntry();
    }
    cluster.runUntil(() -> writer.committedEntries.size() == 301);
    if (hasCorruptEntry) {
      cluster.ingestNodes.get(0).getDisk().corrupt("journal/segment-0", 4124 + 1000);
    }
    network.isolate(1);
    network.cut(writer.process.getAddress(), 3);
    completeRoll();
    writer.process.crash();
    assertThat(getOpenSegment().startOffset()).isEqualTo(1);
    assertThat(getOpenSegment().getNodeIds()).containsExactly(0, 1, 3);

    dropsCommits = false;
    RecordingWriter successor = new RecordingWriter(cluster);
    cluster.runFor(5000);
    assertThat(successor.opened).isEqualTo(!hasCorruptEntry);
    network.heal();
    cluster.runUntil(() -> successor.opened);
    assertThat(successor.writer.getNextOffset()).isEqualTo(301);
  }

  private void completeRoll() {
    dropsRolls = false;
    cluster.runUntil(() -> getOpenSegment().number() > 1);
  }

  private void commitEntries(int count) {
    int expectedCount = writer.committedEntries.size() + count;
    for (int index = 0; index < count; index++) {
      writer.appendEntry();
    }
    cluster.runUntil(() -> writer.committedEntries.size() == expectedCount);
  }

  private void assertReplicatedOffNode2() {
    assertThat(getOpenSegment().getNodeIds()).containsExactly(0, 1, 3);
    cluster.runUntil(() -> cluster.isFullyReplicated(CUT_LOG, writer.committedEntries.size()));
    assertThat(cluster.getServedEntries(CUT_LOG)).isEqualTo(writer.committedEntries);
    assertThat(cluster.getRecord(CUT_LOG).epoch()).isEqualTo(1);
    assertThat(writer.fencingReason).isNull();
  }

  private Segment getOpenSegment() {
    return cluster.getRecord(CUT_LOG).getOpenSegment();
  }
}
