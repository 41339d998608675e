package io.sealflow.controller.agent;

import io.sealflow.logclient.control.MetadataFollower;
import io.sealflow.protocol.control.MetadataMessages;
import io.sealflow.protocol.control.MetadataMessages.FetchSnapshot;
import io.sealflow.protocol.control.MetadataMessages.Follow;
import io.sealflow.protocol.control.MetadataMessages.MetadataUpdate;
import io.sealflow.protocol.control.MetadataMessages.Probe;
import io.sealflow.protocol.control.MetadataMessages.SnapshotChunk;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.Network;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.metadata.ClusterIdentity;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.HistoryPosition;
import io.sealflow.protocol.metadata.MetadataChange;
import io.sealflow.protocol.metadata.MetadataScope;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.metadata.SnapshotParts;
import io.sealflow.protocol.wire.Principal;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** Pushes this node's metadata to the nodes and clients that follow it. */
final class MetadataServer {
  private static final Duration PUSH_INTERVAL = Duration.ofMillis(20);
  private static final Duration SUBSCRIPTION_TIMEOUT = Duration.ofMillis(1500);

  /** Heartbeats wait behind updates, so few of those may be unacknowledged. */
  private static final int WINDOW_BYTES = 4 * MetadataFollower.ACKNOWLEDGEMENT_BYTES;

  private static final long MIN_RESEND_NANOS = Duration.ofMillis(200).toNanos();

  /** Extends the resend timeout, so that a link of 500 KB/s gets no duplicates. */
  private static final long RESEND_NANOS_PER_BYTE = 2000;

  private static final class Subscriber {
    final MetadataScope scope;
    long sentVersion;
    // What had been sent at the previous renewal, and must have arrived by the next one.
    long expectedVersion;
    long followedVersion;
    // When the subscriber last advanced, had everything expected, or was sent updates again.
    long progressNanos;
    long offeredSnapshotVersion;
    long renewalNanos;
    SnapshotPacer pacer = new SnapshotPacer(0, 0);

    Subscriber(MetadataScope scope) {
      this.scope = scope;
    }
  }

  private final EventLoop loop;
  private final MetadataFollower follower;
  private final ClusterMetadata metadata;
  private final DeltaHistory history = new DeltaHistory();
  private final Map<Peer, Subscriber> subscribers = new LinkedHashMap<>();
  private final Map<MetadataScope, SnapshotParts> snapshots = new EnumMap<>(MetadataScope.class);
  private final Throttle pushThrottle;

  MetadataServer(EventLoop loop, Network network, MetadataFollower follower) {
    this.loop = loop;
    this.follower = follower;
    metadata = follower.getMetadata();
    pushThrottle =
        new Throttle(
            loop, ControlIntervals.createInterval(metadata, PUSH_INTERVAL), this::pushUpdates);
    metadata.addListener(this::handleChange);
    network.setHandler(Follow.class, this::handleFollow);
    network.setHandler(Probe.class, (peer, _) -> peer.send(follower.getRelayedStatus()));
    network.setHandler(FetchSnapshot.class, this::handleFetch);
    loop.scheduleRepeating(Duration.ofSeconds(1), this::removeExpiredState);
  }

  int getSubscriberCount() {
    return subscribers.size();
  }

  /** Tells the following nodes of a new leader without waiting for their next heartbeat. */
  void pushLeaderStatus() {
    subscribers.keySet().forEach(peer -> peer.send(follower.getRelayedStatus()));
  }

  private void handleChange(MetadataChange change) {
    history.addChange(metadata.getVersion(), change, ClusterIdentity.getFeatureLevel(metadata));
    if (!subscribers.isEmpty()) {
      pushThrottle.requestRun();
    }
  }

  private static boolean isPermitted(Peer peer, MetadataScope scope) {
    return switch (scope) {
      case NODE -> peer.getPrincipal().hasRole(Principal.Role.NODE);
      case READER -> peer.getPrincipal().canReadStatus();
      case SINK_READER -> peer.getPrincipal().hasRole(Principal.Role.CONSUMER);
      case WRITER -> true;
    };
  }

  private void handleFollow(Peer peer, Follow follow) {
    boolean isSameCluster =
        follow.clusterId() == 0 || follow.clusterId() == metadata.getClusterId();
    if (!isPermitted(peer, follow.scope())) {
      return;
    }
    if (follow.scope() == MetadataScope.NODE && !canContinue(peer, follow)) {
      // This node may only lag, so the leader decides whether the follower must stop.
      subscribers.remove(peer);
      if (follower.isConnected() && metadata.getVersion() > 0) {
        peer.send(new MetadataMessages.HistoryMismatch());
      }
      return;
    }
    if (!isSameCluster) {
      return;
    }
    Subscriber subscriber = subscribers.get(peer);
    if (subscriber == null || subscriber.scope != follow.scope() || follow.hasGap()) {
      subscriber = new Subscriber(follow.scope());
      subscribers.put(peer, subscriber);
    }
    renewSubscription(subscriber, follow.version());
    peer.send(follower.getRelayedStatus());
    if (needsSnapshot(subscriber)) {
      offerSnapshot(peer, subscriber);
    } else {
      pushUpdate(peer, subscriber, true);
    }
    subscriber.expectedVersion = subscriber.sentVersion;
  }

  private void renewSubscription(Subscriber subscriber, long version) {
    long nowNanos = loop.getMonotonicNanos();
    if (version > subscriber.followedVersion || version >= subscriber.expectedVersion) {
      subscriber.progressNanos = nowNanos;
    }
    subscriber.followedVersion = version;
    subscriber.renewalNanos = nowNanos;
    if (version > subscriber.sentVersion
        || nowNanos - subscriber.progressNanos
            >= MIN_RESEND_NANOS + RESEND_NANOS_PER_BYTE * getUnacknowledgedBytes(subscriber)) {
      subscriber.sentVersion = version;
      subscriber.offeredSnapshotVersion = 0;
      subscriber.progressNanos = nowNanos;
    }
  }

