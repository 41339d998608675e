package io.sealflow.testkit.simulation;

import io.sealflow.client.AdminClient;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Source;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The producers, consumers and operator of a simulation. */
final class Workload {
  private static final Logger LOGGER = LoggerFactory.getLogger(Workload.class);
  private static final long EVENT_IDS_PER_PRODUCER = 1_000_000;

  /**
   * More producers divide the bursts of this many. Otherwise their backlog would grow faster than
   * the smallest journals and workers could ever drain it.
   */
  private static final int BURSTING_PRODUCER_COUNT = 5;

  private final Simulation simulation;
  private final RandomGenerator random;
  private final SimulatedCluster cluster;
  private SimulatedClient adminProcess;
  private AdminClient admin;
  private final List<ProducerHost> producers = new ArrayList<>();

  /** The producers that no window waits for at the start. */
  private final List<ProducerHost> lateJoiners;

  private final List<AssignedTimeWriter> assigningWriters = new ArrayList<>();
  private final List<SinkReader> readers = new ArrayList<>();
  private final List<CompletableFuture<?>> operatorCalls = new ArrayList<>();
  private final long eventTimeLagMillis;
  private final int meanGapMillis;
  private final int burstRowCount;
  private boolean isGenerating = true;

  Workload(
      Simulation simulation,
      SimulatedCluster cluster,
      List<ProducerInput> inputs,
      boolean isOverloaded) {
    this.simulation = simulation;
    this.cluster = cluster;
    random = simulation.getRandom();
    adminProcess = simulation.addClient();
    admin = cluster.connect(adminProcess).getAdminClient();
    inputs.forEach(input -> producers.add(new ProducerHost(simulation, cluster, input)));
    lateJoiners =
        producers.stream()
            .filter(producer -> producer.getInput().permitsRelease(0, SealMap.CLOSED))
            .toList();
    eventTimeLagMillis = random.nextBoolean() ? 0 : Duration.ofHours(1).toMillis();
    meanGapMillis = random.nextInt(30, 200);
    burstRowCount = isOverloaded ? 1000 / Math.max(1, inputs.size() / BURSTING_PRODUCER_COUNT) : 40;
  }

  /**
   * Returns the inputs of the initial members, and of one producer that may join later, or many
   * beside groups.
   */
  static List<ProducerInput> createInputs(SimulatedPipeline pipeline, RandomGenerator random) {
    List<ProducerInput> inputs = new ArrayList<>();
    Source events = pipeline.compiled().getTopology().sources().getFirst();
    int initialCount = events.initialProducers().size();
    int joinerCount = events.namedGroups().isEmpty() ? 1 : random.nextInt(8, 32);
    for (int index = 0; index < initialCount + joinerCount; index++) {
      inputs.add(
          new ProducerInput(
              SimulatedPipeline.EVENTS,
              "" + index,
              index * EVENT_IDS_PER_PRODUCER,
              random.nextBoolean()));
    }
    inputs.stream().skip(initialCount).forEach(ProducerInput::recordAbsence);
    if (pipeline.variant().hasSecondSource()) {
      inputs.add(new ProducerInput(SimulatedPipeline.CAPTURES, "0", -EVENT_IDS_PER_PRODUCER, true));
    }
    return inputs;
  }

  AdminClient getAdmin() {
    return admin;
  }

  List<ProducerHost> getLateJoiners() {
    return lateJoiners;
  }

  List<SinkReader> getReaders() {
    return readers;
  }

  List<SimulatedClient> getProcesses() {
    return Stream.of(
            producers.stream().flatMap(producer -> producer.getProcesses().stream()),
            assigningWriters.stream().flatMap(writer -> writer.getProcesses().stream()),
            readers.stream().map(SinkReader::getProcess))
        .flatMap(processes -> processes)
        .toList();
  }

  List<AssignedTimeWriter> getAssigningWriters() {
    return assigningWriters;
  }

  /** Starts a declared and an undeclared name of {@link SimulatedPipeline#ARRIVALS}. */
  void startAssigningWriters() {
    for (int index = 0; index < 2; index++) {
      assigningWriters.add(new AssignedTimeWriter(simulation, cluster, index));
      assigningWriters.getLast().startProcess();
    }
  }

  long getEventTimeMillis() {
    return Simulation.START_WALL_CLOCK_MILLIS
        + simulation.getElapsedNanos() / 1_000_000
        - eventTimeLagMillis;
  }

  void startReaders(List<String> sinks, DeliveryChecker checker) {
    for (String subscription : List.of("first", "second")) {
      readers.add(new SinkReader(simulation, cluster, sinks, subscription, checker));
    }
  }

