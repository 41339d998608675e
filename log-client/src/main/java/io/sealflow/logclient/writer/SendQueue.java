package io.sealflow.logclient.writer;

import io.sealflow.protocol.env.Peer;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The channels that wait for one connection to become writable. They send in round-robin order;
 * otherwise those that get acknowledgements would refill the connection and starve the others.
 */
final class SendQueue {
  final Peer peer;
  private final Set<ReplicaChannel> channels = new LinkedHashSet<>();

  SendQueue(Peer peer) {
    this.peer = peer;
  }

  /** Sends the unsent entries of {@code channel}, behind the channels that already wait. */
  void submitChannel(ReplicaChannel channel, long nowNanos) {
    if (!channels.isEmpty() || !peer.isWritable() || channel.sendNextAppend(nowNanos)) {
      channels.add(channel);
      serveChannels(nowNanos);
    }
  }

  void removeChannel(ReplicaChannel channel) {
    channels.remove(channel);
  }

  /** Lets waiting channels send one append at a time, for as long as the connection is writable. */
  void serveChannels(long nowNanos) {
    while (!channels.isEmpty() && peer.isWritable()) {
      Iterator<ReplicaChannel> iterator = channels.iterator();
      ReplicaChannel channel = iterator.next();
      iterator.remove();
      if (channel.sendNextAppend(nowNanos)) {
        channels.add(channel);
      }
    }
  }
}
