package io.sealflow.node;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsExchange;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import io.sealflow.node.security.CredentialGuard;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.transport.ClusterException;
import io.sealflow.transport.ClusterFile;
import io.sealflow.transport.Credential;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;

/** Serves {@code /health} and {@code /metrics} on a node's HTTP port, always with mutual TLS. */
final class NodeHttpServer {
  private record Response(int status, String text) {}

  private static final Duration LOOP_TIMEOUT = Duration.ofSeconds(5);

  private final HttpsServer server;
  private final Executor loop;
  private final CredentialGuard guard;

  private NodeHttpServer(HttpsServer server, Executor loop, CredentialGuard guard) {
    this.guard = guard;
    this.server = server;
    this.loop = loop;
  }

  /** Starts serving. {@code metrics} and {@code isReady} are used on {@code loop}. */
  static HttpsServer start(
      ClusterFile cluster,
      NodeSpec node,
      Credential credential,
      CredentialGuard guard,
      Executor loop,
      NodeMetrics metrics,
      BooleanSupplier isReady,
      Consumer<InetSocketAddress> onHandshake)
      throws IOException {
    InetSocketAddress address = new InetSocketAddress(cluster.getListenHost(node), node.httpPort());
    // Without it, the first response of each connection waits 40 ms for a delayed ACK.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    HttpsServer server;
    try {
      server = HttpsServer.create(address, 0);
    } catch (BindException exception) {
      throw new ClusterException(
          "cannot listen on " + address + ": " + exception.getMessage(), exception);
    }
    server.setHttpsConfigurator(
        createConfigurator(credential.createJdkContext(guard::getServerChain), onHandshake));
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    NodeHttpServer endpoints = new NodeHttpServer(server, loop, guard);
    endpoints.addEndpoint(
        "/health",
        _ -> true,
        () ->
            isReady.getAsBoolean()
                ? new Response(200, "ready\n")
                : new Response(503, "the node has not joined the cluster\n"));
    endpoints.addEndpoint(
        "/metrics",
        principal -> principal.hasRole(Principal.Role.CONSUMER),
        () -> new Response(200, metrics.renderText()));
    server.start();
    return server;
  }

  private static HttpsConfigurator createConfigurator(
      SSLContext context, Consumer<InetSocketAddress> onHandshake) {
    return new HttpsConfigurator(context) {
      @Override
      public void configure(HttpsParameters parameters) {
        onHandshake.accept(parameters.getClientAddress());
        SSLParameters tls = context.getDefaultSSLParameters();
        tls.setProtocols(new String[] {"TLSv1.3"});
        tls.setNeedClientAuth(true);
        parameters.setSSLParameters(tls);
      }
    };
  }

  private void addEndpoint(String path, Predicate<Principal> isAllowed, Supplier<Response> query) {
    server.createContext(
        path,
        exchange -> {
          Principal principal = Credential.getPrincipal(((HttpsExchange) exchange).getSSLSession());
          String refusal = guard.findRefusal(exchange);
          if (refusal != null) {
            sendResponse(exchange, new Response(403, refusal + "\n"));
          } else if (!isAllowed.test(principal)) {
            sendResponse(exchange, new Response(403, principal + " may not read " + path + "\n"));
          } else if (!exchange.getRequestMethod().equals("GET")) {
            sendResponse(exchange, new Response(405, path + " accepts only GET\n"));
          } else {
            sendResponse(exchange, queryLoop(query));
          }
        });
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

  private static void sendResponse(HttpExchange exchange, Response response) throws IOException {
    try (exchange) {
      byte[] body = response.text().getBytes(StandardCharsets.UTF_8);
      exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4; charset=utf-8");
      exchange.sendResponseHeaders(response.status(), body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
