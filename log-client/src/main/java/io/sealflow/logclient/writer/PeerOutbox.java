package io.sealflow.logclient.writer;

import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.wire.Message;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Combines the items for one peer from one event loop iteration into few messages. */
public final class PeerOutbox<T> {
  /** A message is decoded and then handled, so at this size it stays in the first-level cache. */
  private static final int MAX_MESSAGE_BYTES = 16 << 10;

  private static final class PeerQueue<T> {
    final List<T> items = new ArrayList<>();
    long byteCount;
  }

  private final EventLoop loop;
  private final Function<List<T>, Message> messageFactory;
  private final Map<Peer, PeerQueue<T>> queues = new LinkedHashMap<>();
  private boolean isFlushScheduled;

  public PeerOutbox(EventLoop loop, Function<List<T>, Message> messageFactory) {
    this.loop = loop;
    this.messageFactory = messageFactory;
  }

  /** Queues {@code item}, whose encoding takes about {@code byteCount} bytes. */
  public void add(Peer peer, T item, long byteCount) {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      loop.execute(this::flush);
    }
    PeerQueue<T> queue = queues.computeIfAbsent(peer, unused -> new PeerQueue<>());
    queue.items.add(item);
    queue.byteCount += byteCount;
    if (queue.byteCount >= MAX_MESSAGE_BYTES) {
      flushPeer(peer);
    }
  }

  /** Sends the items for {@code peer} now, so that its next message follows them. */
  void flushPeer(Peer peer) {
    PeerQueue<T> queue = queues.remove(peer);
    if (queue != null) {
      peer.send(messageFactory.apply(queue.items));
    }
  }

  private void flush() {
    isFlushScheduled = false;
    queues.forEach((peer, queue) -> peer.send(messageFactory.apply(queue.items)));
    queues.clear();
  }
}
