package io.sealflow.simulator;

import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.protocol.env.Network;
import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.MessageCodec;
import io.sealflow.protocol.wire.Principal;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Carries encoded messages between the addresses of {@link SimulatedProcess}es. Without faults, a
 * message arrives once and in order. The messages that one process sends to another at one instant
 * share a frame.
 */
public final class SimulatedNetwork {
  /** Decides whether a message is sent; may also record it. */
  public interface Filter {
    boolean accepts(int senderAddress, int receiverAddress, Message message);
  }

  private static final int HIGH_WATER_BYTES = 4 << 20;
  private static final long MIN_LATENCY_NANOS = 100_000;
  private static final long MAX_LATENCY_NANOS = 1_000_000;
  private static final long MAX_REORDER_DELAY_NANOS = 200_000_000;

  /** A message on a link with limited bandwidth, whose first byte arrives at {@code startNanos}. */
  private record Transfer(long startNanos, long startPosition, List<byte[]> frame) {}

  private static final class Link {
    final Queue<Transfer> transfers = new ArrayDeque<>(0);
    double nanosPerByte;
    long transferredBytes;
    boolean isCut;
    long extraDelayNanos;
    long lastArrivalNanos;
    long queuedBytes;
    long frameSendNanos = -1;
    List<byte[]> frame = new ArrayList<>();
  }

  private final Simulation simulation;
  private final SplittableRandom random;
  private final Map<Integer, SimulatedEndpoint> endpoints = new HashMap<>();
  private final Map<Long, Link> links = new HashMap<>();
  private final Set<Integer> isolatedAddresses = new HashSet<>();
  private final Map<Class<?>, long[]> messageCounts = new HashMap<>();
  private final WireWriter writer = new WireWriter();
  private Filter filter = (sender, receiver, message) -> true;

  private double lossProbability;
  private double duplicationProbability;
  private double reorderProbability;
  private long transferStallNanos;
  private long frameCount;
  private long byteCount;
  private long refusalCount;

  SimulatedNetwork(Simulation simulation, SplittableRandom random) {
    this.simulation = simulation;
    this.random = random;
  }

  /** Sets the probabilities that a message is lost, sent twice, or delayed by up to 200 ms. */
  public void setFaults(
      double lossProbability, double duplicationProbability, double reorderProbability) {
    this.lossProbability = lossProbability;
    this.duplicationProbability = duplicationProbability;
    this.reorderProbability = reorderProbability;
  }

  /** Replaces the filter, which sees every message before any fault applies. */
  public void setFilter(Filter filter) {
    this.filter = filter;
  }

  /** Drops the messages in one direction. */
  public void cut(int senderAddress, int receiverAddress) {
    getLink(senderAddress, receiverAddress).isCut = true;
  }

  /** Adds {@code delay} to the latency in one direction, keeping the order. */
  public void setDelay(int senderAddress, int receiverAddress, Duration delay) {
    getLink(senderAddress, receiverAddress).extraDelayNanos = delay.toNanos();
  }

  /**
   * Limits the bandwidth in one direction, unless it is {@link Long#MAX_VALUE}. Each message then
   * has a frame of its own. The end of a limit also applies to the queued messages.
   */
  public void setBandwidth(int senderAddress, int receiverAddress, long bytesPerSecond) {
    Link link = getLink(senderAddress, receiverAddress);
    link.nanosPerByte = bytesPerSecond == Long.MAX_VALUE ? 0 : 1e9 / bytesPerSecond;
    if (bytesPerSecond == Long.MAX_VALUE && !link.transfers.isEmpty()) {
      flushTransfers(link, senderAddress, receiverAddress);
    }
  }

  /** Moves the queued messages to one frame, so their scheduled arrivals deliver nothing. */
  private void flushTransfers(Link link, int sender, int receiver) {
    link.lastArrivalNanos =
        Math.max(link.transfers.element().startNanos, simulation.getElapsedNanos());
    List<byte[]> frame = new ArrayList<>();
    for (Transfer transfer : link.transfers) {
      frame.addAll(transfer.frame);
      transfer.frame.clear();
    }
    link.transfers.clear();
    scheduleArrival(link, sender, receiver, frame, link.lastArrivalNanos);
  }

  /**
   * Makes a partial frame stop growing in every second period of {@code stall}, as while TCP
   * retransmits a segment. The bandwidth stays the same.
   */
  public void setTransferStall(Duration stall) {
    transferStallNanos = stall.toNanos();
  }

  /** Drops all messages from and to {@code address}. */
  public void isolate(int address) {
    isolatedAddresses.add(address);
  }

  /** Ends the isolation of {@code address}. */
  public void reconnect(int address) {
    isolatedAddresses.remove(address);
  }

  /** Ends every cut, isolation and added delay. {@link #setFaults} and the filter stay. */
  public void heal() {
    isolatedAddresses.clear();
    for (Link link : links.values()) {
      link.isCut = false;
      link.extraDelayNanos = 0;
    }
  }

  public long getMessageCount() {
    return messageCounts.values().stream().mapToLong(count -> count[0]).sum();
  }

  public long getMessageCount(Class<? extends Message> type) {
    return messageCounts.getOrDefault(type, new long[1])[0];
  }

  public long getFrameCount() {
    return frameCount;
  }

  public long getByteCount() {
    return byteCount;
  }

  /** Returns how many messages were dropped because the sender lacked the required role. */
  public long getRefusalCount() {
    return refusalCount;
  }

  void attach(int address, SimulatedEndpoint endpoint) {
    endpoints.put(address, endpoint);
  }

  Principal getPrincipal(int address) {
    return Objects.requireNonNull(endpoints.get(address)).getPrincipal();
  }

  void countRefusal() {
    refusalCount++;
  }

