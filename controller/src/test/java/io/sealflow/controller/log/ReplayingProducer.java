package io.sealflow.controller.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerException.Code;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SendResult;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.simulator.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * Sends a fixed stream of events, some of them late or invalid, with seals between them. Each
 * successor replays it from an earlier point, and must be told the same outcomes.
 */
final class ReplayingProducer {
  private final LogCluster cluster;
  private final String name;
  private final boolean isRestricted;
  private final RandomGenerator random;

  /** By sequence number, whether the event was reported as saved. */
  private final TreeMap<Long, Boolean> outcomes = new TreeMap<>();

  private final List<String> violations = new ArrayList<>();
  SimulatedClient process;
  private Producer producer;
  private boolean stopped;

  ReplayingProducer(LogCluster cluster, String name) {
    this(cluster, name, false);
  }

  ReplayingProducer(LogCluster cluster, String name, boolean isRestricted) {
    this.isRestricted = isRestricted;
    this.cluster = cluster;
    this.name = name;
    random = cluster.simulation.getRandom();
    startSuccessor();
  }

  /** Starts another session; the previous process keeps running unless the caller kills it. */
  void startSuccessor() {
    SimulatedClient client =
        isRestricted
            ? cluster.simulation.addClient(new Principal(Principal.Role.PRODUCER, "*"))
            : cluster.simulation.addClient();
    process = client;
    producer = null;
    ProducerOptions options =
        ProducerOptions.of(LogCluster.SOURCE, name).withTimeout(Duration.ofHours(1));
    cluster.connect(client).openProducer(options).thenAccept(opened -> sendStream(client, opened));
  }

  void stopSending() {
    stopped = true;
  }

  /** Opens a last session, and checks the log against everything that any session was told. */
  void verifyLog() {
    process.crash();
    startSuccessor();
    cluster.runUntil(() -> producer != null);
    LogId log =
        cluster.getMetadata().getProducers(0).stream()
            .filter(record -> record.name().equals(name))
            .findFirst()
            .orElseThrow()
            .getLog();
    long endOffset = cluster.getRecord(log).baseOffset();
    cluster.runUntil(() -> cluster.isFullyReplicated(log, endOffset));
    assertThat(cluster.getServedEntries(log)).hasSize((int) endOffset);
    assertThat(violations).isEmpty();
    List<Long> ids = cluster.getServedIds(log);
    assertThat(ids).isSorted().doesNotHaveDuplicates();
    Set<Long> savedIds = new HashSet<>(ids);
    outcomes.forEach(
        (sequence, saved) ->
            assertThat(savedIds.contains(sequence))
                .as("event %d is saved", sequence)
                .isEqualTo(saved));
    if (!outcomes.isEmpty()) {
      assertThat(producer.getLastSavedSequence()).isGreaterThanOrEqualTo(outcomes.lastKey());
    }
  }

  int getOutcomeCount() {
    return outcomes.size();
  }

  private void sendStream(SimulatedClient client, Producer session) {
    if (client.equals(process)) {
      producer = session;
    }
    long[] nextSequence = {Math.max(0, session.getLastSavedSequence() + 1 - random.nextInt(60))};
    client
        .getLoop()
        .scheduleRepeating(
            Duration.ofMillis(10 + random.nextInt(40)),
            () -> {
              if (!stopped) {
                int rowCount = 1 + random.nextInt(20);
                sendEvents(session, nextSequence[0], rowCount);
                nextSequence[0] += rowCount;
              }
            });
  }

  private void sendEvents(Producer session, long firstSequence, int rowCount) {
    BatchBuilder builder = new BatchBuilder(LogCluster.SCHEMA);
    for (long sequence = firstSequence; sequence < firstSequence + rowCount; sequence++) {
      long time = sequence * 10 - (sequence % 17 == 0 ? 400 : 0);
      builder.addRow(List.of(sequence, time, sequence % 101 == 0 ? -1 : sequence % 10));
    }
    session.sendBatch(firstSequence, builder.build()).thenAccept(this::recordOutcomes);
    if (random.nextInt(4) == 0) {
      session.seal(firstSequence * 10 - 100);
    } else if (random.nextInt(4) == 0) {
      session.seal(List.of(KeyRange.of(random.nextInt(5), 7)), firstSequence * 10);
    }
  }

  private void recordOutcomes(SendResult result) {
    Map<Long, Code> refusals = new HashMap<>();
    result.refusals().forEach(refusal -> refusals.put(refusal.sequence(), refusal.code()));
    for (long sequence = result.firstSequence(); sequence <= result.lastSequence(); sequence++) {
      boolean saved = !refusals.containsKey(sequence);
      if (refusals.get(sequence) != Code.OUTCOME_UNKNOWN
          && outcomes.computeIfAbsent(sequence, _ -> saved) != saved) {
        violations.add("event " + sequence + " was reported both as saved and as refused");
      }
    }
  }
}
