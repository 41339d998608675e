package io.sealflow.controller.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.metadata.MembershipChange;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedNode;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log passes to another name while its replicas' metadata is current, or is not. */
class LogReuseTest {
  private static final long METADATA_DELAY_MILLIS = 400;

  private final LogCluster cluster = new LogCluster(1, 3);
  private boolean isMetadataBlocked;
  private boolean isSuccessorBlocked;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyTheNewNameWritesAReusedLog(boolean isMetadataDelayed) {
    SimulatedClient former = addClient("former");
    SimulatedClient successor = addClient("successor");
    Set<Integer> replicaIds = Set.of(0, 1, 2);
    cluster
        .simulation
        .getNetwork()
        .setFilter(
            (sender, receiver, message) ->
                !replicaIds.contains(receiver)
                    || message instanceof LogMessages.LogUpdate
                    || (LogCluster.CONTROLLER_IDS.contains(sender)
                        ? !isMetadataBlocked
                        : !(isSuccessorBlocked && sender == successor.getAddress())));
    cluster.await(openProducer(former, "former").send(List.of(1, 0, 1)));
    cluster.await(cluster.createAdmin().removeProducer(LogCluster.SOURCE, "former"));
    cluster.deleteRecords(
        cluster
            .getMetadata()
            .getRecords(RecordKey.Kind.MEMBERSHIP_CHANGE, 0, MembershipChange.class));
    cluster.runFor(1000);

    isMetadataBlocked = isMetadataDelayed;
    isSuccessorBlocked = true;
    Producer producer = openProducer(successor, "successor");
    assertThat(cluster.getMetadata().getProducer(LogCluster.FIRST_LOG).name())
        .isEqualTo("successor");
    cluster.runFor(20);
    appendEvent(former, 2);
    cluster.runFor(20);
    isSuccessorBlocked = false;
    var saved = producer.send(List.of(3, 0, 1));
    cluster.runFor(METADATA_DELAY_MILLIS);
    isMetadataBlocked = false;
    cluster.await(saved);
    cluster.runFor(1000);

    assertThat(cluster.getServedIds(LogCluster.FIRST_LOG)).containsExactly(1L, 3L);
  }

  private SimulatedClient addClient(String name) {
    return cluster.simulation.addClient(
        new Principal(Principal.Role.PRODUCER, LogCluster.SOURCE + "/" + name));
  }

  private Producer openProducer(SimulatedClient process, String name) {
    return cluster.openProducer(process, ProducerOptions.of(LogCluster.SOURCE, name));
  }

  /** Sends the first entry of the open segment without opening a session. */
  private void appendEvent(SimulatedClient process, int eventId) {
    WrittenLog.Segment segment = cluster.getRecord(LogCluster.FIRST_LOG).getOpenSegment();
    byte[] batch =
        BatchCodec.encode(
            new BatchBuilder(LogCluster.SCHEMA).addRow(List.of(eventId, 0, 1)).build());
    LogMessages.Append append =
        new LogMessages.Append(
            LogCluster.FIRST_LOG,
            cluster.getRecord(LogCluster.FIRST_LOG).writerId(),
            segment.number(),
            segment.startOffset(),
            segment.startOffset(),
            List.of(new LogEntry.Events(0, 0, new long[0], new long[0], batch)),
            false);
    for (SimulatedNode node : cluster.ingestNodes) {
      process
          .getNetwork()
          .getPeer(node.getAddress())
          .send(new LogMessages.Appends(List.of(append)));
    }
  }
}
