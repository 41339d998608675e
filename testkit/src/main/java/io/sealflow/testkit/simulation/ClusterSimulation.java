package io.sealflow.testkit.simulation;

import io.sealflow.controller.leader.TopologyLookup;
import io.sealflow.protocol.control.ClusterStatus;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.MembershipChange;
import io.sealflow.protocol.metadata.MetadataChange;
import io.sealflow.protocol.metadata.Replacement;
import io.sealflow.protocol.metadata.Resharding;
import io.sealflow.protocol.wire.Message;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import io.sealflow.testkit.oracle.Tuple;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One seeded run of a whole cluster: deployment, load under faults, healing and verification. */
final class ClusterSimulation {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterSimulation.class);
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration REPAIR_TIME = Duration.ofSeconds(8);
  private static final Duration CHECK_PERIOD = Duration.ofMillis(50);

  private static final Duration INDEPENDENCE_TIMEOUT = Duration.ofSeconds(10);

  private final Simulation simulation;
  private final SimulatedPipeline pipeline;
  private final List<ProducerInput> inputs;
  private final SimulatedCluster cluster;
  private final Workload workload;
  private final DeliveryChecker checker;
  private final FaultInjector faults;
  private final QuorumMonitor quorums;
  private final StepMonitor steps;
  private int restoreCount;
  private TruncationMonitor truncations = new TruncationMonitor();
  private final List<BiConsumer<ClusterMetadata, MetadataChange>> metadataListeners =
      new ArrayList<>();

  ClusterSimulation(Simulation simulation, SimulatedPipeline pipeline) {
    this(simulation, new PipelineCache(), pipeline);
  }

  ClusterSimulation(Simulation simulation, PipelineCache pipelines, SimulatedPipeline pipeline) {
    this.simulation = simulation;
    this.pipeline = pipeline;
    LOGGER.debug("Pipeline {}", pipeline.variant());
    inputs = Workload.createInputs(pipeline, simulation.getRandom());
    quorums = new QuorumMonitor(simulation);
    steps = new StepMonitor(inputs);
    boolean isOverloaded = simulation.getRandom().nextInt(10) == 0;
    int lookupCount =
        pipeline.variant().tableCount() > 0
            ? Math.max(0, simulation.getRandom().nextInt(-2, 4))
            : 0;
    cluster =
        new SimulatedCluster(
            simulation, pipelines, isOverloaded, lookupCount, this::observeMetadata);
    workload = new Workload(simulation, cluster, inputs, isOverloaded);
    checker = new DeliveryChecker(pipeline, inputs, workload.getAssigningWriters());
    faults = new FaultInjector(simulation, cluster, workload);
    simulation.getNetwork().setFilter(this::acceptMessage);
    new StateTracer(simulation, cluster, inputs).start();
  }

  /** Returns the count of each injected fault, or throws if a promise is broken. */
  Map<Fault, Long> runScenario() {
    RandomGenerator random = simulation.getRandom();
    startPipeline();
    if (cluster.hasSeparateRoles() && random.nextInt(8) == 0) {
      checkIndependence();
    }
    if (random.nextInt(10) == 0) {
      runFaultRound(false);
      // The next round destroys other disks, and so loses whatever has not been repaired.
      simulation.runFor(REPAIR_TIME);
    }
    runFaultRound(random.nextInt(8) == 0);
    finishInputs();
    checkOutputs();
    return faults.getCounts();
  }

  SimulatedCluster getCluster() {
    return cluster;
  }

  Workload getWorkload() {
    return workload;
  }

  FaultInjector getFaults() {
    return faults;
  }

  /** Calls {@code listener} for every change on every node. */
  void addMetadataListener(Consumer<MetadataChange> listener) {
    addMetadataObserver((_, change) -> listener.accept(change));
  }

  /** As {@link #addMetadataListener}, with that node's metadata. */
  void addMetadataObserver(BiConsumer<ClusterMetadata, MetadataChange> observer) {
    metadataListeners.add(observer);
  }

  /** Returns the latest metadata that any node has. */
  ClusterMetadata getMetadata() {
    return cluster.getMetadata();
  }

  List<ProducerInput> getInputs() {
    return inputs;
  }

  DeliveryChecker getChecker() {
    return checker;
  }

  int getRestoreCount() {
    return restoreCount;
  }

  /** Erases every disk. The consumers stop until {@link #resumeClients}. */
  void eraseCluster() {
    restoreCount++;
    cluster.eraseDisks();
    faults.discardSnapshots();
    quorums.handleErasure();
    truncations = new TruncationMonitor();
    workload.handleErasure();
  }

  /** Continues on a restored cluster, whose output logs ended at {@code restoredEnds}. */
  void resumeClients(Map<LogId, Long> restoredEnds) {
    checker.discardLostEntries(restoredEnds);
    workload.resumeClients(restoredEnds);
    waitUntil("the consumers", () -> workload.getReaders().stream().allMatch(SinkReader::isOpen));
  }

  boolean isReplacing() {
    Replacement replacement = getMetadata().getReplacement();
    return (replacement != null && !replacement.phase().isFinished())
        || !Resharding.getRunning(getMetadata()).isEmpty();
  }

  /** Reads a sink of the drained pipeline with a new consumer. */
  SinkReader readSinkToEnd(String sink) {
    List<LogPosition> ends =
        waitFor("the drain", workload.getAdmin().waitUntilDrained(PROGRESS_TIMEOUT.dividedBy(2)));
    SinkReader reader = new SinkReader(simulation, cluster, List.of(sink), "last", checker);
    waitUntil("the end of " + sink, () -> reader.hasReached(ends));
    return reader;
  }

  /** Deploys the pipeline, and starts its consumers and producers. */
  void startPipeline() {
    waitFor("the start", workload.getAdmin().waitUntilReady(PROGRESS_TIMEOUT));
    waitFor(
        "the deployment",
        workload.getAdmin().deploy(pipeline.bundle(), pipeline.compiled().getTopology()));
    workload.startReaders(pipeline.getSinkNames(), checker);
    waitUntil(
        "the subscriptions", () -> workload.getReaders().stream().allMatch(SinkReader::isOpen));
    workload.startProducers();
    if (pipeline.variant().hasEventTimeRules()) {
      workload.startAssigningWriters();
    }
  }

  void finishInputs() {
    workload.finishInputs();
    waitUntil("the producers' outcomes", () -> workload.findUnresolvedInputs().isEmpty());
    List<AssignedTimeWriter> writers = workload.getAssigningWriters();
    if (!writers.isEmpty()) {
      waitUntil(
          "the last arrivals", () -> writers.stream().allMatch(AssignedTimeWriter::isFinished));
      long endMillis = writers.getFirst().getMaxAssignedMillis() + SimulatedPipeline.PERIOD_MILLIS;
      waitUntil("the seal of the quiet source", () -> getClosedArrivalMillis() >= endMillis);
    }
  }

  private long getClosedArrivalMillis() {
    ClusterMetadata metadata = getMetadata();
    int source = TopologyLookup.findSource(metadata, SimulatedPipeline.ARRIVALS);
    return metadata.getClosure(source).region().getMinTime();
  }

  /** Waits until the consumers have read every sink to its end, and returns one of them. */
  SinkReader waitUntilRead() {
    List<LogPosition> ends =
        waitFor("the drain", workload.getAdmin().waitUntilDrained(PROGRESS_TIMEOUT.dividedBy(2)));
    workload
        .getReaders()
        .forEach(reader -> waitUntil("the end of the sinks", () -> reader.hasReached(ends)));
    return workload.getReaders().getFirst();
  }

  /** Waits for the end of every sink, and checks what the consumers have read. */
  void checkOutputs() {
    checkOutputs(() -> {}, () -> {});
  }

  /** As {@link #checkOutputs()}, with actions before and after each run of the oracle. */
  void checkOutputs(Runnable beforeOracle, Runnable afterOracle) {
    waitUntilRead();
    for (SinkReader reader : workload.getReaders()) {
      beforeOracle.run();
      checker.checkFinalOutput(reader.getRows());
      afterOracle.run();
    }
    checkReplicas();
  }

  /** Injects one round of faults, and heals them. */
  void injectFaults(boolean losesNode) {
    RandomGenerator random = simulation.getRandom();
    faults.startFaults(losesNode);
    simulation.runFor(
        Duration.ofMillis(random.nextInt(2000, random.nextInt(8) == 0 ? 25_000 : 9000)));
    faults.healFaults();
  }

  void runFaultRound(boolean losesNode) {
    injectFaults(losesNode);
    waitUntil("an operator's call", () -> !workload.hasPendingOperatorCall());
    long healedMillis = workload.getEventTimeMillis();
    waitUntil("a new total", () -> hasRowAfter(SimulatedPipeline.TOTALS, healedMillis));
  }

  /** Requires sealed output without sequencers, and confluent output without controllers. */
  private void checkIndependence() {
    waitUntil("the first total", () -> hasRowAfter(SimulatedPipeline.TOTALS, Long.MIN_VALUE));
    requireOutputWithout(NodeRole.SEQUENCER, SimulatedPipeline.TOTALS);
    requireOutputWithout(NodeRole.CONTROLLER, SimulatedPipeline.EVENTS);
  }

  /**
   * Truncation needs every role, so an outage can exhaust a small budget. The output must then
   * continue on more space alone, with the role still absent.
   */
  private void requireOutputWithout(NodeRole role, String sink) {
    List<Runnable> repairs = new ArrayList<>();
    cluster.getNodes(role).forEach(node -> repairs.add(cluster.beginIsolation(node)));
    long laterMillis = workload.getEventTimeMillis() + SimulatedPipeline.PERIOD_MILLIS;
    BooleanSupplier hasOutput = () -> hasRowAfter(sink, laterMillis);
    if (!tryWaitUntil(hasOutput, INDEPENDENCE_TIMEOUT) && cluster.isBudgetExhausted()) {
      LOGGER.debug("Lifting the budget");
      repairs.add(cluster.liftBudget());
      var _ = tryWaitUntil(hasOutput, INDEPENDENCE_TIMEOUT);
    }
    Promise.NO_EXCESS_COORDINATION.require(
        hasOutput.getAsBoolean(), () -> "the sink " + sink + " stalls without the role " + role);
    repairs.forEach(Runnable::run);
  }

  private void checkReplicas() {
    ClusterStatus status = waitFor("the status", workload.getAdmin().getStatus());
    Promise.IDENTICAL_OUTPUT.require(status.alarms().isEmpty(), () -> "alarms: " + status.alarms());
    for (SimulatedNode node : cluster.getNodes(NodeRole.WORKER)) {
      Promise.IDENTICAL_OUTPUT.require(
          node.getMetric("sealflow_worker_mismatches_total") == 0,
          () -> node + " has found a difference between replicas");
    }
  }

  /** Returns whether the last row of {@code sink}, whose second field is a time, is that recent. */
  private boolean hasRowAfter(String sink, long timeMillis) {
    List<Tuple> rows = workload.getReaders().getFirst().getRows(sink);
    return !rows.isEmpty() && rows.getLast().getLong(1) > timeMillis;
  }

  private boolean acceptMessage(int sender, int receiver, Message message) {
    quorums.observeMessage(sender, message);
    if (cluster.hasSeparateRoles()) {
      truncations.observeMessage(message);
    }
    return faults.acceptMessage(sender, receiver, message);
  }

  private void observeMetadata(ClusterMetadata metadata, MetadataChange change) {
    steps.observeMetadata(metadata, change);
    quorums.observeMetadata(change);
    truncations.observeMetadata(metadata.getVersion(), change);
    metadataListeners.forEach(listener -> listener.accept(metadata, change));
    for (MembershipChange membership : change.getUpdated(MembershipChange.class)) {
      String source = pipeline.compiled().getTopology().sources().get(membership.source()).name();
      for (ProducerInput input : inputs) {
        if (membership.wasMember()
            && input.source.equals(source)
            && input.name.equals("" + membership.producerIndex())) {
          input.recordAbsence();
        }
      }
    }
  }

  <T> T waitFor(String subject, CompletableFuture<T> future) {
    waitUntil(subject, future::isDone);
    Promise.PROGRESS.require(
        !future.isCompletedExceptionally(), () -> subject + " failed: " + future.exceptionNow());
    return future.join();
  }

  void waitUntil(String subject, BooleanSupplier condition) {
    LOGGER.debug("Waiting for {}", subject);
    Promise.PROGRESS.require(
        tryWaitUntil(condition, PROGRESS_TIMEOUT),
        () -> "waited " + PROGRESS_TIMEOUT.toSeconds() + " s for " + subject);
  }

  private boolean tryWaitUntil(BooleanSupplier condition, Duration timeout) {
    for (long count = timeout.dividedBy(CHECK_PERIOD); count > 0; count--) {
      if (condition.getAsBoolean()) {
        return true;
      }
      simulation.runFor(CHECK_PERIOD);
    }
    return condition.getAsBoolean();
  }
}
