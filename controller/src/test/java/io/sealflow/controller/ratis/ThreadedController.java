package io.sealflow.controller.ratis;

import io.sealflow.controller.consensus.Consensus;
import io.sealflow.protocol.env.MachineMemory;
import io.sealflow.protocol.env.Network;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.metadata.DiskIdentity;
import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.protocol.wire.SoftwareRelease;
import io.sealflow.simulator.Simulation;
import io.sealflow.transport.NettyEventLoop;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * One start of a {@link RatisConsensus} on its own thread and an in-process network. Its state is
 * the list of the numbers that were committed.
 */
final class ThreadedController extends ValueState
    implements Consensus.Listener, Network, AutoCloseable {
  private final int nodeId;
  private final Map<Integer, ThreadedController> group;
  private final Map<Class<?>, BiConsumer<Peer, Message>> handlers = new HashMap<>();
  private final NettyEventLoop loop;
  private final RatisHost host;
  private final RatisConsensus consensus;
  private final DiskIdentity identity;
  private final Map<Long, CompletableFuture<Boolean>> proposals = new HashMap<>();
  private volatile Consumer<Message> messageListener = _ -> {};
  private volatile boolean isLeader;
  private volatile boolean isIsolated;
  private volatile boolean dropsRaftRequests;
  private volatile Duration sendDelay = Duration.ZERO;

  ThreadedController(
      int nodeId,
      List<Integer> nodeIds,
      Path directory,
      DiskIdentity identity,
      MachineMemory memory,
      Map<Integer, ThreadedController> group,
      List<Throwable> failures) {
    this.nodeId = nodeId;
    this.identity = identity;
    this.group = group;
    loop = new NettyEventLoop("controller-" + nodeId, failures::add);
    NodeContext context =
        new NodeContext(
            Simulation.createNodeSpec(nodeId, NodeRole.CONTROLLER), 1, loop, this, null, _ -> {});
    try {
      host = new RatisHost(context, directory, ValueState::new);
      consensus =
          new RatisConsensus(
              context,
              nodeIds.stream()
                  .map(id -> Simulation.createNodeSpec(id, NodeRole.CONTROLLER))
                  .toList(),
              host,
              memory);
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

  /** Sets the listener that sees each message that this controller receives. */
  void setMessageListener(Consumer<Message> listener) {
    messageListener = listener;
  }

  void receiveMessage(int senderId, Message message) {
    messageListener.accept(message);
    loop.execute(() -> handlers.get(message.getClass()).accept(getPeer(senderId), message));
  }

  /** Returns the identity that a disk has after all values that this controller has applied. */
  DiskIdentity getLatestIdentity() {
    return new DiskIdentity(
        0,
        CompletableFuture.supplyAsync(this::getHistorySummary, loop)
            .join()
            .timelineEnds()
            .getLast());
  }

  void stallDiskUntil(CompletableFuture<?> recovery) {
    host.setLogSyncListener(recovery::join);
  }

  void setSyncDelay(Duration delay) {
    host.setLogSyncListener(
        () ->
            new CompletableFuture<Boolean>()
                .completeOnTimeout(true, delay.toMillis(), TimeUnit.MILLISECONDS)
                .join());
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
    super.applyCommand(command);
    CompletableFuture<Boolean> proposal = proposals.remove(values.getLast());
    if (proposal != null) {
      proposal.complete(true);
    }
  }

  @Override
  public DiskIdentity getDiskIdentity() {
    return identity;
  }

  @Override
  public boolean isDiskAccepted() {
    return false;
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
  public int getFeatureLevel() {
    return SoftwareRelease.CURRENT.maxLevel();
  }

  @Override
  public void raiseFeatureLevel(int level) {}

  @Override
  public Peer getPeer(int peerId) {
    return new LocalPeer(this, peerId);
  }

  @Override
  public void dispatchMessage(Peer sender, Message message) {
    throw new UnsupportedOperationException("Raft messages are not forwarded");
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
        receiver.receiveMessage(sender.nodeId, message);
      }
    }

    @Override
    public boolean isWritable() {
      return true;
    }
  }
}
