package io.sealflow.testkit.bench;

import static java.util.Objects.requireNonNull;

import io.sealflow.client.AdminClient;
import io.sealflow.client.ProducerException;
import io.sealflow.client.SealflowClient;
import io.sealflow.node.LocalCluster;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.testkit.history.HistoryRecord;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Injects a {@link FaultPlan} into a local cluster and its producers during the measured interval.
 */
final class FaultInjector {
  private static final Logger LOGGER = LoggerFactory.getLogger(FaultInjector.class);
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** The workloads' session timeout, and the time that a removal may take. */
  private static final Duration REMOVAL_TIME = Duration.ofSeconds(12);

  private final FaultPlan plan;
  private final BenchCluster cluster;
  private final LocalCluster processes;
  private final AdminClient admin;
  private final RunContext context;
  private final Random random;
  private final List<PartialReport.InjectedFault> injectedFaults = new ArrayList<>();

  /** The producer with a client of its own. */
  private final ProducerDriver isolatedDriver;

  /** The other producers of card events that have not been lost. */
  private final List<ProducerDriver> drivers;

  private int faultIndex;

  FaultInjector(
      FaultPlan plan,
      BenchCluster cluster,
      AdminClient admin,
      LoadGenerator load,
      RunContext context) {
    this.plan = plan;
    this.cluster = cluster;
    this.admin = admin;
    this.context = context;
    processes = requireNonNull(cluster.processes(), "faults need a local cluster");
    random = new Random(context.getSettings().seed());
    isolatedDriver = load.getDrivers().getFirst();
    drivers = new ArrayList<>(load.getDrivers().subList(1, context.getSettings().producerCount()));
  }

  /** Injects faults until too little of the load is left for another; returns them. */
  List<PartialReport.InjectedFault> injectFaults() throws InterruptedException {
    long startNanos = context.getSettings().getWarmUpNanos() + SECOND_NANOS;
    List<FaultKind> remainingKinds = new ArrayList<>();
    for (; startNanos + getOutage().toNanos() < context.getSettings().getEndNanos(); faultIndex++) {
      if (remainingKinds.isEmpty()) {
        remainingKinds.addAll(plan.kinds());
        if (plan.outages().size() == 1) {
          Collections.shuffle(remainingKinds, random);
        } else {
          Collections.reverse(remainingKinds);
        }
      }
      // The seeded offset varies the phase relative to the marks.
      context.clock().sleepUntil(startNanos + random.nextLong(SECOND_NANOS));
      if (injectFault(remainingKinds.removeLast())) {
        processes.waitUntilReady();
        long recoveredNanos = context.clock().getNanos() + plan.recovery().toNanos();
        // Otherwise the end of this fault's stall would be attributed to the next fault.
        waitUntilCaughtUp(context.clock().getNanos());
        startNanos = Math.max(recoveredNanos, context.clock().getNanos() + SECOND_NANOS);
      } else {
        startNanos = Math.max(startNanos, context.clock().getNanos());
      }
    }
    return injectedFaults;
  }

  /** Injects one fault of the plan's first kind now, and returns it once its target is back. */
  List<PartialReport.InjectedFault> injectOneFault() throws InterruptedException {
    injectFault(plan.kinds().getFirst());
    return injectedFaults;
  }

  private Duration getOutage() {
    return plan.getOutage(faultIndex);
  }

