package io.sealflow.client;

import io.sealflow.logclient.control.ControllerClient;
import io.sealflow.logclient.feed.Feeds;
import io.sealflow.protocol.control.SubscriptionRequests.GetSubscription;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.topology.Topology;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Opens the consumers of one connection. Its methods may be called from any thread. */
public final class SinkConsumers {
  private static final Duration METADATA_POLL_DELAY = Duration.ofMillis(10);

  private final EventLoop loop;
  private final Feeds feeds;
  private final ClusterMetadata metadata;
  private final ControllerClient controllers;
  private final String clusterId;

  public SinkConsumers(
      EventLoop loop,
      Feeds feeds,
      ClusterMetadata metadata,
      ControllerClient controllers,
      String clusterId) {
    this.loop = loop;
    this.feeds = feeds;
    this.metadata = metadata;
    this.controllers = controllers;
    this.clusterId = clusterId;
  }

  public CompletableFuture<SinkConsumer> open(ConsumerOptions options) {
    CompletableFuture<Topology> topology = new CompletableFuture<>();
    CompletableFuture<SinkConsumer> consumer =
        topology
            .thenApply(deployed -> SinkLogs.resolve(deployed, clusterId, options.sink()))
            .thenCompose(sinkLogs -> openSink(sinkLogs, options));
    // The chain is complete before this, so all of it runs on the event loop.
    loop.execute(() -> awaitTopology(options.timeout(), loop.getMonotonicNanos(), topology));
    return consumer;
  }

  private void awaitTopology(
      Duration timeout, long startNanos, CompletableFuture<Topology> result) {
    Topology topology = metadata.getTopology();
    if (topology != null) {
      result.complete(topology);
    } else if (loop.getMonotonicNanos() - startNanos < timeout.toNanos()) {
      loop.schedule(METADATA_POLL_DELAY, () -> awaitTopology(timeout, startNanos, result));
    } else {
      String cause =
          metadata.getVersion() == 0 ? "the cluster did not answer" : "no pipeline was deployed";
      result.completeExceptionally(
          new ConsumerException(
              ConsumerException.Code.UNAVAILABLE, cause + " within " + timeout.toMillis() + " ms"));
    }
  }

  private CompletableFuture<SinkConsumer> openSink(SinkLogs sinkLogs, ConsumerOptions options) {
    String name = options.subscription();
    if (name == null) {
      return CompletableFuture.completedFuture(createConsumer(sinkLogs, options, null));
    }
    CompletableFuture<SubscriptionCommitter> committer = new CompletableFuture<>();
    controllers.call(
        new GetSubscription(options.sink(), name, true),
        options.timeout(),
        subscription ->
            committer.complete(
                new SubscriptionCommitter(controllers, sinkLogs, subscription, options.timeout())),
        committer::completeExceptionally);
    return committer.thenApply(opened -> createConsumer(sinkLogs, options, opened));
  }

  private SinkConsumer createConsumer(
      SinkLogs sinkLogs, ConsumerOptions options, @Nullable SubscriptionCommitter committer) {
    Cursor start = options.cursor();
    if (start == null) {
      start =
          committer == null
              ? sinkLogs.createCursor(metadata::getTruncationOffset)
              : committer.getOpenedCursor();
    }
    return new SinkConsumer(loop, feeds, sinkLogs, start, committer);
  }
}
