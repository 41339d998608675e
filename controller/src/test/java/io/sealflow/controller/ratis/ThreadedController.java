package io.sealflow.controller.ratis;

import io.sealflow.controller.consensus.Consensus;
import io.sealflow.protocol.env.Network;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.simulator.Simulation;
import io.sealflow.transport.NettyEventLoop;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * One start of a {@link RatisConsensus} on its own thread and an in-process network. Its state is
 * the list of the numbers that were committed.
 */
final class ThreadedController implements Consensus.Listener, Network, AutoCloseable {
  private final int nodeId;
  private final Map<Integer, ThreadedController> group;
  private final Map<Class<?>, BiConsumer<Peer, Message>> handlers = new HashMap<>();
  private final NettyEventLoop loop;
  private final RatisConsensus consensus;
  private final List<Long> values = new ArrayList<>();
  private final Map<Long, CompletableFuture<Boolean>> proposals = new HashMap<>();
  private volatile boolean isLeader;
  private volatile boolean isIsolated;
  private volatile boolean dropsRaftRequests;
  private volatile Duration sendDelay = Duration.ZERO;

  ThreadedController(
      int nodeId,
      List<Integer> nodeIds,
      Path directory,
      Map<Integer, ThreadedController> group,
      List<Throwable> failures) {
    this.nodeId = nodeId;
    this.group = group;
    loop = new NettyEventLoop("controller-" + nodeId, failures::add);
    NodeContext context =
        new NodeContext(
            Simulation.createNodeSpec(nodeId, NodeRole.CONTROLLER), 1, loop, this, null, _ -> {});
    try {
      consensus = new RatisConsensus(context, nodeIds, directory);
    } catch (RuntimeException failure) {
      loop.close();
      throw failure;
    }
    loop.execute(() -> consensus.start(this));
    group.put(nodeId, this);
  }

  boolean isLeader() {
    return isLeader;
  }

  boolean isVoter() {
    return CompletableFuture.supplyAsync(consensus::isVoter, loop).join();
  }

  void setDropsRaftRequests(boolean drops) {
    dropsRaftRequests = drops;
  }

  void setSendDelay(Duration delay) {
    sendDelay = delay;
  }

  void setIsolated(boolean isolated) {
    isIsolated = isolated;
  }

  List<Long> getValues() {
    return CompletableFuture.supplyAsync(() -> List.copyOf(values), loop).join();
  }

  /** Completes with true once {@code value} is committed, or false if its outcome is unknown. */
  CompletableFuture<Boolean> proposeValue(long value) {
    return proposeValue(value, Long.BYTES);
  }

  CompletableFuture<Boolean> proposeValue(long value, int commandBytes) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    loop.execute(
        () -> {
          if (isLeader) {
            proposals.put(value, result);
            consensus.propose(ByteBuffer.allocate(commandBytes).putLong(value).array());
          } else {
            result.complete(false);
          }
        });
    return result;
  }

  @Override
  public void applyCommand(byte[] command) {
    values.add(ByteBuffer.wrap(command).getLong());
    CompletableFuture<Boolean> proposal = proposals.remove(values.getLast());
    if (proposal != null) {
      proposal.complete(true);
    }
  }

  @Override
  public byte[] createSnapshot() {
    ByteBuffer bytes = ByteBuffer.allocate(values.size() * Long.BYTES);
    values.forEach(bytes::putLong);
    return bytes.array();
  }

  @Override
  public void restoreSnapshot(byte[] snapshot) {
    values.clear();
    for (ByteBuffer bytes = ByteBuffer.wrap(snapshot); bytes.hasRemaining(); ) {
      values.add(bytes.getLong());
    }
  }

  @Override
  public void onLeadershipGained(long term) {
    isLeader = true;
  }

  @Override
  public void onLeadershipLost() {
    isLeader = false;
    proposals.values().forEach(proposal -> proposal.complete(false));
    proposals.clear();
  }

  @Override
  public Peer getPeer(int peerId) {
    return new LocalPeer(this, peerId);
  }

  @Override
  public <M extends Message> void setHandler(Class<M> type, BiConsumer<Peer, M> handler) {
    handlers.put(type, (peer, message) -> handler.accept(peer, type.cast(message)));
  }

  @Override
  public void close() {
    group.remove(nodeId);
    isIsolated = true;
    consensus.close();
    loop.close();
  }

  private record LocalPeer(ThreadedController sender, int peerId) implements Peer {
    @Override
    public int getNodeId() {
      return peerId;
    }

    @Override
    public Principal getPrincipal() {
      return new Principal(Principal.Role.NODE, "node");
    }

    @Override
    public void send(Message message) {
      if (sender.sendDelay.isZero()) {
        deliverMessage(message);
      } else {
        sender.loop.schedule(sender.sendDelay, () -> deliverMessage(message));
      }
    }

    @Override
    public void connect() {}

    @Override
    public boolean isRefused() {
      return !sender.group.containsKey(peerId);
    }

    private void deliverMessage(Message message) {
      ThreadedController receiver = sender.group.get(peerId);
      if (receiver != null
          && !receiver.isIsolated
          && !sender.isIsolated
          && !(receiver.dropsRaftRequests && message instanceof RatisMessages.RaftRequest)) {
        receiver.loop.execute(
            () ->
                receiver
                    .handlers
                    .get(message.getClass())
                    .accept(receiver.getPeer(sender.nodeId), message));
      }
    }

    @Override
    public boolean isWritable() {
      return true;
    }
  }
}
