package io.sealflow.testkit.simulation;

import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.wire.Message;
import io.sealflow.simulator.SimulatedDisk;
import io.sealflow.simulator.SimulatedNetwork;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.SimulatedProcess;
import io.sealflow.simulator.Simulation;
import io.sealflow.storage.journal.JournalSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Injects overlapping faults of a random subset of kinds. In a round, only one ingest node and one
 * worker lose synced data, because no promise survives the loss of two of three copies.
 */
final class FaultInjector {
  private static final Logger LOGGER = LoggerFactory.getLogger(FaultInjector.class);
  private static final Runnable NOTHING = () -> {};

  private final Simulation simulation;
  private final SimulatedNetwork network;
  private final RandomGenerator random;
  private final SimulatedCluster cluster;
  private final Workload workload;
  private final List<Fault> kinds = new ArrayList<>();
  private final List<SimulatedNode> dataLossNodes = new ArrayList<>();
  private final Map<Integer, List<SimulatedDisk.Snapshot>> snapshots = new TreeMap<>();
  private final List<Runnable> repairs = new ArrayList<>();
  private final List<SimulatedNetwork.Filter> filters = new CopyOnWriteArrayList<>();
  private final Set<Class<?>> seenMessageTypes = new LinkedHashSet<>();
  private final Map<Fault, Long> counts = new EnumMap<>(Fault.class);
  private boolean isActive;

  FaultInjector(Simulation simulation, SimulatedCluster cluster, Workload workload) {
    this.simulation = simulation;
    this.cluster = cluster;
    this.workload = workload;
    network = simulation.getNetwork();
    random = simulation.getRandom();
  }

  /**
   * Starts a round of faults, with newly drawn kinds and nodes that lose data.
   *
   * @param losesNode whether a node is lost for good, in which case no other one stops
   */
  void startFaults(boolean losesNode) {
    kinds.clear();
    dataLossNodes.clear();
    dataLossNodes.add(pickElement(cluster.getNodes(NodeRole.INGEST)));
    if (cluster.hasSeparateRoles()) {
      dataLossNodes.add(pickElement(cluster.getNodes(NodeRole.WORKER)));
    }
    double kindProbability = random.nextDouble(0.15, 0.9);
    while (kinds.isEmpty()) {
      Stream.of(Fault.values())
          .filter(kind -> !(losesNode && kind.stopsNodes()))
          .filter(_ -> random.nextDouble() < kindProbability)
          .forEach(kinds::add);
    }
    if (losesNode) {
      SimulatedNode node = pickElement(simulation.getNodes());
      var _ = cluster.beginOutage(node);
      simulation.schedule(drawDuration(), () -> trace(node, "Losing for good").crash());
    }
    isActive = true;
    scheduleFault(random.nextInt(60, 900));
  }

  /** Stops injecting, and undoes every fault that can be undone. */
  void healFaults() {
    LOGGER.debug("Healing");
    isActive = false;
    List.copyOf(repairs).forEach(Runnable::run);
    repairs.clear();
    network.heal();
  }

  /** A restored cluster refuses the disks of the lost one. */
  void discardSnapshots() {
    snapshots.clear();
  }

  Map<Fault, Long> getCounts() {
    return counts;
  }

  /** Injects one further fault now, if a round is running. */
  boolean tryInjectFault() {
    if (isActive) {
      injectFault(pickElement(kinds));
    }
    return isActive;
  }

  private void scheduleFault(int meanGapMillis) {
    simulation.schedule(
        Duration.ofNanos((long) (random.nextExponential() * meanGapMillis * 1e6)),
        () -> {
          if (isActive) {
            injectFault(pickElement(kinds));
            scheduleFault(meanGapMillis);
          }
        });
  }

  private void injectFault(Fault kind) {
    counts.merge(kind, 1L, Long::sum);
    for (SimulatedNode node : dataLossNodes) {
      snapshots
          .computeIfAbsent(node.getAddress(), _ -> new ArrayList<>())
          .add(node.getDisk().takeSnapshot());
    }
    Duration duration = drawDuration();
    LOGGER.debug("Injecting {} for {} ms", kind, duration.toMillis());
    scheduleRepair(kind.stopsNodes() ? beginNodeFault(kind) : beginOtherFault(kind), duration);
  }

  private void scheduleRepair(Runnable repair, Duration delay) {
    repairs.add(repair);
    simulation.schedule(
        delay,
        () -> {
          if (repairs.remove(repair)) {
            repair.run();
          }
        });
  }