  private void waitUntilCaughtUp(long nanos) throws InterruptedException {
    while (!context.recorder().hasCaughtUp(nanos)
        && context.clock().getNanos() < context.getSettings().getEndNanos()) {
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Returns false if there is no target for {@code kind}. */
  private boolean injectFault(FaultKind kind) throws InterruptedException {
    NodeRole role = kind.getRole();
    if (role != null) {
      List<NodeSpec> targets = findTargets(role);
      if (!targets.isEmpty()) {
        NodeSpec node = targets.get(random.nextInt(targets.size()));
        failNodes(kind, node.name(), List.of(node));
      }
      return !targets.isEmpty();
    }
    if (kind == FaultKind.POWER_LOSS) {
      failNodes(kind, "all nodes", processes.getNodes());
    } else if (kind == FaultKind.ZONE_PAUSE || kind == FaultKind.ZONE_KILL) {
      failZone(kind);
    } else if (kind == FaultKind.PRODUCER_PAUSE) {
      pauseProducer();
    } else if (drivers.size() > 1) {
      failProducer(kind, drivers.get(random.nextInt(drivers.size())));
    } else {
      return false;
    }
    return true;
  }

  private List<NodeSpec> findTargets(NodeRole role) {
    List<NodeSpec> nodes = processes.getNodes(role);
    if (role == NodeRole.WORKER && !processes.getNodes(NodeRole.LOOKUP).isEmpty()) {
      return processes.getNodes(NodeRole.LOOKUP);
    }
    if (role == NodeRole.CONTROLLER) {
      int leaderId = admin.getStatus().join().leaderId();
      return nodes.stream().filter(node -> node.id() == leaderId).toList();
    }
    if (role == NodeRole.SEQUENCER) {
      try (HttpClient http = cluster.createHttpClient()) {
        return nodes.stream()
            .filter(
                node ->
                    cluster
                            .fetchMetrics(http, node)
                            .getOrDefault("sealflow_sequencer_active_stages", 0.0)
                        > 0)
            .toList();
      }
    }
    return nodes;
  }

  private void failZone(FaultKind kind) throws InterruptedException {
    String leaderZone = findTargets(NodeRole.CONTROLLER).getFirst().zone();
    List<String> zones =
        processes.getNodes().stream()
            .map(NodeSpec::zone)
            .distinct()
            .filter(zone -> zone.equals(leaderZone) != plan.sparesLeader())
            .toList();
    String zone = zones.get(random.nextInt(zones.size()));
    List<NodeSpec> nodes =
        processes.getNodes().stream().filter(node -> node.zone().equals(zone)).toList();
    boolean hasSequencer = !Collections.disjoint(nodes, findTargets(NodeRole.SEQUENCER));
    failNodes(
        kind,
        zone + (plan.sparesLeader() ? "" : ", leader") + (hasSequencer ? ", sequencer" : ""),
        nodes);
  }

  private void failNodes(FaultKind kind, String target, List<NodeSpec> nodes)
      throws InterruptedException {
    List<ShardPlacement> placements = admin.getStatus().join().placements();
    HistoryRecord.Fault fault = recordFault(kind, target);
    FaultKind.Action action = kind.getAction();
    if (action == FaultKind.Action.ROLLBACK) {
      nodes.forEach(node -> processes.saveSnapshot(node.id()));
      Thread.sleep(getOutage());
    }
    Map<String, Integer> nodeIdsByProcess = new TreeMap<>();
    nodes.forEach(node -> nodeIdsByProcess.put(node.process(), node.id()));
    // Two kills of one process would block the pool's threads, which also report its exit.
    nodeIdsByProcess.values().parallelStream().forEach(nodeId -> applyAction(action, nodeId));
    // Only a worker that has stopped can be replaced before it returns.
    CompletableFuture<PartialReport.@Nullable Repair> replacement =
        kind.getRole() == NodeRole.WORKER && action != FaultKind.Action.SLOW
            ? measureRepair(fault, placements)
            : null;
    Thread.sleep(getOutage());
    long returnNanos = context.clock().getNanos();
    boolean isRunning = action == FaultKind.Action.PAUSE || action == FaultKind.Action.SLOW;
    nodeIdsByProcess.values().forEach(isRunning ? processes::resume : processes::restart);
    PartialReport.Repair repair =
        (replacement == null ? measureRepair(fault, placements) : replacement).join();
    injectedFaults.set(
        injectedFaults.size() - 1, new PartialReport.InjectedFault(fault, returnNanos, repair));
  }

  private void applyAction(FaultKind.Action action, int nodeId) {
    switch (action) {
      case KILL -> processes.kill(nodeId);
      case PAUSE -> processes.pause(nodeId);
      case SLOW -> processes.halveSpeed(nodeId);
      case WIPE -> processes.wipe(nodeId);
      case ROLLBACK -> processes.rollBack(nodeId);
    }
  }

  /** Completes with null if the shards lack a replica until the end of the load. */
  private CompletableFuture<PartialReport.@Nullable Repair> measureRepair(
      HistoryRecord.Fault fault, List<ShardPlacement> placements) {
    return admin
        .waitUntilReplicated(
            Duration.ofNanos(context.getSettings().getEndNanos() - context.clock().getNanos()))
        .handle(
            (status, _) ->
                status == null
                    ? null
                    : new PartialReport.Repair(
                        TimeUnit.NANOSECONDS.toMillis(context.clock().getNanos() - fault.nanos()),
                        !status.placements().equals(placements)));
  }

  private void failProducer(FaultKind kind, ProducerDriver driver) throws InterruptedException {
    SealflowClient client = driver.getClient();
    recordFault(kind, driver.toString());
    if (kind == FaultKind.PRODUCER_FENCE) {
      DriverSession stale = driver.callOnLoop(ProducerDriver::replaceSession).join();
      long sequence = client.submit(stale::getSentCount).join();
      Batch event =
          driver.getSource().generateEvents(driver.getIndex(), sequence, sequence + 1).batch();
      context
          .history()
          .accept(
              Probes.sendProbe(
                  "a replaced session of " + driver,
                  ProducerException.Code.PRODUCER_FENCED,
                  stale.getProducer(),
                  sequence,
                  event));
      return;
    }
    boolean isPermanent = kind == FaultKind.PRODUCER_LOSS;
    recordDeparture(driver, isPermanent ? REMOVAL_TIME : getOutage());
    client.getLoop().execute(() -> driver.abortSession(isPermanent));
    if (isPermanent) {
      drivers.remove(driver);
      sleepDuringLoad(REMOVAL_TIME);
    } else {
      Thread.sleep(getOutage());
      driver.callOnLoop(ProducerDriver::openSession).join();
    }
  }

  /** Blocks the producer's event loop, which stops its heartbeats as SIGSTOP would. */
  private void pauseProducer() throws InterruptedException {
    recordFault(FaultKind.PRODUCER_PAUSE, isolatedDriver.toString());
    recordDeparture(isolatedDriver, REMOVAL_TIME);
    CompletableFuture<Boolean> resumption = new CompletableFuture<>();
    isolatedDriver.getClient().getLoop().execute(resumption::join);
    try {
      sleepDuringLoad(REMOVAL_TIME);
    } finally {
      resumption.complete(true);
    }
  }

  private void sleepDuringLoad(Duration duration) throws InterruptedException {
    context
        .clock()
        .sleepUntil(
            Math.min(
                context.clock().getNanos() + duration.toNanos(),
                context.getSettings().getEndNanos()));
  }

  /** Allows the removal of a producer whose absence is long enough, from half of that time on. */
  private void recordDeparture(ProducerDriver driver, Duration absence) {
    long minAbsenceNanos = REMOVAL_TIME.toNanos() / 2;
    if (absence.toNanos() >= minAbsenceNanos) {
      context
          .history()
          .accept(
              new HistoryRecord.Departure(
                  driver.getSource().name(),
                  driver.getIndex(),
                  context.clock().getNanos() + minAbsenceNanos));
    }
  }

  private HistoryRecord.Fault recordFault(FaultKind kind, String target) {
    HistoryRecord.Fault fault =
        new HistoryRecord.Fault(kind.toString(), target, context.clock().getNanos());
    LOGGER.info(
        "Fault at {} ms: {} of {}", TimeUnit.NANOSECONDS.toMillis(fault.nanos()), kind, target);
    injectedFaults.add(new PartialReport.InjectedFault(fault, fault.nanos(), null));
    context.history().accept(fault);
    return fault;
  }
}
