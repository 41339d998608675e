package io.sealflow.system;

import static io.sealflow.system.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.cli.Main;
import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkConsumer;
import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Revokes credentials and replaces the authority while a producer keeps sending. */
class CredentialLifecycleTest {
  private static final String PIPELINE =
      """
      pipeline: credentials
      sources: {events: {fields: {id: int64}, producers: 0}}
      sinks: [events]
      """;

  @TempDir Path directory;
  private DeployedPipeline pipeline;
  private NodeSpec gateway;
  private final List<SealflowClient> clients = new ArrayList<>();

  @BeforeEach
  void startCluster() {
    LocalCluster cluster =
        LocalCluster.start(directory, new ClusterLayout(3, 3, 3, 1, Map.of()).withSharedNodes());
    pipeline = new DeployedPipeline(cluster, PIPELINE, 1);
    gateway = cluster.getNodes(NodeRole.GATEWAY).getFirst();
  }

  @AfterEach
  void stopCluster() {
    clients.forEach(SealflowClient::close);
    pipeline.close();
  }

  @Test
  void refusesARevokedCredentialOnOpenConnectionsWhileOtherClientsContinue() throws Exception {
    Path leakedFile = issueCredential("producer", "events/*");
    Path readerFile = issueCredential("consumer", "reader");
    Load leaked = new Load(leakedFile, "leaked");
    Load other = new Load(issueCredential("producer", "events/*"), "other");
    SinkConsumer reader = connect(readerFile).openConsumer(ConsumerOptions.of("events")).join();
    GatewayClient httpReader = new GatewayClient(gateway, readerFile);
    assertThat(httpReader.get("/metrics").body())
        .contains("sealflow_credential_expiry_timestamp_seconds{credential=\"node\"}");

    runCommand(0, "revoke", leakedFile);
    runCommand(0, "revoke", "--role=consumer", "--name=reader");

    assertThatThrownBy(leaked.result::join).hasMessageContaining("has been revoked");
    assertThatThrownBy(() -> pollUntilFailure(reader)).hasMessageContaining("has been revoked");
    waitUntil("HTTP is refused", () -> httpReader.get("/v1/sinks/events").status() == 403);
    assertThat(
            new GatewayClient(gateway, issueCredential("consumer", "reader"))
                .get("/v1/sinks/events")
                .status())
        .isEqualTo(200);
    assertThat(runCommand(1, "revoke", directory.resolve("credentials/admin.pem")))
        .contains("of this command");
    assertThat(runCommand(1, "revoke", directory.resolve("credentials/node.pem")))
        .contains("still present");
    other.stop();

    // Without a leader the node has no metadata.
    pipeline.cluster.getNodes().forEach(node -> pipeline.cluster.kill(node.id()));
    pipeline.cluster.restart(gateway.id());
    waitUntil("the restarted node refuses", () -> isRefusedAsRevoked(readerFile));
  }

  @Test
  void gatewayThatHasMissedARevocationServesNobodyUntilItHasJoined() throws Exception {
    Path readerFile = issueCredential("consumer", "reader");
    pipeline.cluster.kill(gateway.id());
    runCommand(0, "revoke", readerFile);
    Files.delete(directory.resolve("credentials/revocations"));
    List<NodeSpec> otherNodes = new ArrayList<>(pipeline.cluster.getNodes());
    otherNodes.remove(gateway);
    otherNodes.forEach(node -> pipeline.cluster.pause(node.id()));
    pipeline.cluster.restart(gateway.id());
    GatewayClient reader = new GatewayClient(gateway, readerFile);
    waitUntil("the gateway listens", () -> isListening(reader));

    assertThat(reader.get("/v1/sinks/events").body()).contains("has not joined the cluster");

    otherNodes.forEach(node -> pipeline.cluster.resume(node.id()));
    waitUntil(
        "the gateway refuses the credential",
        () -> {
          int status = reader.get("/v1/sinks/events").status();
          assertThat(status).isIn(403, 503);
          return status == 403;
        });
  }

