package io.sealflow.transport;

import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.metadata.Revocations;
import io.sealflow.protocol.wire.FeatureLevelException;
import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.MessageCodec;
import io.sealflow.protocol.wire.Principal;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Collects the messages for one peer into frames. If two nodes dial each other, both send on the
 * connection that the lower id dialed, so that TCP acknowledgements travel with data.
 */
final class RemotePeer implements Peer {
  private static final int TARGET_FRAME_BYTES = 1 << 20;
  private static final int WRITABLE_BYTES = 8 << 20;
  private static final int MAX_UNSENT_BYTES = 32 << 20;
  private static final int MAX_UNCONNECTED_BYTES = 1 << 20;
  private static final long MIN_REDIAL_MILLIS = 25;
  private static final long MAX_REDIAL_MILLIS = 400;

  private final NettyNetwork network;
  private final int nodeId;
  private final Runnable flushTask = this::flush;
  private Principal principal = new Principal(Principal.Role.NODE, "");
  private WireWriter pending = new WireWriter();
  private @Nullable Connection dialed;
  private @Nullable Connection accepted;
  private boolean isFlushScheduled;
  private boolean isDialing;

  /** Whether the next frame probably needs a spare buffer. */
  private boolean hasSentLargeFrame;

  private int failureCount;

  /** That of the latest message from the peer, or 0. */
  private int receivedLevel;

  private String lastFailure = "no answer";

  RemotePeer(NettyNetwork network, int nodeId) {
    this.network = network;
    this.nodeId = nodeId;
  }

  @Override
  public int getNodeId() {
    return nodeId;
  }

  @Override
  public Principal getPrincipal() {
    return principal;
  }

  @Override
  public void send(Message message) {
    Connection connection = getConnection();
    boolean isFull =
        connection == null
            ? pending.size() > (isLocal() ? MAX_UNSENT_BYTES : MAX_UNCONNECTED_BYTES)
            : connection.getUnsentBytes() > MAX_UNSENT_BYTES;
    if (isFull || (connection == null && nodeId == CLIENT_NODE_ID)) {
      return;
    }
    if (pending.size() == 0 && hasSentLargeFrame) {
      pending = Objects.requireNonNullElse(network.getSpareWriters().takeBuffer(), pending);
      hasSentLargeFrame = false;
    }
    int previousSize = pending.size();
    try {
      MessageCodec.encode(message, pending.setRevision(getFeatureLevel()));
    } catch (FeatureLevelException refusal) {
      pending.truncate(previousSize);
      if (getFeatureLevel() < network.getFeatureLevel()) {
        // The node would drop the message too, until it has learned of the level.
        return;
      }
      throw refusal;
    }
    if (pending.size() > FrameDecoder.MAX_FRAME_BYTES) {
      String reason =
          "a %s needs a frame of %d bytes, but the limit is %d"
              .formatted(
                  message.getClass().getName(), pending.size(), FrameDecoder.MAX_FRAME_BYTES);
      if (connection == null || nodeId != CLIENT_NODE_ID) {
        pending.truncate(previousSize);
        throw new IllegalArgumentException(reason);
      }

      // A client's request may determine the size of the reply, and must not end the node.
      resetPending();
      connection.close(reason);
      return;
    }
    if (connection != null && pending.size() >= TARGET_FRAME_BYTES) {
      writePending(connection);
    } else {
      scheduleFlush();
    }
  }

  /** A node does not take a client's word for the level, so a client follows each node. */
  @Override
  public int getFeatureLevel() {
    return network.isClient() && receivedLevel > 0 ? receivedLevel : network.getFeatureLevel();
  }

  void setReceivedLevel(int level) {
    receivedLevel = level;
  }

  @Override
  public boolean isWritable() {
    Connection connection = getConnection();
    return connection == null
        ? pending.size() < MAX_UNCONNECTED_BYTES
        : connection.getUnsentBytes() < WRITABLE_BYTES;
  }

  @Override
  public boolean isRefused() {
    return failureCount > 0 && !isConnected() && lastFailure.contains("Connection refused");
  }

  @Override
  public long getPartialFramePosition() {
    Connection connection = getConnection();
    return connection == null ? 0 : connection.getPartialFramePosition();
  }

  boolean isConnected() {
    return getConnection() != null;
  }

  boolean hasAnsweredOrFailed() {
    return isConnected() || failureCount > 0;
  }

  int getFailureCount() {
    return failureCount;
  }

  String getLastFailure() {
    return lastFailure;
  }

  /** Dials, with a backoff after failures, unless a connection exists or is being made. */
  @Override
  public void connect() {
    if (!isDialing && !isConnected() && nodeId != CLIENT_NODE_ID) {
      isDialing = true;
      long delayMillis = Math.min(MAX_REDIAL_MILLIS, MIN_REDIAL_MILLIS * failureCount);
      network.getLoop().schedule(Duration.ofMillis(delayMillis), () -> network.dial(this));
    }
  }

  void onReady(Connection connection, Principal remote) {
    principal = remote;
    failureCount = 0;
    if (connection.isDialed()) {
      isDialing = false;
      dialed = connection;
    } else {
      Connection previous = accepted;
      accepted = connection;
      if (previous != null) {
        previous.close("the peer has dialed again");
      }
    }
    scheduleFlush();
  }

  void acceptRevocations(Revocations report) {
    Connection connection = getConnection();
    if (connection != null) {
      network.addRevocationReport(connection.getCertificate(), report);
    }
  }

  void onClosed(Connection connection, String reason) {
    if (connection.equals(accepted)) {
      accepted = null;
    } else if (connection.equals(dialed)) {
      dialed = null;
    } else if (connection.isDialed()) {
      onDialFailed(reason);
    }
  }

  void onDialFailed(String reason) {
    isDialing = false;
    failureCount++;
    lastFailure = reason;
    network.reportDialFailure(nodeId);
    if (!isConnected()) {
      pending = new WireWriter();
    }
  }

  @Override
  public String toString() {
    return nodeId == CLIENT_NODE_ID ? "client " + principal.name() : "node " + nodeId;
  }

  private boolean isLocal() {
    return nodeId != CLIENT_NODE_ID && nodeId == network.getLocalNodeId();
  }

  private @Nullable Connection getConnection() {
    return accepted == null || (dialed != null && network.getLocalNodeId() < nodeId)
        ? dialed
        : accepted;
  }

  private void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      network.getLoop().scheduleFlush(flushTask);
    }
  }

  private void flush() {
    isFlushScheduled = false;
    if (pending.size() == 0) {
      return;
    }
    Connection connection = getConnection();
    if (connection != null) {
      writePending(connection);
    } else if (isLocal()) {
      WireReader frame = new WireReader(pending.toByteArray());
      resetPending();
      network.getLoop().execute(() -> network.dispatchFrame(this, frame));
    } else {
      connect();
    }
  }

  private void writePending(Connection connection) {
    connection.writeFrame(pending);
    resetPending();
  }

  private void resetPending() {
    pending.reset();
    if (pending.getBuffer().length > SpareBuffers.MAX_KEPT_BYTES) {
      network.getSpareWriters().addBuffer(pending);
      pending = new WireWriter();
      hasSentLargeFrame = true;
    }
  }
}
