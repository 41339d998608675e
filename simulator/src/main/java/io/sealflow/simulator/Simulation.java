package io.sealflow.simulator;

import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.wire.Principal;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Runs nodes and clients on one thread in virtual time. Every choice derives from the seed, so a
 * run repeats exactly. An exception in a task is rethrown as an {@link AssertionError} that names
 * the seed, except that an I/O error only stops its node.
 */
public final class Simulation {
  /** The wall clock time at which every simulation starts: 2026-01-01T00:00:00Z. */
  public static final long START_WALL_CLOCK_MILLIS = 1_767_225_600_000L;

  private static final int MAX_EVENTS_PER_INSTANT = 5_000_000;

  private record Event(long timeNanos, long sequence, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int order = Long.compare(timeNanos, other.timeNanos);
      return order != 0 ? order : Long.compare(sequence, other.sequence);
    }
  }

  private final long seed;
  private final SplittableRandom random;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Map<Integer, SimulatedNode> nodes = new TreeMap<>();
  private final SimulatedNetwork network;
  private long nowNanos;
  private long nextSequence;
  private int eventCountAtInstant;
  private int clientCount;
  private boolean isTracing;

  public Simulation(long seed) {
    this.seed = seed;
    random = new SplittableRandom(seed);
    network = new SimulatedNetwork(this, random.split());
  }

  /** Returns the declaration of node {@code id}, in one of three zones. */
  public static NodeSpec createNodeSpec(int id, NodeRole... roles) {
    Set<NodeRole> roleSet = EnumSet.noneOf(NodeRole.class);
    Collections.addAll(roleSet, roles);
    return new NodeSpec(id, "node-" + id, "zone-" + id % 3, "127.0.0.1", 0, 0, roleSet);
  }

  /** Adds and starts a node; {@code boot} runs now and at every restart. */
  public SimulatedNode addNode(NodeSpec spec, Consumer<NodeContext> boot) {
    if (nodes.containsKey(spec.id())) {
      throw new IllegalArgumentException("Node " + spec.id() + " exists");
    }
    SimulatedNode node = new SimulatedNode(this, spec, boot);
    nodes.put(spec.id(), node);
    node.restart();
    return node;
  }

  public SimulatedNode addNode(int id, NodeRole role, Consumer<NodeContext> boot) {
    return addNode(createNodeSpec(id, role), boot);
  }

  public SimulatedClient addClient(Principal principal) {
    return new SimulatedClient(this, Peer.CLIENT_NODE_ID - ++clientCount, principal);
  }

  /** Adds a client with the administrator role. */
  public SimulatedClient addClient() {
    return addClient(new Principal(Principal.Role.ADMIN, "admin"));
  }

  public SimulatedNode getNode(int id) {
    return Objects.requireNonNull(nodes.get(id), () -> "No node " + id);
  }

  public List<SimulatedNode> getNodes() {
    return List.copyOf(nodes.values());
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public long getSeed() {
    return seed;
  }

  /** Returns the random source for a test's own choices. */
  public RandomGenerator getRandom() {
    return random;
  }

  /** Returns the virtual time since the start. */
  public long getElapsedNanos() {
    return nowNanos;
  }

  /** Runs {@code task} after {@code delay}, outside any process; for example, to inject a fault. */
  public void schedule(Duration delay, Runnable task) {
    scheduleAt(nowNanos + delay.toNanos(), task);
  }

  public void runFor(Duration duration) {
    tryRunUntil(() -> false, duration);
  }

  /** Runs until {@code condition} holds, and fails if {@code timeout} passes first. */
  public void runUntil(BooleanSupplier condition, Duration timeout) {
    if (!tryRunUntil(condition, timeout)) {
      throw new AssertionError(describeState() + ": the condition is false after " + timeout);
    }
  }

  /** Runs until {@code future} is done, and returns its value or throws as {@code join} does. */
  public <T> T runUntilDone(CompletableFuture<T> future, Duration timeout) {
    runUntil(future::isDone, timeout);
    return future.join();
  }

  /** Runs until {@code condition} holds or {@code timeout} passes; returns whether it holds. */
  public boolean tryRunUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = nowNanos + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      Event event = events.peek();
      if (event == null || event.timeNanos() > deadlineNanos) {
        nowNanos = deadlineNanos;
        return condition.getAsBoolean();
      }
      runEvent(events.remove());
    }
    return true;
  }

  void scheduleAt(long timeNanos, Runnable task) {
    events.add(new Event(Math.max(timeNanos, nowNanos), nextSequence++, task));
  }

  /** Names the thread after the virtual time and the running process, so that logs show both. */
  public void enableTracing() {
    isTracing = true;
  }

  void traceTask(Object process) {
    if (isTracing) {
      Thread.currentThread()
          .setName(String.format(Locale.ROOT, "%.4f %s", nowNanos / 1e9, process));
    }
  }

  SplittableRandom splitRandom() {
    return random.split();
  }

  String describeState() {
    return "Seed " + seed + " at " + Duration.ofNanos(nowNanos);
  }

  private void runEvent(Event event) {
    eventCountAtInstant = event.timeNanos() == nowNanos ? eventCountAtInstant + 1 : 0;
    if (eventCountAtInstant > MAX_EVENTS_PER_INSTANT) {
      throw new AssertionError(describeState() + ": tasks reschedule themselves without delay");
    }
    nowNanos = event.timeNanos();
    traceTask("simulation");
    event.task().run();
  }
}