  @Test
  void revocationByNameOnAnotherMachineCoversALaterClockButNotTheNextCredential(
      @TempDir Path remoteDirectory) throws Exception {
    Files.createDirectory(remoteDirectory.resolve("credentials"));
    for (String name : List.of("cluster.yaml", "credentials/admin.pem")) {
      Files.copy(directory.resolve(name), remoteDirectory.resolve(name));
    }
    // A credential gets the time of its name's last revocation, so this simulates a later clock.
    Files.writeString(
        directory.resolve("credentials/latest-issue-time"),
        Instant.now().plus(Duration.ofHours(5)).toString());
    runCommand(0, "revoke", "--role=consumer", "--name=reader");
    Path file = issueCredential("consumer", "reader");

    for (Path revokerDirectory : List.of(remoteDirectory, remoteDirectory, directory)) {
      Path revokedFile = file;
      assertThat(new GatewayClient(gateway, revokedFile).get("/health").status()).isEqualTo(200);
      assertThat(
              CommandResult.execute(
                      "credentials",
                      "revoke",
                      "--role=consumer",
                      "--name=reader",
                      "--cluster",
                      revokerDirectory)
                  .status())
          .isZero();
      waitUntil("the gateway refuses the credential", () -> isRefusedAsRevoked(revokedFile));
      file = issueCredential("consumer", "reader");
    }
    assertThat(new GatewayClient(gateway, file).get("/health").status()).isEqualTo(200);
  }

  @Test
  void nodesWithoutARecordedIssuerServeClientsWhoseTrustFileLacksTheAuthority() throws Exception {
    Files.delete(directory.resolve("credentials/node-certificates"));
    List<X509Certificate> previousTrustFile = readTrustFile();

    runCommand(0, "revoke", issueCredential("node", "retired"));

    assertThat(readTrustFile())
        .singleElement()
        .extracting(X509Certificate::getPublicKey)
        .isNotEqualTo(previousTrustFile.getFirst().getPublicKey());
    waitUntil("the gateway has the new chain", () -> isGatewayTrusted(readTrustFile()));
    assertThat(isGatewayTrusted(previousTrustFile)).isTrue();

    pipeline.cluster.getNodes().forEach(node -> pipeline.cluster.kill(node.id()));
    Files.delete(directory.resolve("credentials/revocations"));
    pipeline.cluster.restart(gateway.id());
    waitUntil("the restarted gateway has it", () -> isGatewayTrusted(readTrustFile()));
  }

  private List<X509Certificate> readTrustFile() throws IOException, GeneralSecurityException {
    try (InputStream input = Files.newInputStream(directory.resolve("credentials/ca.pem"))) {
      return CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
          .map(X509Certificate.class::cast)
          .toList();
    }
  }