  /** Returns whether the receiver's process has ended, and its host can tell the sender so. */
  boolean isRefusing(int sender, int receiver) {
    SimulatedEndpoint endpoint = endpoints.get(receiver);
    return endpoint != null
        && endpoint.getLoop().isStopped()
        && !isBlocked(getLink(sender, receiver), sender, receiver)
        && !isBlocked(getLink(receiver, sender), receiver, sender);
  }

  boolean isWritable(int sender, int receiver) {
    SimulatedEndpoint endpoint = endpoints.get(receiver);
    return endpoint == null
        || endpoint.getLoop().isStopped()
        || getLink(sender, receiver).queuedBytes < HIGH_WATER_BYTES;
  }

  long getPartialFramePosition(int sender, int receiver) {
    Link link = getLink(sender, receiver);
    Transfer transfer = link.transfers.peek();
    long nowNanos = getSendNanos(receiver);
    if (transfer == null || nowNanos <= transfer.startNanos) {
      return 0;
    }
    long elapsedNanos = nowNanos - transfer.startNanos;
    if (transferStallNanos > 0 && elapsedNanos / transferStallNanos % 2 == 1) {
      elapsedNanos -= elapsedNanos % transferStallNanos;
    }
    return transfer.startPosition + (long) (elapsedNanos / link.nanosPerByte);
  }

  void send(int sender, int receiver, Message message, int featureLevel) {
    writer.reset();
    MessageCodec.encode(message, writer.setRevision(featureLevel));
    if (writer.size() > Network.MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException(
          message.getClass().getName() + " has " + writer.size() + " bytes");
    }
    byte[] encoded = writer.toByteArray();
    messageCounts.computeIfAbsent(message.getClass(), type -> new long[1])[0]++;
    byteCount += encoded.length;
    Link link = getLink(sender, receiver);
    if (!filter.accepts(sender, receiver, message)) {
      return;
    }
    if (sender == receiver) {
      addToFrame(link, sender, receiver, encoded);
      return;
    }
    if (isBlocked(link, sender, receiver) || drawFault(lossProbability)) {
      return;
    }
    if (drawFault(duplicationProbability)) {
      sendOutOfOrder(link, sender, receiver, encoded);
    }
    if (drawFault(reorderProbability)) {
      sendOutOfOrder(link, sender, receiver, encoded);
    } else if (link.nanosPerByte > 0) {
      startTransfer(link, sender, receiver, encoded);
    } else {
      addToFrame(link, sender, receiver, encoded);
    }
  }

  private boolean isBlocked(Link link, int sender, int receiver) {
    return link.isCut || isolatedAddresses.contains(sender) || isolatedAddresses.contains(receiver);
  }

  private boolean drawFault(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  private void addToFrame(Link link, int sender, int receiver, byte[] encoded) {
    long nowNanos = getSendNanos(sender);
    if (link.frameSendNanos != nowNanos) {
      link.frameSendNanos = nowNanos;
      link.frame = new ArrayList<>(4);
      long latencyNanos =
          sender == receiver ? 1 : random.nextLong(MIN_LATENCY_NANOS, MAX_LATENCY_NANOS + 1);
      link.lastArrivalNanos =
          Math.max(link.lastArrivalNanos, nowNanos + latencyNanos + link.extraDelayNanos);
      scheduleArrival(link, sender, receiver, link.frame, link.lastArrivalNanos);
    }
    link.queuedBytes += encoded.length;
    link.frame.add(encoded);
  }

  private void startTransfer(Link link, int sender, int receiver, byte[] encoded) {
    long startNanos =
        Math.max(
            link.lastArrivalNanos, getSendNanos(sender) + MIN_LATENCY_NANOS + link.extraDelayNanos);
    List<byte[]> frame = new ArrayList<>(List.of(encoded));
    link.transfers.add(new Transfer(startNanos, link.transferredBytes, frame));
    link.transferredBytes += encoded.length;
    link.queuedBytes += encoded.length;
    link.lastArrivalNanos = startNanos + (long) Math.ceil(encoded.length * link.nanosPerByte);
    simulation.scheduleAt(
        link.lastArrivalNanos,
        () -> {
          if (!frame.isEmpty()) {
            link.transfers.remove();
          }
        });
    scheduleArrival(link, sender, receiver, frame, link.lastArrivalNanos);
  }

  private void sendOutOfOrder(Link link, int sender, int receiver, byte[] encoded) {
    // Squaring the fraction makes short delays, which race with replies, the most frequent.
    double fraction = random.nextDouble();
    long delayNanos = MIN_LATENCY_NANOS + (long) (fraction * fraction * MAX_REORDER_DELAY_NANOS);
    link.queuedBytes += encoded.length;
    scheduleArrival(link, sender, receiver, List.of(encoded), getSendNanos(sender) + delayNanos);
  }

  private long getSendNanos(int sender) {
    return Objects.requireNonNull(endpoints.get(sender)).getLoop().getElapsedNanos();
  }

  private void scheduleArrival(
      Link link, int sender, int receiver, List<byte[]> frame, long arrivalNanos) {
    frameCount++;
    simulation.scheduleAt(
        arrivalNanos,
        () -> {
          SimulatedEndpoint endpoint = endpoints.get(receiver);
          for (byte[] encoded : frame) {
            link.queuedBytes -= encoded.length;
            if (endpoint != null) {
              endpoint.getLoop().deliver(() -> endpoint.receive(sender, encoded));
            }
          }
        });
  }

  private Link getLink(int sender, int receiver) {
    // The multiplication spreads the keys, whose halves would otherwise cancel in Long.hashCode.
    long key = ((long) sender << 32 | Integer.toUnsignedLong(receiver)) * 0x9E3779B97F4A7C15L;
    return links.computeIfAbsent(key, unused -> new Link());
  }
}
