package io.sealflow.controller.leader;

import io.sealflow.protocol.env.Network;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.wire.Message;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;

/** A view of a node's network whose handlers are set anew in each term of leadership. */
public final class LeaderNetwork implements Network {
  private final Network network;
  private final IntFunction<Peer> peers;
  private final Set<Class<?>> registeredTypes = new HashSet<>();
  private final Map<Class<?>, BiConsumer<Peer, Message>> handlers = new HashMap<>();

  public LeaderNetwork(Network network, IntFunction<Peer> peers) {
    this.peers = peers;
    this.network = network;
  }

  void clearHandlers() {
    handlers.clear();
  }

  @Override
  public Peer getPeer(int nodeId) {
    return peers.apply(nodeId);
  }

  @Override
  public int getFeatureLevel() {
    return network.getFeatureLevel();
  }

  @Override
  public void raiseFeatureLevel(int level) {
    network.raiseFeatureLevel(level);
  }

  @Override
  public void dispatchMessage(Peer sender, Message message) {
    network.dispatchMessage(sender, message);
  }

  @Override
  public <M extends Message> void setHandler(Class<M> type, BiConsumer<Peer, M> handler) {
    handlers.put(type, (peer, message) -> handler.accept(peer, type.cast(message)));
    if (registeredTypes.add(type)) {
      network.setHandler(
          type, (peer, message) -> handlers.getOrDefault(type, (_, _) -> {}).accept(peer, message));
    }
  }
}
