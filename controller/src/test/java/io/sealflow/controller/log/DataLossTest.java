package io.sealflow.controller.log;

import static io.sealflow.controller.log.LogCluster.FIRST_LOG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.client.AdminClient;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.protocol.control.BlockedLogs.BlockedLog;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Loses two of three disks, which is more than the fault model allows. */
class DataLossTest {
  private static final String LOG_NAME = FIRST_LOG.toString();

  private final LogCluster cluster = new LogCluster(5, 3);
  private final AdminClient admin = cluster.createAdmin();
  private final List<SimulatedNode> lostNodes = cluster.ingestNodes.subList(0, 2);

  /** Leaves entry 0 on node 2. Only the seal step at the controllers knows of entries 1 and 2. */
  @BeforeEach
  void loseTwoReplicas() {
    SimulatedClient process = cluster.simulation.addClient();
    Producer producer = cluster.openProducer(process);
    cluster.await(producer.send(List.of(0, 50, 1)));
    cluster.runFor(200);
    cluster.ingestNodes.get(2).crash();
    cluster.await(producer.send(List.of(1, 50, 1)));
    cluster.await(producer.seal(100));
    cluster.runUntil(() -> cluster.getMetadata().getClosure(0).getOffset(0) == 3);
    process.crash();
    lostNodes.forEach(SimulatedNode::crash);
    lostNodes.forEach(node -> node.getDisk().wipe());
    cluster.getServedEntries(FIRST_LOG).clear();
    cluster.ingestNodes.get(2).restart();
  }

  @Test
  void namesTheAbsentNodesAndAcceptsNoLossWithoutThem() {
    // One replica alone starts no recovery, but a removal does.
    var _ = admin.removeProducer(LogCluster.SOURCE, "first");
    assertThat(waitForBlockedLog().reason()).contains("nodes [0, 1]");
    assertThatThrownBy(() -> cluster.await(admin.acceptLoss(LOG_NAME)))
        .hasMessageContaining("nodes [0, 1]");
    assertThatThrownBy(() -> cluster.await(admin.acceptLoss("SOURCE-0-9")))
        .hasMessageContaining("SOURCE-0-9");
  }

  @Test
  void endsBelowACommittedOffsetOnlyByCommandAndNeverReusesTheOffsets() {
    lostNodes.forEach(SimulatedNode::restart);
    cluster.runFor(30_000);
    assertThat(waitForBlockedLog().reason()).contains("entries 1 to 2", "producer 'first'");
    assertThat(cluster.getRecord(FIRST_LOG).status()).isEqualTo(WrittenLog.Status.RECOVERING);

    cluster.await(admin.acceptLoss(LOG_NAME));
    cluster.await(admin.acceptLoss(LOG_NAME));

    cluster.runUntil(() -> cluster.isFullyReplicated(FIRST_LOG, 3));
    assertThat(cluster.getServedIds(FIRST_LOG)).containsExactly(0L);
    assertThat(cluster.await(admin.getBlockedLogs()).logs()).isEmpty();
    assertThatThrownBy(cluster::openProducer).hasMessageContaining("another name");
    cluster.await(admin.removeProducer(LogCluster.SOURCE, "first"));
    Producer other =
        cluster.openProducer(
            cluster.simulation.addClient(), ProducerOptions.of(LogCluster.SOURCE, "other"));
    cluster.await(other.seal(200));
    cluster.runUntil(
        () -> cluster.getMetadata().getClosure(0).region().equals(SealMap.ofAllKeys(200)));
  }

  private BlockedLog waitForBlockedLog() {
    cluster.runUntil(() -> !cluster.await(admin.getBlockedLogs()).logs().isEmpty());
    BlockedLog blocked = cluster.await(admin.getBlockedLogs()).logs().getFirst();
    assertThat(blocked.log()).isEqualTo(FIRST_LOG);
    return blocked;
  }
}