  private boolean isGatewayTrusted(List<X509Certificate> anchors)
      throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    for (X509Certificate anchor : anchors) {
      store.setCertificateEntry("anchor-" + store.size(), anchor);
    }
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(store);
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(null, factory.getTrustManagers(), null);
    try (SSLSocket socket =
        (SSLSocket) context.getSocketFactory().createSocket(gateway.host(), gateway.httpPort())) {
      socket.startHandshake();
      return true;
    } catch (IOException refused) {
      return false;
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRevocationFileThatOutlivesARestoreReachesAllNodes(boolean isInDataDirectory)
      throws Exception {
    LocalCluster cluster = pipeline.cluster;
    Path readerFile = issueCredential("consumer", "reader");
    List<Integer> nodeIds = cluster.getNodes().stream().map(NodeSpec::id).toList();
    nodeIds.forEach(cluster::kill);
    nodeIds.forEach(cluster::saveSnapshot);
    nodeIds.forEach(cluster::restart);
    cluster.waitUntilReady();
    runCommand(0, "revoke", readerFile);
    int keeperId =
        nodeIds.stream().filter(nodeId -> nodeId != gateway.id()).findFirst().orElseThrow();
    Path revocationFile = cluster.getDataDirectory(keeperId).resolve("revocations");
    waitUntil("the node has the revocation", () -> Files.exists(revocationFile));
    byte[] revocations = Files.readAllBytes(revocationFile);

    nodeIds.forEach(cluster::rollBack);
    if (isInDataDirectory) {
      Files.write(revocationFile, revocations);
      Files.deleteIfExists(directory.resolve("credentials/revocations"));
    }
    nodeIds.forEach(cluster::restart);

    waitUntil("the restored gateway refuses", () -> isRefusedAsRevoked(readerFile));
  }

  @Test
  void replacesTheAuthorityTwiceWithoutLosingAnEvent() throws Exception {
    long savedCount = 0;
    for (int round = 0; round < 2; round++) {
      Path oldFile = issueCredential("producer", "*");
      Load oldLoad = new Load(oldFile, "old" + round);
      runCommand(0, "rotate");
      assertThat(runCommand(1, "rotate", "--finish")).contains("new node.pem");
      for (NodeSpec node : pipeline.cluster.getNodes()) {
        pipeline.cluster.kill(node.id());
        pipeline.cluster.restart(node.id());
        pipeline.cluster.waitUntilReady();
      }
      Load newLoad = new Load(issueCredential("producer", "*"), "new" + round);
      savedCount += oldLoad.stop();

      runCommand(0, "rotate", "--finish");

      assertThatThrownBy(() -> connect(oldFile)).hasMessageContaining("has been retired");
      savedCount += newLoad.stop();
    }
    SealflowClient admin = connect(directory.resolve("credentials/admin.pem"));
    try (SinkRecords records =
        new SinkRecords(admin.openConsumer(ConsumerOptions.of("events")).join())) {
      assertThat(
              records.readUpTo(
                  admin.getAdminClient().waitUntilDrained(DeployedPipeline.TIMEOUT).join()))
          .hasSize((int) savedCount);
    }
  }

  private static void pollUntilFailure(SinkConsumer consumer) throws InterruptedException {
    Instant deadline = Instant.now().plus(DeployedPipeline.TIMEOUT);
    while (Instant.now().isBefore(deadline)) {
      consumer.poll(Duration.ofMillis(100));
    }
  }

  private boolean isRefusedAsRevoked(Path file) throws InterruptedException {
    try {
      return new GatewayClient(gateway, file).get("/health").body().contains("has been revoked");
    } catch (IOException notListeningYet) {
      return false;
    }
  }

  private static boolean isListening(GatewayClient client) throws InterruptedException {
    try {
      return client.get("/health/live").status() == 200;
    } catch (IOException notListeningYet) {
      return false;
    }
  }

  private Path issueCredential(String role, String name) {
    Path file = directory.resolve(UUID.randomUUID() + ".pem");
    runCommand(0, "--role=" + role, "--name=" + name, "--output=" + file);
    return file;
  }

  private SealflowClient connect(Path credentialFile) {
    clients.add(SealflowClient.connect(directory, credentialFile));
    return clients.getLast();
  }

  private String runCommand(int expectedStatus, Object... arguments) {
    StringWriter output = new StringWriter();
    String[] line =
        Stream.of(
                Stream.of("credentials"), Stream.of(arguments), Stream.of("--cluster=" + directory))
            .flatMap(part -> part)
            .map(Object::toString)
            .toArray(String[]::new);
    assertThat(Main.execute(new PrintWriter(output), new PrintWriter(output), line))
        .as(output::toString)
        .isEqualTo(expectedStatus);
    return output.toString();
  }

  /** Sends one event after another. */
  private final class Load {
    private final AtomicBoolean isStopped = new AtomicBoolean();
    final CompletableFuture<Long> result;

    Load(Path credentialFile, String name) {
      Producer producer =
          connect(credentialFile).openProducer(ProducerOptions.of("events", name)).join();
      result =
          CompletableFuture.supplyAsync(
              () -> sendEvents(producer), Thread.ofPlatform().daemon()::start);
    }

    /** Returns the number of saved events, the last of which was sent after this call. */
    long stop() {
      isStopped.set(true);
      return result.join();
    }

    private long sendEvents(Producer producer) {
      while (!isStopped.get()) {
        producer.send(List.of(0L)).join();
      }
      return producer.send(List.of(0L)).join() + 1;
    }
  }
}