  private long getUnacknowledgedBytes(Subscriber subscriber) {
    return history.countBytes(subscriber.scope, subscriber.followedVersion, subscriber.sentVersion);
  }

  /** Returns the oldest version from which a subscriber can continue. */
  private long findRequiredVersion() {
    return subscribers.values().stream()
        .mapToLong(
            subscriber -> Math.max(subscriber.followedVersion, subscriber.offeredSnapshotVersion))
        .filter(version -> version > 0 && history.covers(version))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns false if this node's later deltas may not apply to the follower's metadata. */
  private boolean canContinue(Peer peer, Follow follow) {
    // Only another controller can have applied a command before the leader.
    NodeRecord node = metadata.getNode(peer.getNodeId());
    boolean mayBeAhead =
        follower.getLeaderStatus().contactAgeMillis() > 0
            || (node != null && node.hasRole(NodeRole.CONTROLLER));
    return new HistoryPosition(follow.timeline(), follow.version()).isContainedIn(metadata)
        && (mayBeAhead || follow.version() <= metadata.getVersion());
  }

  private boolean needsSnapshot(Subscriber subscriber) {
    return subscriber.sentVersion < metadata.getVersion()
        && (subscriber.sentVersion == 0 || !history.covers(subscriber.sentVersion));
  }

  private void pushUpdates() {
    subscribers.forEach(
        (peer, subscriber) -> {
          if (!needsSnapshot(subscriber)) {
            if (!canWaitForRenewal(peer, subscriber)) {
              pushUpdate(peer, subscriber, false);
            }
          } else if (subscriber.offeredSnapshotVersion == 0) {
            offerSnapshot(peer, subscriber);
          }
        });
  }

  /**
   * A node that is only a controller has no use for steps, except to pass them on as a fallback.
   */
  private boolean canWaitForRenewal(Peer peer, Subscriber subscriber) {
    NodeRecord node = metadata.getNode(peer.getNodeId());
    return node != null
        && node.spec().roles().equals(Set.of(NodeRole.CONTROLLER))
        && history.createUpdate(MetadataScope.READER, subscriber.sentVersion).deltas().isEmpty();
  }

  private void pushUpdate(Peer peer, Subscriber subscriber, boolean sendsEmptyUpdate) {
    if (subscriber.sentVersion >= metadata.getVersion()
        || !peer.isWritable()
        || getUnacknowledgedBytes(subscriber) >= WINDOW_BYTES) {
      return;
    }
    MetadataUpdate update = history.createUpdate(subscriber.scope, subscriber.sentVersion);
    if (sendsEmptyUpdate || !update.deltas().isEmpty()) {
      peer.send(update);
      subscriber.sentVersion = update.toVersion();
    }
    if (update.toVersion() < metadata.getVersion()) {
      pushThrottle.requestRun();
    }
  }

  // An empty first chunk is cheap to repeat, and makes the subscriber fetch the rest.
  private void offerSnapshot(Peer peer, Subscriber subscriber) {
    SnapshotParts snapshot = snapshots.get(subscriber.scope);
    if (snapshot == null || !history.covers(snapshot.getVersion())) {
      snapshot = new SnapshotParts(metadata.createSnapshot(subscriber.scope));
      snapshots.put(subscriber.scope, snapshot);
    }
    subscriber.offeredSnapshotVersion = snapshot.getVersion();
    if (subscriber.pacer.getSnapshotVersion() != snapshot.getVersion()) {
      subscriber.pacer = new SnapshotPacer(snapshot.getVersion(), loop.getMonotonicNanos());
    }
    history.setRequiredVersion(findRequiredVersion());
    peer.send(
        new SnapshotChunk(
            snapshot.getVersion(), snapshot.getFeatureLevel(), 0, new byte[0], false, false));
  }

  private void handleFetch(Peer peer, FetchSnapshot fetch) {
    SnapshotParts snapshot = snapshots.get(fetch.scope());
    if (snapshot == null || snapshot.getVersion() != fetch.version()) {
      return;
    }
    Subscriber subscriber = subscribers.get(peer);
    if (subscriber == null || subscriber.scope != fetch.scope() || fetch.offset() < 0) {
      return;
    }
    int chunkBytes = subscriber.pacer.admitRequest(fetch.offset(), loop.getMonotonicNanos());
    if (chunkBytes == 0) {
      return;
    }
    SnapshotParts.Part part = snapshot.encodePart(fetch.offset());
    history.recordSnapshotBytes(snapshot.getEncodedBytes());
    if (fetch.offset() < part.getEndOffset()) {
      int startIndex = fetch.offset() - part.offset();
      int endIndex = Math.min(startIndex + chunkBytes, part.bytes().length);
      peer.send(
          new SnapshotChunk(
              snapshot.getVersion(),
              snapshot.getFeatureLevel(),
              fetch.offset(),
              Arrays.copyOfRange(part.bytes(), startIndex, endIndex),
              endIndex == part.bytes().length,
              part.isLast()));
    }
  }

  private void removeExpiredState() {
    long minRenewalNanos = loop.getMonotonicNanos() - SUBSCRIPTION_TIMEOUT.toNanos();
    subscribers.values().removeIf(subscriber -> subscriber.renewalNanos < minRenewalNanos);
    history.setRequiredVersion(findRequiredVersion());
    if (subscribers.values().stream().noneMatch(this::needsSnapshot)) {
      snapshots.clear();
    }
  }
}
