package io.sealflow.node;

import io.sealflow.controller.ControllerRole;
import io.sealflow.controller.agent.NodeAgent;
import io.sealflow.protocol.control.UpgradeRequests.AnnounceStop;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.NodeContext;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Passes a node's work on before its process ends, so that no timeout has to detect the end. The
 * node gives up the leadership and has itself recorded as down, but works on until the others have
 * failed over. Safety depends on none of this.
 */
final class GracefulStop {
  /** Below the time after which {@code cluster stop} sends SIGKILL. */
  static final Duration TIMEOUT = Duration.ofSeconds(3);

  private static final Duration POLL_DELAY = Duration.ofMillis(20);
  private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration CALL_TIMEOUT = Duration.ofMillis(1500);

  /** The metadata reaches all nodes, and the next sequencer and output writers open their logs. */
  private static final Duration FAILOVER_DELAY = Duration.ofMillis(300);

  private final NodeContext context;
  private final EventLoop loop;
  private final NodeAgent agent;
  private final @Nullable ControllerRole controller;
  private final long startNanos;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();

  private GracefulStop(NodeContext context, NodeAgent agent, @Nullable ControllerRole controller) {
    this.context = context;
    this.agent = agent;
    this.controller = controller;
    loop = context.loop();
    startNanos = loop.getMonotonicNanos();
  }

  /** Completes within {@link #TIMEOUT}, when the process may end. Called on the event loop. */
  static CompletableFuture<Void> handOver(
      NodeContext context, NodeAgent agent, @Nullable ControllerRole controller) {
    if (!agent.isReady()) {
      return CompletableFuture.completedFuture(null);
    }
    GracefulStop stop = new GracefulStop(context, agent, controller);
    stop.transferLeadership();
    return stop.completion;
  }

  private void transferLeadership() {
    if (controller != null
        && loop.getMonotonicNanos() - startNanos < TRANSFER_TIMEOUT.toNanos()
        && controller.transferLeadership()) {
      loop.schedule(POLL_DELAY, this::transferLeadership);
      return;
    }
    agent
        .getControllerClient()
        .call(
            new AnnounceStop(context.node().id(), context.incarnation()),
            CALL_TIMEOUT,
            _ -> loop.schedule(FAILOVER_DELAY, () -> completion.complete(null)),
            _ -> completion.complete(null));
  }
}
