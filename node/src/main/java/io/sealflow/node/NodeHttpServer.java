package io.sealflow.node;

import io.sealflow.gateway.server.HttpExchange;
import io.sealflow.gateway.server.HttpServer;
import io.sealflow.node.security.CredentialGuard;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.transport.ClusterException;
import io.sealflow.transport.ClusterFile;
import io.sealflow.transport.Credential;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves health and metrics on a node's HTTP port. Only the two probes need no certificate. */
final class NodeHttpServer {
  private record Response(int status, String text) {}

  private static final Duration LOOP_TIMEOUT = Duration.ofSeconds(5);
  private static final String HEALTH_PATH = "/health";
  private static final String LIVENESS_PATH = "/health/live";
  private static final String READINESS_PATH = "/health/ready";
  private static final String METRICS_PATH = "/metrics";

  private final Executor loop;
  private final CredentialGuard guard;
  private final NodeMetrics metrics;
  private final BooleanSupplier isReady;
  private final HttpServer.@Nullable Handler gateway;

  /**
   * Uses {@code metrics} and {@code isReady} on {@code loop}.
   *
   * @param gateway serves all other paths; null unless the node has that role
   */
  NodeHttpServer(
      CredentialGuard guard,
      Executor loop,
      NodeMetrics metrics,
      BooleanSupplier isReady,
      HttpServer.@Nullable Handler gateway) {
    this.guard = guard;
    this.loop = loop;
    this.metrics = metrics;
    this.isReady = isReady;
    this.gateway = gateway;
  }

  HttpServer start(ClusterFile cluster, NodeSpec node, Credential credential) throws IOException {
    InetSocketAddress address = new InetSocketAddress(cluster.getListenHost(node), node.httpPort());
    try {
      return new HttpServer(
          address, credential.createJdkContext(guard::getServerChain), this::handleExchange);
    } catch (BindException exception) {
      throw new ClusterException(
          "cannot listen on " + address + ": " + exception.getMessage(), exception);
    }
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    String path = exchange.getUri().getPath();
    if (isProbe(exchange, path)) {
      int status =
          queryLoop(() -> path.equals(LIVENESS_PATH) ? new Response(200, "") : getHealth()).status;
      exchange.sendText(status, "text/plain", "");
      return;
    }
    // Without a certificate this throws, which closes the connection before a body is read.
    var _ = exchange.getSslSession().getPeerCertificates();
    if (gateway != null && !path.startsWith(HEALTH_PATH) && !path.startsWith(METRICS_PATH)) {
      gateway.handleExchange(exchange);
    } else {
      Response response = createResponse(exchange, path);
      exchange.sendText(response.status, "text/plain; version=0.0.4; charset=utf-8", response.text);
    }
  }

  private static boolean isProbe(HttpExchange exchange, String path) {
    return (path.equals(LIVENESS_PATH) || path.equals(READINESS_PATH))
        && (exchange.getMethod().equals("GET") || exchange.getMethod().equals("HEAD"));
  }

  private Response createResponse(HttpExchange exchange, String path) throws IOException {
    Principal principal = Credential.getPrincipal(exchange.getSslSession());
    String refusal = guard.findRefusal(exchange.getSslSession());
    boolean isMetrics = path.startsWith(METRICS_PATH);
    if (refusal != null) {
      return new Response(403, refusal + "\n");
    } else if (!isMetrics && !path.startsWith(HEALTH_PATH)) {
      return new Response(404, "this node is no gateway\n");
    } else if (isMetrics && !principal.canReadStatus()) {
      return new Response(403, principal + " may not read " + METRICS_PATH + "\n");
    } else if (isMetrics && !guard.areRevocationsKnown()) {
      return new Response(503, "the node has not learned yet which credentials are revoked\n");
    } else if (!exchange.getMethod().equals("GET")) {
      return new Response(405, path + " accepts only GET\n");
    }
    return queryLoop(() -> isMetrics ? new Response(200, metrics.renderText()) : getHealth());
  }

  private Response getHealth() {
    return isReady.getAsBoolean()
        ? new Response(200, "ready\n")
        : new Response(503, "the node has not joined the cluster\n");
  }

  private Response queryLoop(Supplier<Response> query) {
    return CompletableFuture.supplyAsync(query, loop)
        .completeOnTimeout(
            new Response(503, "the event loop has not answered within " + LOOP_TIMEOUT + "\n"),
            LOOP_TIMEOUT.toMillis(),
            TimeUnit.MILLISECONDS)
        .exceptionally(failure -> new Response(500, failure + "\n"))
        .join();
  }
}
