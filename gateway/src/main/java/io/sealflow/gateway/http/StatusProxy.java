package io.sealflow.gateway.http;

import io.sealflow.gateway.server.HttpExchange;
import io.sealflow.gateway.server.HttpServer;
import io.sealflow.transport.Credential;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * Forwards the status page, and nothing else, to a browser that has neither a client certificate
 * nor the cluster's authority. It listens on loopback, below a random path that acts as a password.
 */
public final class StatusProxy implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(25);
  private static final String LOOPBACK = "127.0.0.1";

  private final Map<String, URI> gateways;
  private final HttpClient client;
  private final Function<List<X509Certificate>, @Nullable String> refusalFinder;
  private final HttpServer server;
  private final String rootPath = "/" + UUID.randomUUID() + "/";

  /**
   * Starts listening on {@code port}, or on a free one if it is 0.
   *
   * @param gateways by node name, in the order in which they are tried
   * @param refusalFinder returns why a gateway's certificates are refused, or null
   */
  public StatusProxy(
      Map<String, URI> gateways,
      Credential credential,
      Function<List<X509Certificate>, @Nullable String> refusalFinder,
      int port)
      throws IOException {
    this.refusalFinder = refusalFinder;
    this.gateways = gateways;
    client =
        HttpClient.newBuilder()
            .sslContext(credential.createJdkContext())
            .version(HttpClient.Version.HTTP_1_1)
            .build();
    server =
        new HttpServer(
            new InetSocketAddress(InetAddress.ofLiteral(LOOPBACK), port),
            null,
            this::forwardRequest);
  }

  public URI getUrl() {
    return URI.create("http://" + LOOPBACK + ":" + server.getPort() + rootPath);
  }

  @Override
  public void close() {
    server.close();
    client.shutdownNow();
  }

  private void forwardRequest(HttpExchange exchange) throws IOException {
    String fullPath = exchange.getUri().getPath();
    String path = fullPath.startsWith(rootPath) ? fullPath.substring(rootPath.length() - 1) : "";
    if (!Set.of("/", "/report", "/v1/status").contains(path)) {
      exchange.sendText(404, "text/plain", "only the status page is forwarded");
      return;
    }
    if (path.equals("/")) {
      // Without a gateway, the page still opens, says so, and recovers by itself.
      exchange.sendText(200, StatusEndpoints.HTML, StatusEndpoints.readPage());
      return;
    }
    List<String> failures = new ArrayList<>();
    for (Map.Entry<String, URI> entry : gateways.entrySet()) {
      URI gateway = entry.getValue();
      try {
        HttpResponse<String> response =
            client.send(
                HttpRequest.newBuilder(gateway.resolve(path)).timeout(TIMEOUT).build(),
                HttpResponse.BodyHandlers.ofString());
        String refusal =
            refusalFinder.apply(Credential.getPeerChain(response.sslSession().orElseThrow()));
        if (refusal != null) {
          throw new SSLPeerUnverifiedException(refusal);
        }
        String type = response.headers().firstValue("Content-Type").orElse("text/plain");
        exchange.sendText(response.statusCode(), type, response.body());
        return;
      } catch (ConnectException exception) {
        failures.add(
            "%s is not running at %s. Run 'sealflow cluster start --node %1$s' on its host."
                .formatted(entry.getKey(), gateway.getAuthority()));
      } catch (IOException | InterruptedException exception) {
        failures.add(
            "%s at %s: %s."
                .formatted(entry.getKey(), gateway.getAuthority(), exception.getMessage()));
      }
    }
    exchange.sendText(502, "text/plain", "no gateway answers. " + String.join(" ", failures));
  }
}
