package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.client.ConsumerException;
import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Cursor;
import io.sealflow.client.LookupAnswer;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkConsumer;
import io.sealflow.client.SinkTable;
import io.sealflow.protocol.control.MetadataMessages.MetadataUpdate;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.metadata.ArchiveRestore;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The lost cursor has a metadata version within the restore point, and offsets beyond it. */
class LookupAcrossRestoreTest {
  private static final String PIPELINE =
      """
      pipeline: balances
      sources:
        payments:
          fields: {card_id: int64, amount: int64}
      components:
        balances: {type: aggregate, input: payments, by: [card_id], emit: running, compute: {balance: sum(amount)}}
      sinks: [{stream: balances, key: [card_id]}]
      """;

  private final ArchivedCluster cluster =
      new ArchivedCluster(
          43,
          simulation -> new AssembledCluster(simulation, new ClusterLayout(3, 3, 3).createNodes()));
  private SinkTable survivingTable;
  private Cursor restoredCursor;
  private Cursor lostCursor;
  private Cursor laterCursor;

  private void restoreAndExtendLogs() {
    cluster.deployPipeline(PIPELINE);
    survivingTable = openTable();
    Producer producer = openProducer();
    cluster.waitFor(producer.send(List.of(7L, 100L)));
    restoredCursor = waitForBalance(survivingTable, 100).getCursor();
    // The capture's last commit follows the restore point, and must not reach the table yet.
    cluster
        .simulation
        .getNetwork()
        .setFilter((_, _, message) -> !(message instanceof MetadataUpdate));
    cluster.createBackup();
    cluster.store.setReachable(false);
    SealflowClient laterClient = cluster.nodes.connect(cluster.simulation.addClient());
    laterCursor =
        cluster.waitFor(laterClient.openConsumer(ConsumerOptions.of("balances"))).getCursor();
    cluster.waitFor(producer.send(List.of(7L, 900L)));
    lostCursor = waitForBalance(survivingTable, 1000).getCursor();

    cluster.stopNodes();
    cluster.simulation.getNetwork().setFilter((_, _, _) -> true);
    cluster.restoreNodes();
    producer = openProducer();
    for (long amount = 1; amount <= 10; amount++) {
      cluster.waitFor(producer.send(List.of(7L, 1L)));
      waitForBalance(openTable(), 100 + amount);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostCursorIsRefused(boolean hasEarlierAnswer) {
    restoreAndExtendLogs();
    SinkTable table = openTable();
    if (hasEarlierAnswer) {
      waitForBalance(table, 110);
    }

    assertRefusesLookup(table.withCursor(lostCursor));
  }

  @Test
  void clientThatHasSeenLostRecordIsRefused() {
    restoreAndExtendLogs();

    assertRefusesLookup(survivingTable);
  }

  @Test
  void cursorWithinRestorePointIsAccepted() {
    restoreAndExtendLogs();

    waitForBalance(openTable().withCursor(restoredCursor), 110);
  }

  @Test
  void cursorWithLostMetadataVersionAndRestoredOffsetsIsAccepted() {
    restoreAndExtendLogs();

    waitForBalance(openTable().withCursor(laterCursor), 110);
  }

  /** Unlike the cursor of an answer, that of a consumer tells where its last record lies. */
  @Test
  void consumerCursorThatHasLostOnlyMarkersIsAccepted() {
    cluster.deployPipeline(
        PIPELINE
            .replace("amount: int64}", "amount: int64, time: timestamp}\n    seal: [time]")
            .replace("emit: running, ", "")
            .replace("by: [card_id]", "by: [card_id, time]"));
    Producer producer = openProducer();
    cluster.waitFor(producer.send(List.of(7L, 100L, 0L)));
    cluster.waitFor(producer.seal(1000));
    waitForBalance(openTable(), 100);
    cluster.createBackup();
    cluster.store.setReachable(false);
    cluster.waitFor(producer.seal(2000));
    List<LogPosition> ends =
        cluster.waitFor(cluster.client.getAdminClient().waitUntilDrained(ArchivedCluster.TIMEOUT));
    SinkConsumer consumer =
        cluster.waitFor(cluster.client.openConsumer(ConsumerOptions.of("balances")));
    cluster.waitUntil(
        () -> HourlyTotalsJob.pollBatch(consumer) == null && consumer.hasReached(ends));
    Cursor markerCursor = consumer.getCursor();

    cluster.restoreNodes();

    ArchiveRestore restore = ArchiveRestore.findLatest(cluster.nodes.getMetadata());
    assertThat(restore.containsPositions(ends)).isFalse();
    waitForBalance(openTable().withCursor(markerCursor), 100);
  }

  private void assertRefusesLookup(SinkTable table) {
    assertThatThrownBy(() -> cluster.waitFor(table.lookUpKey(7L)))
        .cause()
        .isInstanceOfSatisfying(
            ConsumerException.class,
            error -> assertThat(error.getCode()).isEqualTo(ConsumerException.Code.INVALID_CURSOR));
  }

  private LookupAnswer waitForBalance(SinkTable table, long balance) {
    cluster.waitUntil(
        () -> {
          var record = cluster.waitFor(table.lookUpKey(7L)).getRecord();
          return record != null && record.get("balance").equals(balance);
        });
    return cluster.waitFor(table.lookUpKey(7L));
  }

  private SinkTable openTable() {
    return cluster.waitFor(
        cluster.nodes.connect(cluster.simulation.addClient()).openTable("balances"));
  }

  private Producer openProducer() {
    return cluster.waitFor(cluster.client.openProducer(ProducerOptions.of("payments", "0")));
  }
}
