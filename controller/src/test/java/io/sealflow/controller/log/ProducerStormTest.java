package io.sealflow.controller.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.protocol.control.CallMessages.NotLeader;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.storage.journal.JournalSettings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Hundreds of producers that open, stall or wait at the same time. */
class ProducerStormTest {
  private static final int PRODUCER_COUNT = 300;
  private static final long SESSION_TIMEOUT_MILLIS = 10_000;

  private final LogCluster cluster =
      new LogCluster(5, 6, JournalSettings.SMALL, SESSION_TIMEOUT_MILLIS);
  private final SimulatedClient process = cluster.simulation.addClient();

  @Test
  void admitsProducersOnlyAsFastAsTheirLogsOpen() {
    List<CompletableFuture<Producer>> openings = startOpenings(5 * PRODUCER_COUNT);

    while (!openings.stream().allMatch(CompletableFuture::isDone)) {
      cluster.runFor(2);
      assertThat(countMembersWithoutOpenLog()).isLessThan(2 * PRODUCER_COUNT);
    }

    assertThat(openings).noneMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void admitsFewProducersWhileTheirWritersDoNotReachTheReplicas() {
    cluster
        .simulation
        .getNetwork()
        .setFilter((_, _, message) -> !(message instanceof LogMessages.Appends));
    List<CompletableFuture<Producer>> openings = startOpenings(5 * PRODUCER_COUNT);

    cluster.runFor(2500);
    assertThat(cluster.getMetadata().getProducers(0)).hasSizeLessThan(PRODUCER_COUNT);

    cluster.simulation.getNetwork().setFilter((_, _, _) -> true);
    cluster.runFor(2500);
    assertThat(openings).allMatch(opening -> opening.state() == Future.State.SUCCESS);
  }

  @Test
  void sendsFewCallsToFollowersWhileASlowLeaderAnswersOthers() {
    SealflowClient client = cluster.connect(process);
    cluster.await(client.openProducer(ProducerOptions.of(LogCluster.SOURCE, "first")));
    LogCluster.CONTROLLER_IDS.forEach(
        nodeId -> cluster.simulation.getNode(nodeId).setTaskCost(Duration.ofMillis(1)));

    IntStream.range(0, 3 * PRODUCER_COUNT)
        .mapToObj(index -> client.openProducer(ProducerOptions.of(LogCluster.SOURCE, "p" + index)))
        .toList()
        .forEach(cluster::await);

    assertThat(cluster.simulation.getNetwork().getMessageCount(NotLeader.class))
        .isLessThan(10 * 3 * PRODUCER_COUNT);
  }

  @Test
  void recoversNoLogAfterAShortSilenceOfManyWriters() {
    List<Producer> producers = openProducers();

    pauseProducers(4500);

    sealAndAwait(producers, 100);
    assertThat(cluster.getMetadata().getWrittenLogs().stream().map(WrittenLog::epoch))
        .containsOnly(1L);
  }

  @Test
  void rollsFewLogsOfAProcessThatHasStalled() {
    List<Producer> producers = openProducers();
    cluster
        .simulation
        .getNetwork()
        .setFilter((_, _, message) -> !(message instanceof LogMessages.Acknowledgements));
    cluster.runFor(1500);
    cluster.simulation.getNetwork().setFilter((_, _, _) -> true);

    sealAndAwait(producers, 100);

    assertThat(cluster.getMetadata().getWrittenLogs())
        .filteredOn(log -> log.version() > 1)
        .hasSizeLessThan(PRODUCER_COUNT / 10);
  }

  @Test
  void closesTheLogsOfManyEndedSessionsWithoutThatDelay() {
    List<Producer> producers = openProducers();
    // One producer stays on each connection.
    process.getLoop().execute(() -> producers.stream().skip(2).forEach(Producer::abort));

    cluster.runFor(4500);

    assertThat(countMembersWithoutOpenLog()).isEqualTo(PRODUCER_COUNT - 2);
  }

  @Test
  void aPausedReplicaEstablishesNoLeaseThatHasEnded() {
    cluster.openProducer(
        cluster.simulation.addClient(), ProducerOptions.of(LogCluster.SOURCE, "steady"));
    cluster.runFor(SESSION_TIMEOUT_MILLIS);
    startOpenings(6).forEach(cluster::await);
    cluster.runFor(SESSION_TIMEOUT_MILLIS - 1500);
    cluster.ingestNodes.getFirst().pause();
    cluster.runFor(500);
    process.crash();
    cluster.runFor(1300);
    cluster.ingestNodes.getFirst().resume();

    cluster.runFor(2 * SESSION_TIMEOUT_MILLIS);

    assertThat(cluster.getMetadata().getProducers(0))
        .filteredOn(producer -> producer.name().startsWith("p"))
        .hasSize(6)
        .noneMatch(ProducerRecord::isMember);
  }

  @Test
  void recoversAndReopensLogsInBatchesAfterALongSilence() {
    List<Producer> producers = openProducers();
    long epoch = cluster.getMetadata().getWrittenLogs().getLast().epoch();
    long version = cluster.getMetadata().getVersion();

    pauseProducers(8000);

    sealAndAwait(producers, 100);
    assertThat(cluster.getMetadata().getWrittenLogs().getLast().epoch()).isGreaterThan(epoch);
    assertThat(cluster.getMetadata().getVersion() - version).isLessThan(PRODUCER_COUNT / 3);
  }

  @Test
  void rollsNoLogWhileAllDisksAreSlow() {
    List<Producer> producers = openProducers();
    List<WrittenLog> logs = cluster.getMetadata().getWrittenLogs();
    cluster.ingestNodes.forEach(
        node -> node.getDisk().setSyncLatency(Duration.ofMillis(1200), Duration.ofMillis(1500)));

    for (int round = 1; round <= 4; round++) {
      sealAndAwait(producers, 100L * round);
    }

    assertThat(cluster.getMetadata().getWrittenLogs()).isEqualTo(logs);
  }

  @Test
  void aProducerThatWaitsForItsRecoveryDoesNotExpire() {
    for (String name : List.of("second", "third")) {
      cluster.openProducer(
          cluster.simulation.addClient(), ProducerOptions.of(LogCluster.SOURCE, name));
    }
    Producer producer = cluster.openProducer(process);
    cluster
        .simulation
        .getNetwork()
        .setFilter((_, _, message) -> !(message instanceof LogMessages.TailReport));
    pauseProducers(4500);
    cluster.runFor(SESSION_TIMEOUT_MILLIS);

    cluster.simulation.getNetwork().setFilter((_, _, _) -> true);

    sealAndAwait(List.of(producer), 100);
  }

  private long countMembersWithoutOpenLog() {
    return cluster.getMetadata().getProducers(0).stream()
        .filter(ProducerRecord::isMember)
        .filter(member -> cluster.getRecord(member.getLog()).status() != WrittenLog.Status.OPEN)
        .count();
  }

  private List<CompletableFuture<Producer>> startOpenings(int count) {
    SealflowClient client = cluster.connect(process);
    return IntStream.range(0, count)
        .mapToObj(index -> client.openProducer(ProducerOptions.of(LogCluster.SOURCE, "p" + index)))
        .toList();
  }

  private List<Producer> openProducers() {
    List<Producer> producers = startOpenings(PRODUCER_COUNT).stream().map(cluster::await).toList();
    cluster.runFor(1000);
    return producers;
  }

  private void pauseProducers(long millis) {
    process.pause();
    cluster.runFor(millis);
    process.resume();
  }

  private void sealAndAwait(List<Producer> producers, long time) {
    producers.stream().map(producer -> producer.seal(time)).toList().forEach(cluster::await);
  }
}
