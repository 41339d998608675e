package io.sealflow.storage.replica;

import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.log.LogMap;
import io.sealflow.protocol.log.LogMessages.FetchEntries;
import io.sealflow.protocol.log.LogMessages.FetchedEntries;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * Answers the fetches of peers, one in each iteration of the event loop. While a peer catches up,
 * every acknowledgement needs this node, so appends must not wait behind a burst of fetches.
 */
final class FetchServer {
  private record WaitingFetch(Peer peer, FetchEntries request) {}

  private final EventLoop loop;
  private final LogMap<LogReplica> replicas;

  /** A set, because a peer repeats a fetch that has timed out. */
  private final SequencedSet<WaitingFetch> waitingFetches = new LinkedHashSet<>();

  FetchServer(NodeContext context, LogMap<LogReplica> replicas) {
    loop = context.loop();
    this.replicas = replicas;
    context.network().setHandler(FetchEntries.class, this::handleFetch);
  }

  private void handleFetch(Peer peer, FetchEntries request) {
    if (waitingFetches.isEmpty()) {
      loop.schedule(Duration.ZERO, this::serveNextFetch);
    }
    waitingFetches.add(new WaitingFetch(peer, request));
  }

  private void serveNextFetch() {
    WaitingFetch fetch = waitingFetches.removeFirst();
    if (!waitingFetches.isEmpty()) {
      loop.schedule(Duration.ZERO, this::serveNextFetch);
    }
    LogReplica replica = replicas.get(fetch.request().log());
    fetch
        .peer()
        .send(
            replica == null || !fetch.peer().isWritable()
                ? new FetchedEntries(fetch.request(), List.of(), null)
                : replica.serveFetch(fetch.request()));
  }
}
