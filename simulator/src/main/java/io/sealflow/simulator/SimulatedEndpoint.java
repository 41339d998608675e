package io.sealflow.simulator;

import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.protocol.env.MessageDispatcher;
import io.sealflow.protocol.env.Network;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.MessageCodec;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.protocol.wire.SoftwareRelease;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The {@link Network} of one start of a process. */
final class SimulatedEndpoint implements Network {
  private final class SimulatedPeer implements Peer {
    private final int address;
    private boolean wasRefused;

    SimulatedPeer(int address) {
      this.address = address;
    }

    @Override
    public int getNodeId() {
      return Math.max(address, CLIENT_NODE_ID);
    }

    @Override
    public Principal getPrincipal() {
      return network.getPrincipal(address);
    }

    @Override
    public void send(Message message) {
      if (!loop.isStopped()) {
        network.send(process.getAddress(), address, message, featureLevel);
      }
    }

    @Override
    public int getFeatureLevel() {
      return featureLevel;
    }

    @Override
    public boolean isWritable() {
      return network.isWritable(process.getAddress(), address);
    }

    @Override
    public void connect() {
      wasRefused = network.isRefusing(process.getAddress(), address);
    }

    @Override
    public boolean isRefused() {
      return wasRefused && network.isRefusing(process.getAddress(), address);
    }

    @Override
    public long getPartialFramePosition() {
      return network.getPartialFramePosition(address, process.getAddress());
    }

    @Override
    public int hashCode() {
      return address;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return this == other;
    }

    @Override
    public String toString() {
      return "peer " + address;
    }
  }

  private final SimulatedNetwork network;
  private final SimulatedProcess process;
  private final SimulatedLoop loop;
  private final Map<Integer, SimulatedPeer> peers = new HashMap<>();
  private final MessageDispatcher dispatcher = new MessageDispatcher();
  private int featureLevel = SoftwareRelease.CURRENT.minLevel();

  SimulatedEndpoint(SimulatedNetwork network, SimulatedProcess process, SimulatedLoop loop) {
    this.network = network;
    this.process = process;
    this.loop = loop;
  }

  @Override
  public Peer getPeer(int nodeId) {
    return peers.computeIfAbsent(nodeId, SimulatedPeer::new);
  }

  @Override
  public <M extends Message> void setHandler(Class<M> type, BiConsumer<Peer, M> handler) {
    dispatcher.setHandler(type, handler);
  }

  @Override
  public int getFeatureLevel() {
    return featureLevel;
  }

  @Override
  public void raiseFeatureLevel(int level) {
    featureLevel = Math.max(featureLevel, level);
  }

  SimulatedLoop getLoop() {
    return loop;
  }

  Principal getPrincipal() {
    return process.getPrincipal();
  }

  void receive(int senderAddress, byte[] encodedMessage) {
    WireReader reader = new WireReader(encodedMessage);
    Message message = MessageCodec.decode(reader);
    raiseFeatureLevel(reader.getRevision());
    dispatchMessage(getPeer(senderAddress), message);
  }

  @Override
  public void dispatchMessage(Peer sender, Message message) {
    if (!dispatcher.dispatch(sender, message)) {
      network.countRefusal();
    }
  }
}
