package io.sealflow.controller.log;

import static io.sealflow.controller.log.LogCluster.CUT_LOG;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.FieldType;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SendResult;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.metadata.Truncation;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Source;
import io.sealflow.storage.journal.JournalSettings;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One producer has used the budget and the reserve of every replica, and is never truncated. */
class BackpressureTest {
  private final LogCluster cluster =
      new LogCluster(3, 3, JournalSettings.SMALL.withBudgetBytes(200_000), Source.NO_TIMEOUT);

  @BeforeEach
  void fillJournals() {
    // A producer would lose its credit before it has sent this many rows.
    cluster.appendEventsWithoutDigests(createBatch(90_000));
    Producer producer = cluster.openProducer();
    cluster.runFor(1000);
    CompletableFuture<SendResult> blocked = producer.sendBatch(createBatch(1));
    cluster.runFor(2000);
    assertThat(blocked).isNotDone();
  }

  @Test
  void savesTheEventsOfAnotherProducerAfterEachTruncationOfItsLog() {
    Producer producer =
        cluster.openProducer(
            cluster.simulation.addClient(), ProducerOptions.of(LogCluster.SOURCE, "second"));
    for (int round = 0; round < 3; round++) {
      assertThat(cluster.await(producer.sendBatch(createBatch(4000))).refusals()).isEmpty();
      cluster.runFor(1000);
      CompletableFuture<SendResult> blocked = producer.sendBatch(createBatch(1));
      cluster.runFor(1000);
      assertThat(blocked).isNotDone();
      long endOffset = cluster.getServedEnd(LogCluster.FIRST_LOG.group().getLog(1));
      cluster.putRecords(new Truncation(LogCluster.FIRST_LOG.group(), new long[] {0, endOffset}));
      cluster.await(blocked);
    }
  }

  @Test
  void producerWithoutCreditTimeoutWaitsUntilItsLogIsTruncated() {
    Producer producer =
        cluster.openProducer(
            cluster.simulation.addClient(),
            ProducerOptions.of(LogCluster.SOURCE, "first")
                .withTimeout(Duration.ofSeconds(5))
                .withoutCreditTimeout());
    cluster.runFor(1000);
    CompletableFuture<SendResult> blocked = producer.sendBatch(createBatch(1));
    cluster.runFor(15_000);
    assertThat(blocked).isNotDone();

    cluster.truncateLogs(LogCluster.FIRST_LOG.group(), 1, 0);

    assertThat(cluster.await(blocked).refusals()).isEmpty();
  }

  @Test
  void storesALostEntryAlthoughALaterOneHasUsedTheShareOfItsLog() {
    RecordingWriter writer = createWriterWithGap();

    cluster.runUntil(() -> writer.writer.getCommittedOffset() == 2);
  }

  @Test
  void givesCreditToASuccessorAlthoughUncommittedEntriesExceedTheShareOfItsLog() {
    createWriterWithGap().process.crash();
    RecordingWriter successor = new RecordingWriter(cluster);
    cluster.runUntil(() -> successor.opened);
    cluster.runFor(2000);

    assertThat(cluster.getRecord(CUT_LOG).baseOffset()).isZero();
    assertThat(successor.writer.hasCredit()).isTrue();
  }

  @Test
  void storesNoMarkBehindARefusedEntry() {
    RecordingWriter writer = new RecordingWriter(cluster);
    cluster.runUntil(() -> writer.opened);
    writer.writer.append(new LogEntry.Rows(new byte[(int) JournalSettings.SMALL.reserveBytes()]));
    cluster.runFor(1000);
    double entryCount = cluster.simulation.getNode(0).getMetric("sealflow_ingest_entries_total");

    writer.writer.append(new LogEntry.Rows(new byte[10]));
    for (int time = 1; time <= 100; time++) {
      writer.writer.append(new LogEntry.Mark(SealMap.ofAllKeys(time)));
    }
    cluster.runFor(1000);

    assertThat(writer.writer.getCommittedOffset()).isOne();
    assertThat(cluster.simulation.getNode(0).getMetric("sealflow_ingest_entries_total"))
        .isPositive()
        .isEqualTo(entryCount);
  }

  /** Returns a writer whose first entry no replica has received, and whose second is large. */
  private RecordingWriter createWriterWithGap() {
    RecordingWriter writer = new RecordingWriter(cluster);
    cluster.runUntil(() -> writer.opened);
    cluster
        .simulation
        .getNetwork()
        .setFilter((_, _, message) -> !(message instanceof LogMessages.Appends));
    writer.writer.append(new LogEntry.Rows(new byte[10]));
    cluster.runFor(10);
    cluster.simulation.getNetwork().setFilter((_, _, _) -> true);
    writer.writer.append(new LogEntry.Rows(new byte[(int) JournalSettings.SMALL.reserveBytes()]));
    cluster.runFor(10);
    assertThat(writer.writer.getCommittedOffset()).isZero();
    return writer;
  }

  /** Returns rows of about 9 encoded bytes. */
  private Batch createBatch(int rowCount) {
    return Batch.of(
        rowCount,
        Column.of(FieldType.INT64, cluster.simulation.getRandom().longs(rowCount).toArray()),
        Column.of(FieldType.TIMESTAMP, new long[rowCount]),
        Column.of(FieldType.INT64, LongStream.range(0, rowCount).map(row -> row % 200).toArray()));
  }
}
