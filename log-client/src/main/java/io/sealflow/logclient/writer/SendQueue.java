package io.sealflow.logclient.writer;

import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.log.LogMessages.Append;
import io.sealflow.protocol.log.LogMessages.WindowProbe;
import io.sealflow.protocol.log.LogMessages.WindowProbeReply;
import java.time.Duration;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The channels that wait for the {@link SendWindow} of one connection. They send in round-robin
 * order; otherwise those that get acknowledgements would refill the window and starve the others.
 */
final class SendQueue {
  private static final long MIN_APPEND_BYTES = 8 << 10;
  private static final long MAX_APPEND_BYTES = 512 << 10;
  private static final long MAX_RETAINED_BYTES = 16 << 20;
  private static final int PROBES_PER_WINDOW = 8;

  /** A probe or its reply may be lost, so it is repeated while a channel waits for it. */
  private static final long PROBE_RETRY_NANOS = Duration.ofMillis(100).toNanos();

  private static final long ACTIVITY_PERIOD_NANOS = Duration.ofSeconds(1).toNanos();

  private final Peer peer;
  private final PeerOutbox<Append> outbox;
  private final SendWindow window;
  private final Set<ReplicaChannel> channels = new LinkedHashSet<>();
  private long probedBytes;
  private long lastProbeNanos;

  /** The size of the committed entries that the channels have yet to send. */
  private long retainedBytes;

  // The channels with bulk data in the present period, and their number in the one before.
  private final Set<ReplicaChannel> activeChannels = new HashSet<>();
  private int previousActiveCount;
  private long periodEndNanos;

  /** Whether a channel has waited in the present period, and in the one before. */
  private boolean hasWaited;

  private boolean hadWaited;

  SendQueue(Peer peer, PeerOutbox<Append> outbox, long initialWindowBytes, long nowNanos) {
    this.peer = peer;
    this.outbox = outbox;
    window = new SendWindow(initialWindowBytes, nowNanos);
    lastProbeNanos = nowNanos - PROBE_RETRY_NANOS;
  }

  /** Sends the unsent entries of {@code channel}, behind the channels that already wait. */
  void submitChannel(ReplicaChannel channel, long nowNanos) {
    if (!channels.isEmpty() || !hasCapacity() || channel.sendNextAppend(nowNanos)) {
      channels.add(channel);
      serveChannels(nowNanos);
    }
  }

  void removeChannel(ReplicaChannel channel) {
    channels.remove(channel);
    activeChannels.remove(channel);
  }

  /** Lets waiting channels send one append at a time, for as long as there is capacity. */
  void serveChannels(long nowNanos) {
    while (!channels.isEmpty() && hasCapacity()) {
      Iterator<ReplicaChannel> iterator = channels.iterator();
      ReplicaChannel channel = iterator.next();
      iterator.remove();
      if (channel.sendNextAppend(nowNanos)) {
        channels.add(channel);
      }
    }
    if (!channels.isEmpty()) {
      hasWaited = true;
      requestConfirmation(nowNanos);
    }
  }

  /** Sends {@code append}, whose entries have {@code byteCount} bytes, whatever the capacity. */
  void sendAppend(Append append, long byteCount, long nowNanos) {
    outbox.add(peer, append, byteCount);
    if (byteCount > 0 && supportsProbes()) {
      window.addSentBytes(byteCount);
      if (window.getSentBytes() - probedBytes >= window.getLimitBytes() / PROBES_PER_WINDOW) {
        sendProbe(nowNanos);
      }
    }
  }

  void handleTick(long wallClockMillis, long nowNanos) {
    window.handleTick(hasWaited || hadWaited, wallClockMillis, nowNanos);
    if (window.isMeasuring() && supportsProbes()) {
      sendProbe(nowNanos);
    }
  }

  void handleProbeReply(WindowProbeReply reply, long senderPauseNanos, long nowNanos) {
    window.handleReply(reply, countActiveChannels(), senderPauseNanos, nowNanos);
    serveChannels(nowNanos);
  }

  /** Returns the size at which an append ends, so that each waiting channel has a turn soon. */
  long getAppendLimitBytes() {
    return Math.min(MAX_APPEND_BYTES, getShareBytes());
  }

  /** Returns one channel's share of the window, or {@link Long#MAX_VALUE} while none waits. */
  long getShareBytes() {
    return (hasWaited || hadWaited) && supportsProbes()
        ? Math.max(MIN_APPEND_BYTES, window.getLimitBytes() / countActiveChannels())
        : Long.MAX_VALUE;
  }

  /** Returns the position in the connection's stream of entries, for {@link #checkDelivery}. */
  long getSentBytes() {
    return window.getSentBytes();
  }

  /**
   * Returns whether the replica has synced or missed everything up to the position {@code
   * sentBytes}, and otherwise asks it. Without probes, that is presumed.
   */
  boolean checkDelivery(long sentBytes, long nowNanos) {
    boolean isDelivered = window.getConfirmedBytes() >= sentBytes;
    if (!isDelivered) {
      requestConfirmation(nowNanos);
    }
    return isDelivered;
  }

  boolean canRetainEntries() {
    return retainedBytes < MAX_RETAINED_BYTES;
  }

  /** {@code byteCount} is negative for entries that are no longer retained. */
  void addRetainedBytes(long byteCount) {
    retainedBytes += byteCount;
  }

  /** Samples whether {@code channel} takes a share of the window. */
  void recordActivity(ReplicaChannel channel, boolean hasBulkData, long nowNanos) {
    if (nowNanos >= periodEndNanos) {
      periodEndNanos = nowNanos + ACTIVITY_PERIOD_NANOS;
      previousActiveCount = activeChannels.size();
      activeChannels.clear();
      hadWaited = hasWaited;
      hasWaited = false;
    }
    if (hasBulkData) {
      activeChannels.add(channel);
    }
  }

  private int countActiveChannels() {
    return Math.max(1, Math.max(activeChannels.size(), previousActiveCount));
  }

  private boolean hasCapacity() {
    return window.hasCapacity() && peer.isWritable();
  }

  private boolean supportsProbes() {
    return peer.getFeatureLevel() >= WindowProbe.FEATURE_LEVEL;
  }

  private void requestConfirmation(long nowNanos) {
    if (nowNanos - lastProbeNanos >= PROBE_RETRY_NANOS && supportsProbes()) {
      sendProbe(nowNanos);
    }
  }

  private void sendProbe(long nowNanos) {
    probedBytes = window.getSentBytes();
    lastProbeNanos = nowNanos;
    outbox.flushPeer(peer);
    peer.send(new WindowProbe(probedBytes, nowNanos));
  }
}
