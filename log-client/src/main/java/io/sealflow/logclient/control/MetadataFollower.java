package io.sealflow.logclient.control;

import io.sealflow.protocol.control.MetadataMessages.LeaderStatus;
import io.sealflow.protocol.control.MetadataMessages.MetadataUpdate;
import io.sealflow.protocol.control.MetadataMessages.Probe;
import io.sealflow.protocol.control.MetadataMessages.SnapshotChunk;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.Network;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.MetadataScope;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link ClusterMetadata} up to date from one upstream node. It leaves an upstream that is
 * silent or has lost the leader, and returns to the preferred one when that answers a probe. There
 * is one for each {@link Network}.
 */
public final class MetadataFollower {
  /** The period of a node's heartbeats. */
  public static final Duration NODE_PERIOD = Duration.ofMillis(250);

  /** A path to the leader that has not worked for this long is considered broken. */
  public static final long MAX_CONTACT_AGE_MILLIS = 2500;

  /** A follower acknowledges updates of this total size without waiting for its heartbeat. */
  public static final int ACKNOWLEDGEMENT_BYTES = 128 << 10;

  private static final Duration CLIENT_PERIOD = Duration.ofMillis(500);
  private static final int MAX_UNANSWERED_COUNT = 3;
  private static final int PROBE_TICK_COUNT = 4;
  private static final int NO_NODE = -1;

  private final EventLoop loop;
  private final Network network;
  private final ControllerClient controllers;
  private final UpstreamSelector selector;
  private final MetadataReceiver receiver;
  private final int localNodeId;
  private Runnable pathListener = () -> {};
  private int upstreamId = NO_NODE;
  private int leaderId = NO_NODE;
  private long term;
  private boolean isLocalLeader;
  private boolean isStarted;
  private long lastContactNanos;
  private int attempt;
  private int controllerIndex;
  private int unansweredCount;
  private int tickCount;

  /** Starts following for a client. */
  public MetadataFollower(
      EventLoop loop, Network network, ControllerClient controllers, MetadataScope scope) {
    this(loop, network, controllers, scope, new ClientUpstreamSelector(loop.getRandom()), NO_NODE);
    start();
  }

  /** Creates the follower of the node {@code localNodeId}, which must call {@link #start}. */
  public MetadataFollower(
      EventLoop loop,
      Network network,
      ControllerClient controllers,
      MetadataScope scope,
      UpstreamSelector selector,
      int localNodeId) {
    this.loop = loop;
    this.network = network;
    this.controllers = controllers;
    this.selector = selector;
    this.localNodeId = localNodeId;
    receiver = new MetadataReceiver(scope);
    controllerIndex = loop.getRandom().nextInt(controllers.getControllerIds().size());
    lastContactNanos = loop.getMonotonicNanos() - Duration.ofHours(1).toNanos();
    network.setHandler(LeaderStatus.class, this::handleStatus);
    network.setHandler(
        MetadataUpdate.class,
        (peer, update) -> receiver.handleUpdate(peer, update, peer.getNodeId() == upstreamId));
    network.setHandler(SnapshotChunk.class, this::handleChunk);
  }

  public void start() {
    isStarted = true;
    loop.scheduleRepeating(localNodeId == NO_NODE ? CLIENT_PERIOD : NODE_PERIOD, this::runTick);
    if (!isLocalLeader) {
      // A node has just registered, so it knows the leader. Clients spread over the controllers.
      boolean knowsLeader = localNodeId != NO_NODE && controllers.getLeaderId() != localNodeId;
      setUpstream(knowsLeader ? controllers.getLeaderId() : selectNextController());
    }
  }

  public ClusterMetadata getMetadata() {
    return receiver.getMetadata();
  }

  /** Returns the next hop towards the leader, or null on the leader and before the start. */
  public @Nullable Peer getUpstream() {
    return upstreamId == NO_NODE ? null : network.getPeer(upstreamId);
  }

  public LeaderStatus getLeaderStatus() {
    return new LeaderStatus(leaderId, term, getContactAgeMillis());
  }

  /**
   * Returns the status for this node's followers. It cannot serve them while it reads a snapshot,
   * so they then select another upstream.
   */
  public LeaderStatus getRelayedStatus() {
    return isLocalLeader || !receiver.isReadingSnapshot()
        ? getLeaderStatus()
        : new LeaderStatus(leaderId, term, Math.max(getContactAgeMillis(), MAX_CONTACT_AGE_MILLIS));
  }