  /** Starts the initial members, and the input of all producers. */
  void startProducers() {
    for (ProducerHost producer : producers) {
      if (!lateJoiners.contains(producer)) {
        producer.startSuccessor();
      }
      generateInput(producer);
    }
  }

  /** Begins a fault of a client or an operator's action, and returns the action that ends it. */
  Runnable beginFault(Fault kind) {
    ProducerHost producer = producers.get(random.nextInt(producers.size()));
    ProducerInput input = producer.getInput();
    switch (kind) {
      case PRODUCER_CRASH -> {
        LOGGER.debug("  Killing {}", input);
        producer.crash();
        return isPermanentlyLost(producer) ? () -> {} : producer::startIfStopped;
      }
      case PRODUCER_DUPLICATE -> producer.startSuccessor();
      case PRODUCER_REMOVAL -> {
        LOGGER.debug("  Removing {}", input);
        operatorCalls.add(admin.removeProducer(input.source, input.name));
      }
      case CONSUMER_RESTART -> readers.get(random.nextInt(readers.size())).restart();
      case DRAIN -> {
        List<SimulatedNode> nodes =
            cluster.getNodes(random.nextBoolean() ? NodeRole.INGEST : NodeRole.WORKER);
        return drainNode(nodes.getLast().getSpec().name());
      }
      default -> throw new IllegalArgumentException(kind.name());
    }
    return () -> {};
  }

  /** Gives every running producer {@code operationCount} further operations at once. */
  void generateBurst(int operationCount) {
    for (ProducerHost producer : producers) {
      for (int count = 0; count < operationCount && isGenerating && producer.isStarted(); count++) {
        producer.getInput().generateOperation(random, getEventTimeMillis(), burstRowCount);
      }
    }
  }

  /** Some producers keep running, and must find their sessions fenced. */
  void handleErasure() {
    readers.forEach(SinkReader::stop);
    reconnectOperator();
    for (ProducerHost producer : producers) {
      producer.getInput().recordErasure();
      if (producer.isStarted() && random.nextBoolean()) {
        producer.crash();
      }
    }
  }

  /** Some producers return only after their timeout. Ends the drains that the restore has kept. */
  void resumeClients(Map<LogId, Long> restoredEnds) {
    readers.forEach(reader -> reader.resume(restoredEnds));
    for (ProducerHost producer : producers) {
      simulation.schedule(Duration.ofMillis(random.nextInt(6000)), producer::startIfStopped);
    }
    cluster.getMetadata().getNodes().stream()
        .filter(NodeRecord::draining)
        .forEach(node -> operatorCalls.add(admin.setDraining(node.spec().name(), false)));
  }

  private void reconnectOperator() {
    adminProcess.crash();
    operatorCalls.clear();
    adminProcess = simulation.addClient();
    admin = cluster.connect(adminProcess).getAdminClient();
  }

  boolean hasPendingOperatorCall() {
    return operatorCalls.stream().anyMatch(call -> !call.isDone());
  }

  /** Ends the stream of every producer, restarting those that were lost. */
  void finishInputs() {
    isGenerating = false;
    assigningWriters.forEach(AssignedTimeWriter::stopGenerating);
    for (ProducerHost producer : producers) {
      producer.getInput().generateSeal(SealMap.CLOSED);
      producer.startIfStopped();
    }
  }

  /** Returns the inputs with an operation whose outcome is unknown. */
  List<ProducerInput> findUnresolvedInputs() {
    return producers.stream()
        .map(ProducerHost::getInput)
        .filter(input -> !input.isResolved())
        .toList();
  }

  /** Only one member is ever lost, because sessions do not expire while most are unreachable. */
  private boolean isPermanentlyLost(ProducerHost producer) {
    return producer.equals(producers.getFirst()) && random.nextBoolean();
  }

  private Runnable drainNode(String name) {
    LOGGER.debug("  Draining {}", name);
    CompletableFuture<?> drained = admin.setDraining(name, true);
    operatorCalls.add(drained);
    SimulatedClient caller = adminProcess;
    return () -> {
      if (caller.isRunning()) {
        operatorCalls.add(
            drained.handle((_, _) -> name).thenCompose(_ -> admin.setDraining(name, false)));
      }
    };
  }

  private void generateInput(ProducerHost producer) {
    if (isGenerating) {
      if (producer.isStarted() || random.nextInt(4) == 0) {
        producer.getInput().generateOperation(random, getEventTimeMillis(), burstRowCount);
      }
      simulation.schedule(
          Duration.ofMillis(random.nextInt(1, 2 * meanGapMillis)), () -> generateInput(producer));
    }
  }
}
