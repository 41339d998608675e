package io.sealflow.controller;

import static io.sealflow.controller.SimulatedControlPlane.SOURCE;
import static io.sealflow.controller.SimulatedControlPlane.SOURCE_GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.controller.agent.NodeAgent;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.seal.SealStep;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Producers join, crash, expire and are removed while nodes and the network fail. All nodes must
 * see one step sequence, and no step may close a region before it covers every event in it.
 */
class RandomSealFaultTest {
  private static final int PRODUCER_COUNT = 5;
  private static final int KEY_COUNT = 40;
  private static final Duration TICK = Duration.ofMillis(50);

  private static final class Session {
    SimulatedClient process;
    CompletableFuture<Producer> producer;
  }

  private SimulatedControlPlane cluster;
  private RandomGenerator random;
  private final Session[] sessions = new Session[PRODUCER_COUNT];
  private final NavigableMap<Long, SealStep> steps = new TreeMap<>();
  private final Set<List<Long>> savedEvents = new HashSet<>();
  private long eventTime = 1000;

  static LongStream getSeeds() {
    long firstSeed = Long.getLong("sealflow.seed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("sealflow.seedCount", 15));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void stepsCoverEverySavedEvent(long seed) {
    // Every third cluster is large enough to have relays.
    cluster = new SimulatedControlPlane(seed, 4, seed % 3 == 0 ? 14 : 3);
    random = cluster.simulation.getRandom();
    cluster.deploy(3, 2000);
    cluster.simulation.getNetwork().setFaults(random.nextDouble(0.1), 0.03, 0.03);
    for (int tick = 0; tick < 600; tick++) {
      runProducers();
      if (random.nextInt(10) == 0) {
        injectFault();
      }
      cluster.simulation.runFor(TICK);
      recordSteps();
    }
    healCluster();
    finishProducers();
    recordSteps();
    verifySteps();
  }

  private void runProducers() {
    eventTime += 10;
    for (int index = 0; index < PRODUCER_COUNT; index++) {
      Session session = sessions[index];
      if (session == null || session.producer.isCompletedExceptionally()) {
        if (random.nextInt(40) == 0) {
          openSession(index);
        }
      } else if (session.producer.isDone() && !session.process.isPaused()) {
        sendRandomEntry(session.producer.join());
      }
    }
  }

  private void openSession(int index) {
    Session session = new Session();
    session.process = cluster.simulation.addClient();
    session.producer =
        cluster
            .connect(session.process)
            .openProducer(ProducerOptions.of(SOURCE, Integer.toString(index)));
    sessions[index] = session;
  }

  private void sendRandomEntry(Producer producer) {
    List<Long> event = List.of(random.nextLong(KEY_COUNT), eventTime - random.nextLong(600));
    producer.send(event).thenRun(() -> savedEvents.add(event));
    int choice = random.nextInt(6);
    if (choice == 0) {
      producer.seal(eventTime - 400);
    } else if (choice == 1) {
      List<KeyRange> keys =
          random.longs(12, 0, KEY_COUNT).mapToObj(key -> KeyRange.of(key, key)).toList();
      producer.seal(keys, eventTime - 200);
    }
  }

  private void injectFault() {
    SimulatedNode node = cluster.simulation.getNode(random.nextInt(cluster.specs.size()));
    int index = random.nextInt(PRODUCER_COUNT);
    Session session = sessions[index];
    Duration duration = Duration.ofMillis(random.nextInt(100, 4000));
    switch (random.nextInt(9)) {
      case 0 -> cluster.consensus.deposeLeader();
      case 1 -> {
        node.losePower();
        cluster.simulation.schedule(duration, node::restart);
      }
      case 2 -> pauseProcess(node, duration);
      case 3 -> {
        cluster
            .simulation
            .getNetwork()
            .cut(node.getAddress(), random.nextInt(cluster.specs.size()));
        cluster.simulation.schedule(duration, cluster.simulation.getNetwork()::heal);
      }
      case 4 -> cluster.admin.removeProducer(SOURCE, Integer.toString(index));
      case 5 -> cluster.admin.sealSource(SOURCE, SealMap.ofAllKeys(eventTime - 100));
      case 6 -> {
        if (session != null) {
          pauseProcess(session.process, duration);
        }
      }
      case 7 -> openSession(index);
      default -> {
        if (session != null) {
          session.process.crash();
          sessions[index] = null;
        }
      }
    }
  }

  private void pauseProcess(SimulatedProcess process, Duration duration) {
    process.pause();
    cluster.simulation.schedule(duration, process::resume);
  }

  private void healCluster() {
    cluster.simulation.getNetwork().setFaults(0, 0, 0);
    cluster.runForSeconds(10);
  }

  private void finishProducers() {
    for (int index = 0; index < PRODUCER_COUNT; index++) {
      cluster.waitFor(cluster.openProducer(Integer.toString(index)).sealAll());
    }
    cluster.waitUntil(
        () ->
            cluster.agents.values().stream()
                .allMatch(
                    agent -> agent.getMetadata().getClosure(0).region().equals(SealMap.FULL)));
    cluster.runForSeconds(5);
  }

  private void recordSteps() {
    for (NodeAgent agent : cluster.agents.values()) {
      ClusterMetadata metadata = agent.getMetadata();
      for (long number = Math.max(1, metadata.getLastStep() - 20);
          number <= metadata.getLastStep();
          number++) {
        SealStep step = metadata.getStep(number);
        assertThat(steps.computeIfAbsent(number, _ -> step)).isEqualTo(step);
      }
    }
  }

  private void verifySteps() {
    Set<List<Long>> missingEvents = new HashSet<>(savedEvents);
    ClusterMetadata metadata = cluster.getMetadata();
    for (int producer = 0; producer < metadata.getProducerSet(0).producerCount(); producer++) {
      LogId log = SOURCE_GROUP.getLog(producer);
      SealMap closed = SealMap.EMPTY;
      long nextOffset = 0;
      for (long number = 1; number <= metadata.getLastStep(); number++) {
        SealStep.SourceAdvance advance = metadata.getStep(number).advances().getFirst();
        for (LogPosition position : advance.positions()) {
          for (; position.log().equals(log) && nextOffset < position.offset(); nextOffset++) {
            for (List<Long> event : readEvents(log, nextOffset)) {
              assertThat(SealMap.isSealed(event.get(1), closed.getTime(event.get(0))))
                  .as(
                      "event %s at offset %d of %s follows a step that closed it",
                      event, nextOffset, log)
                  .isFalse();
              missingEvents.remove(event);
            }
          }
        }
        closed = closed.union(advance.region());
      }
    }
    assertThat(missingEvents).as("saved events that no step covers").isEmpty();
  }

  private List<List<Long>> readEvents(LogId log, long offset) {
    LogEntry entry =
        cluster.ingestRoles.values().stream()
            .map(role -> role.readCommitted(log, offset))
            .filter(Objects::nonNull)
            .findFirst()
            .orElseThrow(
                () ->
                    new AssertionError(
                        "a step awaits the missing offset " + offset + " of " + log));
    if (!(entry instanceof LogEntry.Events events) || events.batch().length == 0) {
      return List.of();
    }
    Batch batch = BatchCodec.decode(events.batch());
    return IntStream.range(0, batch.rowCount())
        .mapToObj(
            row -> List.of(batch.getColumn(0).values()[row], batch.getColumn(1).values()[row]))
        .toList();
  }
}