  /** Returns whether the path to a leader has worked recently. */
  public boolean isConnected() {
    return getContactAgeMillis() < MAX_CONTACT_AGE_MILLIS;
  }

  /** Sets the listener that is called when the upstream or the leader's term has changed. */
  public void setPathListener(Runnable listener) {
    pathListener = listener;
  }

  /** Stops following, because this node leads in {@code leaderTerm}. */
  public void startLeading(long leaderTerm) {
    isLocalLeader = true;
    upstreamId = NO_NODE;
    setLeader(localNodeId, leaderTerm);
  }

  public void stopLeading() {
    isLocalLeader = false;
    leaderId = NO_NODE;
    lastContactNanos = loop.getMonotonicNanos();
    if (isStarted) {
      setUpstream(selectNextController());
    }
  }

  private long getContactAgeMillis() {
    return isLocalLeader
        ? 0
        : Math.max(1, TimeUnit.NANOSECONDS.toMillis(loop.getMonotonicNanos() - lastContactNanos));
  }

  private void runTick() {
    if (isLocalLeader) {
      return;
    }
    tickCount++;
    if (unansweredCount >= MAX_UNANSWERED_COUNT
        || (!isConnected() && tickCount > PROBE_TICK_COUNT)) {
      int nodeId = selector.selectUpstream(getMetadata(), ++attempt);
      setUpstream(nodeId == UpstreamSelector.CONTROLLER ? selectNextController() : nodeId);
    } else if (upstreamId != NO_NODE) {
      unansweredCount++;
      receiver.sendFollow(network.getPeer(upstreamId), false);
    }
    if (tickCount % PROBE_TICK_COUNT == 1) {
      probePreferredUpstream();
    }
  }

  private void probePreferredUpstream() {
    int preferredId = getPreferredId();
    if (preferredId != NO_NODE && preferredId != upstreamId) {
      network.getPeer(preferredId).send(new Probe());
    }
  }

  private int getPreferredId() {
    int nodeId = selector.selectUpstream(getMetadata(), 0);
    return nodeId == UpstreamSelector.CONTROLLER ? leaderId : nodeId;
  }

  private int selectNextController() {
    List<Integer> others =
        controllers.getControllerIds().stream().filter(id -> id != localNodeId).toList();
    controllerIndex++;
    return others.isEmpty() ? NO_NODE : others.get(Math.floorMod(controllerIndex, others.size()));
  }

  private void setUpstream(int nodeId) {
    if (nodeId != upstreamId) {
      receiver.discardSnapshot();
    }
    upstreamId = nodeId;
    tickCount = 0;
    unansweredCount = 1;
    if (nodeId != NO_NODE) {
      receiver.sendFollow(network.getPeer(nodeId), true);
      pathListener.run();
    }
  }

  private void setLeader(int nodeId, long leaderTerm) {
    leaderId = nodeId;
    term = leaderTerm;
    controllers.setLeader(nodeId);
    pathListener.run();
  }

  private void handleStatus(Peer peer, LeaderStatus status) {
    if (isLocalLeader || !isStarted) {
      return;
    }
    if (peer.getNodeId() == upstreamId) {
      unansweredCount = 0;
    }
    if (!isUsable(status)) {
      return;
    }
    boolean isNewLeader = status.term() != term || status.leaderId() != leaderId;
    if (isNewLeader) {
      setLeader(status.leaderId(), status.term());
    }
    if (peer.getNodeId() != upstreamId && peer.getNodeId() == getPreferredId()) {
      attempt = 0;
      setUpstream(peer.getNodeId());
    } else if (isNewLeader) {
      probePreferredUpstream();
    }
    if (peer.getNodeId() == upstreamId) {
      lastContactNanos =
          loop.getMonotonicNanos() - TimeUnit.MILLISECONDS.toNanos(status.contactAgeMillis());
    }
  }

  // A restart of all controllers can lower the term, so a disconnected follower accepts any term.
  private boolean isUsable(LeaderStatus status) {
    return status.contactAgeMillis() < MAX_CONTACT_AGE_MILLIS
        && status.leaderId() != NO_NODE
        && status.leaderId() != localNodeId
        && (status.term() >= term || !isConnected());
  }

  private void handleChunk(Peer peer, SnapshotChunk chunk) {
    if (peer.getNodeId() == upstreamId) {
      receiver.handleChunk(peer, chunk);
    }
  }
}