  private Runnable beginNodeFault(Fault kind) {
    return switch (kind) {
      case CRASH -> stopNode(pickElement(simulation.getNodes()), SimulatedNode::crash);
      case POWER_LOSS -> stopNode(pickElement(simulation.getNodes()), SimulatedNode::losePower);
      case POWER_LOSS_OF_ALL -> {
        for (SimulatedNode node : simulation.getNodes()) {
          scheduleRepair(stopNode(node, SimulatedNode::losePower), drawDuration().dividedBy(4));
        }
        yield NOTHING;
      }
      case POWER_LOSS_AFTER_MESSAGE -> armPowerLoss();
      case EMPTY_DISK -> stopNode(pickElement(dataLossNodes), node -> node.getDisk().wipe());
      case OLD_DISK -> stopNode(pickElement(dataLossNodes), this::restoreOldDisk);
      case CORRUPT_BLOCK -> {
        trace(pickElement(dataLossNodes), "Corrupting").getDisk().corruptRandomByte();
        yield NOTHING;
      }
      case DAMAGED_RUN -> stopNode(dataLossNodes.getLast(), FaultInjector::damageRun);
      case FAILED_SYNC -> {
        SimulatedDisk disk = pickDisk();
        disk.failNextSync();
        yield NOTHING;
      }
      case FULL_DISK -> {
        SimulatedDisk disk = pickDisk();
        long reserveBytes = JournalSettings.SMALL.reserveBytes();
        disk.setCapacityBytes(disk.getUsedBytes() + random.nextLong(reserveBytes * 5 / 4));
        yield () -> disk.setCapacityBytes(1L << 40);
      }
      default -> throw new IllegalArgumentException(kind.name());
    };
  }

  private Runnable beginOtherFault(Fault kind) {
    return switch (kind) {
      case SLOW_DISK -> {
        SimulatedDisk disk = pickDisk();
        disk.setSyncLatency(Duration.ofMillis(5), Duration.ofMillis(random.nextInt(10, 800)));
        yield () -> restoreSyncLatency(disk);
      }
      case PAUSE -> {
        SimulatedProcess process = pickProcess();
        process.pause();
        yield process::resume;
      }
      case ROLE_PAUSE -> {
        NodeRole role =
            pickElement(List.of(NodeRole.CONTROLLER, NodeRole.WORKER, NodeRole.SEQUENCER));
        List<SimulatedNode> nodes = cluster.getNodes(trace(role, "Pausing"));
        nodes.forEach(SimulatedNode::pause);
        yield () -> nodes.forEach(SimulatedNode::resume);
      }
      case CLOCK_SKEW -> {
        pickProcess().setClockSkew(Duration.ofMillis(random.nextLong(-5000, 5000)));
        yield NOTHING;
      }
      case LEADER_CHANGE -> {
        cluster.getConsensus().deposeLeader();
        yield NOTHING;
      }
      case DRAIN, PRODUCER_CRASH, PRODUCER_DUPLICATE, PRODUCER_REMOVAL, CONSUMER_RESTART ->
          workload.beginFault(kind);
      default -> beginNetworkFault(kind);
    };
  }

  static void restoreSyncLatency(SimulatedDisk disk) {
    disk.setSyncLatency(Duration.ofNanos(100_000), Duration.ofMillis(2));
  }

  private Runnable beginNetworkFault(Fault kind) {
    return switch (kind) {
      case ISOLATION -> cluster.beginIsolation(pickProcess());
      case ONE_WAY_CUT -> {
        int sender = pickProcess().getAddress();
        int receiver = pickProcess().getAddress();
        yield addFilter((from, to, _) -> from != sender || to != receiver || from == to);
      }
      case SLOW_LINK -> {
        int sender = pickProcess().getAddress();
        int receiver = pickProcess().getAddress();
        network.setDelay(sender, receiver, drawDuration().dividedBy(2));
        yield () -> network.setDelay(sender, receiver, Duration.ZERO);
      }
      case UNRELIABLE_NETWORK -> {
        network.setFaults(random.nextDouble(0.3), random.nextDouble(0.3), random.nextDouble(0.3));
        yield () -> network.setFaults(0, 0, 0);
      }
      case LOST_MESSAGE_TYPE -> loseMessageType();
      case PARTITION -> beginPartition();
      case MANY_CUTS -> cutManyLinks();
      case MANY_SLOW_LINKS -> delayManyLinks();
      default -> throw new IllegalArgumentException(kind.name());
    };
  }

