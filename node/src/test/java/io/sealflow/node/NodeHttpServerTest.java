package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.gateway.server.HttpServer;
import io.sealflow.node.security.CertificateAuthority;
import io.sealflow.node.security.CredentialGuard;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.metadata.Revocations;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.simulator.Simulation;
import io.sealflow.transport.ClusterFile;
import io.sealflow.transport.Credential;
import io.sealflow.transport.RevocationFiles;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeHttpServerTest {
  @TempDir Path directory;
  private final AtomicBoolean isReady = new AtomicBoolean();
  private ClusterFile cluster;
  private HttpServer server;

  @BeforeEach
  void startServer() throws IOException {
    NodeSpec node = Simulation.createNodeSpec(1, NodeRole.WORKER);
    cluster = new ClusterFile(directory.resolve("cluster.yaml"), List.of(node), Map.of());
    CertificateAuthority.createClusterCredentials(cluster);
    RevocationFiles.writeFile(directory.resolve(RevocationFiles.FILE_NAME), Revocations.NONE);
    listen(node);
  }

  private void listen(NodeSpec node) throws IOException {
    NodeMetrics metrics = new NodeMetrics();
    metrics.addCollector(
        samples -> {
          samples.add("rows_total", Map.of("sink", "a\"b"), 12);
          samples.add("lag_seconds", Map.of(), 0.5);
          samples.add("rows_total", Map.of("sink", "c"), 3);
        });
    Credential credential = Credential.read(cluster.getCredentialFile("node"));
    server =
        new NodeHttpServer(
                new CredentialGuard(cluster, credential, directory),
                Runnable::run,
                metrics,
                isReady::get,
                null)
            .start(cluster, node, credential);
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void reportsReadiness() throws Exception {
    SSLContext context = createContext(Principal.Role.PRODUCER);
    assertThat(sendGet(context, "/health").statusCode()).isEqualTo(503);

    isReady.set(true);
    assertThat(sendGet(context, "/health").statusCode()).isEqualTo(200);
  }

  @Test
  void servesMetricsGroupedByFamily() throws Exception {
    assertThat(sendGet(createContext(Principal.Role.CONSUMER), "/metrics").body())
        .contains("# TYPE lag_seconds gauge\nlag_seconds 0.5\n")
        .contains(
            "# TYPE rows_total counter\nrows_total{sink=\"a\\\"b\"} 12\nrows_total{sink=\"c\"} 3\n")
        .contains("process_cpu_seconds_total");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesNoMetricsBeforeItKnowsTheRevocations(boolean isFileDamaged) throws Exception {
    server.close();
    Path file = directory.resolve(RevocationFiles.FILE_NAME);
    byte[] bytes = Files.readAllBytes(file);
    Files.delete(file);
    if (isFileDamaged) {
      bytes[bytes.length - 1] ^= 1;
      Files.write(file, bytes);
    }
    listen(cluster.nodes().getFirst());

    assertThat(sendGet(createContext(Principal.Role.CONSUMER), "/metrics").statusCode())
        .isEqualTo(503);
  }

  @Test
  void refusesMetricsToAProducer() throws Exception {
    assertThat(sendGet(createContext(Principal.Role.PRODUCER), "/metrics").statusCode())
        .isEqualTo(403);
  }

  @Test
  void refusesMetricsToAConsumerThatIsLimitedToSinks() throws Exception {
    Path file = directory.resolve("reader.pem");
    Principal reader = new Principal(Principal.Role.CONSUMER, "reader", List.of("a.b", "ü +"));
    CertificateAuthority.issueCredential(cluster, reader, file);

    assertThat(Credential.read(file).getPrincipal()).isEqualTo(reader);
    assertThat(sendGet(Credential.read(file).createJdkContext(), "/metrics").statusCode())
        .isEqualTo(403);
  }

  @Test
  void probesNeedNoCertificateAndHaveNoBody() throws Exception {
    SSLContext context = createAnonymousContext();
    assertThat(sendGet(context, "/health/live").statusCode()).isEqualTo(200);
    HttpResponse<String> unready = sendGet(context, "/health/ready");
    assertThat(unready.statusCode()).isEqualTo(503);
    assertThat(unready.body()).isEmpty();

    isReady.set(true);
    assertThat(sendGet(context, "/health/ready").statusCode()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"/health", "/metrics", "/", "/health/live/../../metrics", "/health/lived"})
  void refusesAClientWithoutACertificate(String path) throws Exception {
    SSLContext context = createAnonymousContext();

    assertThatThrownBy(() -> sendGet(context, path)).isInstanceOf(IOException.class);
  }

  private SSLContext createAnonymousContext() throws Exception {
    KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
    authorities.load(null, null);
    try (InputStream input = Files.newInputStream(cluster.getCredentialFile("ca"))) {
      authorities.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(input));
    }
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(authorities);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return context;
  }

  private SSLContext createContext(Principal.Role role) {
    Path file = directory.resolve(role + ".pem");
    CertificateAuthority.issueCredential(cluster, new Principal(role, "*"), file);
    return Credential.read(file).createJdkContext();
  }

  private HttpResponse<String> sendGet(SSLContext context, String path) throws Exception {
    URI uri = URI.create("https://127.0.0.1:" + server.getPort() + path);
    try (HttpClient client = HttpClient.newBuilder().sslContext(context).build()) {
      return client.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
    }
  }
}