  private Runnable beginPartition() {
    Set<Integer> minority = new TreeSet<>();
    getAddresses().stream().filter(_ -> random.nextInt(3) == 0).forEach(minority::add);
    cluster.getNodes(NodeRole.CONTROLLER).forEach(node -> minority.remove(node.getAddress()));
    if (random.nextBoolean()) {
      minority.add(pickElement(cluster.getNodes(NodeRole.CONTROLLER)).getAddress());
    }
    Runnable rejoin = cluster.beginMinority(trace(minority, "Separating"));
    Runnable reconnect =
        addFilter((from, to, _) -> minority.contains(from) == minority.contains(to));
    return () -> {
      rejoin.run();
      reconnect.run();
    };
  }

  private Runnable cutManyLinks() {
    double probability = random.nextDouble(0.05, 0.4);
    Map<List<Integer>, Boolean> openLinks = new HashMap<>();
    return addFilter(
        (from, to, _) ->
            from == to
                || openLinks.computeIfAbsent(
                    List.of(from, to), _ -> random.nextDouble() > probability));
  }

  private Runnable delayManyLinks() {
    List<Integer> addresses = getAddresses();
    Consumer<Supplier<Duration>> setDelays =
        delays ->
            addresses.forEach(
                from -> addresses.forEach(to -> network.setDelay(from, to, delays.get())));
    int maxMillis = random.nextInt(10, 400);
    setDelays.accept(() -> Duration.ofMillis(random.nextBoolean() ? 0 : random.nextInt(maxMillis)));
    return () -> setDelays.accept(() -> Duration.ZERO);
  }

  private List<Integer> getAddresses() {
    return getProcesses().stream().map(SimulatedProcess::getAddress).toList();
  }

  private List<SimulatedProcess> getProcesses() {
    List<SimulatedProcess> processes = new ArrayList<>(simulation.getNodes());
    processes.addAll(workload.getProcesses());
    return processes;
  }

  private Runnable stopNode(SimulatedNode node, Consumer<SimulatedNode> stop) {
    stop.accept(trace(node, "Stopping"));
    return cluster.beginOutage(node);
  }

  /** A simulated mapping is a copy, so only a restart shows the damage. */
  private static void damageRun(SimulatedNode node) {
    node.crash();
    node.getDisk().damageRandomFile("sorted-");
  }

  private void restoreOldDisk(SimulatedNode node) {
    node.getDisk().restore(pickElement(Objects.requireNonNull(snapshots.get(node.getAddress()))));
  }

  private Runnable armPowerLoss() {
    Class<?> type = trace(pickElement(List.copyOf(seenMessageTypes)), "Waiting for");
    AtomicBoolean isArmed = new AtomicBoolean(true);
    return addFilter(
        (sender, _, message) -> {
          if (sender >= 0 && message.getClass() == type && isArmed.getAndSet(false)) {
            SimulatedNode node = trace(simulation.getNode(sender), "Stopping");
            simulation.schedule(Duration.ZERO, node::losePower);
          }
          return true;
        });
  }

  private Runnable loseMessageType() {
    Class<?> type = trace(pickElement(List.copyOf(seenMessageTypes)), "Losing");
    boolean isEverywhere = random.nextInt(3) == 0;
    int address = pickProcess().getAddress();
    return addFilter(
        (sender, receiver, message) ->
            message.getClass() != type
                || sender == receiver
                || !(isEverywhere || sender == address || receiver == address));
  }

  private Runnable addFilter(SimulatedNetwork.Filter filter) {
    filters.add(filter);
    return () -> filters.remove(filter);
  }

  /** Returns whether the active faults let a message pass. */
  boolean acceptMessage(int sender, int receiver, Message message) {
    seenMessageTypes.add(message.getClass());
    for (SimulatedNetwork.Filter filter : filters) {
      if (!filter.accepts(sender, receiver, message)) {
        return false;
      }
    }
    return true;
  }

  /** Returns from 10 ms to 15 s, with the same weight for each order of magnitude. */
  private Duration drawDuration() {
    return Duration.ofMillis((long) (10 * Math.pow(1500, random.nextDouble())));
  }

  private SimulatedDisk pickDisk() {
    NodeRole role = random.nextBoolean() ? NodeRole.INGEST : NodeRole.WORKER;
    return trace(pickElement(cluster.getNodes(role)), "At").getDisk();
  }

  private SimulatedProcess pickProcess() {
    return trace(pickElement(getProcesses()), "At");
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static <T> T trace(T subject, String action) {
    LOGGER.debug("  {} {}", action, subject);
    return subject;
  }
}
