package io.sealflow.node.security;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedMessages.Data;
import io.sealflow.protocol.feed.FeedMessages.Poll;
import io.sealflow.protocol.id.TimelineId;
import io.sealflow.protocol.metadata.Revocations;
import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.transport.ClusterException;
import io.sealflow.transport.ClusterFile;
import io.sealflow.transport.Credential;
import io.sealflow.transport.CredentialPolicy;
import io.sealflow.transport.FeatureLevel;
import io.sealflow.transport.NettyEventLoop;
import io.sealflow.transport.NettyNetwork;
import io.sealflow.transport.RevocationFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransportSecurityTest {
  private static final Poll POLL = new Poll(List.of(), List.of(), 0);

  @TempDir Path directory;
  private final BlockingQueue<Object> received = new LinkedBlockingQueue<>();
  private final NettyEventLoop serverLoop = new NettyEventLoop("server", received::add);
  private final NettyEventLoop clientLoop = new NettyEventLoop("client", received::add);

  @AfterEach
  void closeLoops() {
    clientLoop.close();
    serverLoop.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversMessagesOfAllSizesInOrder(boolean isEncrypted) throws Exception {
    ClusterFile cluster = createCluster("a", isEncrypted);
    NettyNetwork server = listen(serverLoop, cluster, 0);
    NettyNetwork other = listen(clientLoop, cluster, 1);
    serverLoop.execute(() -> server.setHandler(Data.class, (peer, data) -> peer.send(data)));
    clientLoop.execute(
        () -> other.setHandler(Data.class, (_, data) -> received.add(data.chunk().batch())));
    Random random = new Random(1);
    for (int bitCount = 0; bitCount < 24; bitCount++) {
      byte[] payload = new byte[random.nextInt(1 << bitCount)];
      random.nextBytes(payload);
      send(other, new Data(0, 0, new FeedChunk(List.of(), payload, List.of()), TimelineId.NONE));
      assertThat(received.poll(60, SECONDS)).isEqualTo(payload);
    }
  }

  @Test
  void oversizedMessageDoesNotAffectOtherMessages() throws Exception {
    ClusterFile cluster = createCluster("a", false);
    NettyNetwork server = listen(serverLoop, cluster, 0);
    NettyNetwork other = listen(clientLoop, cluster, 1);
    serverLoop.execute(() -> server.setHandler(Poll.class, (_, poll) -> received.add(poll)));
    FeedChunk chunk = new FeedChunk(List.of(), new byte[64 << 20], List.of());

    clientLoop.execute(
        () -> {
          other.getPeer(0).send(POLL);
          assertThatThrownBy(() -> other.getPeer(0).send(new Data(0, 0, chunk, TimelineId.NONE)))
              .hasMessageContaining("needs a frame of");
          other.getPeer(0).send(POLL);
        });

    assertThat(received.poll(60, SECONDS)).isEqualTo(POLL);
    assertThat(received.poll(60, SECONDS)).isEqualTo(POLL);
  }

  @Test
  void deliversNoMessageOfAClientBeforeTheRevocationsAreKnown() throws Exception {
    ClusterFile cluster = createCluster("a", false);
    AtomicBoolean areKnown = new AtomicBoolean();
    NettyNetwork server =
        NettyNetwork.listen(
            serverLoop,
            cluster,
            cluster.nodes().getFirst(),
            Credential.read(cluster.getCredentialFile("node")),
            Revocations.NONE,
            () -> areKnown.getAndSet(true),
            FeatureLevel.createTransient());
    serverLoop.execute(() -> server.setHandler(Poll.class, (_, poll) -> received.add(poll)));
    NettyNetwork client = connect(cluster, new Principal(Principal.Role.ADMIN, "former"));

    send(client, new Poll(List.of(), List.of(), 1));
    send(client, POLL);

    assertThat(received.poll(60, SECONDS)).isEqualTo(POLL);
  }

  @Test
  void deliversOnlyMessagesThatTheRolePermits() throws Exception {
    ClusterFile cluster = createCluster("a", false);
    NettyNetwork server = listen(serverLoop, cluster, 0);
    serverLoop.execute(() -> server.setHandler(Data.class, (_, data) -> received.add(data)));
    serverLoop.execute(
        () -> server.setHandler(Poll.class, (peer, _) -> received.add(peer.getPrincipal())));
    Principal producer = new Principal(Principal.Role.PRODUCER, "cards/7");
    Principal consumer = new Principal(Principal.Role.CONSUMER, "reports, \"daily\"");
    send(connect(cluster, producer), POLL);
    send(
        connect(cluster, consumer),
        new Data(0, 0, new FeedChunk(List.of(), new byte[0], List.of()), TimelineId.NONE));
    send(connect(cluster, consumer), POLL);
    assertThat(received.poll(60, SECONDS)).isEqualTo(consumer);
    assertThat(received).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\\\\reports\\billing",
        "#0c03616263",
        "#team",
        " a+b=c;<d> ",
        "trailing\\ ",
        "two  ",
        "Zoë/日本"
      })
  void credentialHoldsItsNameUnchanged(String name) throws Exception {
    Principal principal = new Principal(Principal.Role.CONSUMER, name);
    Path file = directory.resolve("named.pem");

    CertificateAuthority.issueCredential(createCluster("a", false), principal, file);

    assertThat(Credential.read(file).getPrincipal()).isEqualTo(principal);
  }

  @Test
  void refusesTheCredentialOfAnotherCluster() throws Exception {
    ClusterFile cluster = createCluster("a", false);
    listen(serverLoop, cluster, 0);
    Credential foreign = Credential.read(createCluster("b", false).getCredentialFile("admin"));
    NettyNetwork client = NettyNetwork.createClient(clientLoop, cluster, foreign);
    assertThatThrownBy(() -> client.connectToAny(List.of(0), Duration.ofSeconds(60)).join())
        .hasCauseInstanceOf(ClusterException.class)
        .hasMessageContaining("TLS");
  }

  @Test
  void writesCredentialsForTheOwnerOnly() throws Exception {
    ClusterFile cluster = createCluster("a", false);
    for (String name : List.of("admin", "node", "authority")) {
      assertThat(Files.getPosixFilePermissions(cluster.getCredentialFile(name)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clientRefusesAServerThatAnotherReportsAsRevoked(boolean isConnectedFirst) throws Exception {
    ClusterFile cluster = createCluster("a", false);
    Credential revoked = Credential.read(cluster.getCredentialFile("node"));
    listen(serverLoop, cluster, 0);
    NettyNetwork server =
        NettyNetwork.listen(
            serverLoop, cluster, cluster.nodes().get(1), issueLaterNodeCredential(cluster));
    NettyNetwork client = createAdminClient(cluster);
    if (isConnectedFirst) {
      connectToNode(client, 0);
      exchangePoll(client, server, 1);
    }

    revokeCredential(server, revoked);
    exchangePoll(client, server, 1);

    assertThatThrownBy(() -> connectToNode(client, 0)).hasMessageContaining("has been revoked");
  }

  @Test
  void clientRefusesAServerThatItsRevocationFileLists() throws Exception {
    ClusterFile cluster = createCluster("a", false);
    listen(serverLoop, cluster, 0);

    RevocationFiles.addBesideCredentials(
        cluster, createRevocations(Credential.read(cluster.getCredentialFile("node"))));

    assertThatThrownBy(() -> connectToNode(createAdminClient(cluster), 0))
        .hasMessageContaining("has been revoked");
  }

  @Test
  void serverCannotRevokeALaterCredential() throws Exception {
    ClusterFile cluster = createCluster("a", false);
    Credential replacement = issueLaterNodeCredential(cluster);
    revokeCredential(listen(serverLoop, cluster, 0), replacement);
    NettyNetwork client = createAdminClient(cluster);

    connectToNode(client, 0);

    assertThat(client.findRefusal(replacement.getChain())).isNull();
  }

  @Test
  void refusalOfOneNodeIsNotReportedWhileAnotherAccepts() throws Exception {
    ClusterFile cluster = createCluster("a", false);
    revokeCredential(
        listen(serverLoop, cluster, 0), Credential.read(cluster.getCredentialFile("admin")));
    listen(serverLoop, cluster, 1);
    NettyNetwork client = createAdminClient(cluster);
    client.setRefusalListener(received::add);
    connectToNode(client, 1);

    assertThatThrownBy(() -> connectToNode(client, 0)).hasMessageContaining("has been revoked");

    assertThat(received).isEmpty();
  }

  @Test
  void clientReportsTheExpiryOfItsCredentialAsARefusal() throws Exception {
    ClusterFile cluster = createCluster("a", false);
    listen(serverLoop, cluster, 0);
    Path file = directory.resolve("expired.pem");
    CertificateAuthority.issueCredential(
        cluster, new Principal(Principal.Role.CONSUMER, "export"), Duration.ofMinutes(-1), file);
    NettyNetwork client = NettyNetwork.createClient(clientLoop, cluster, Credential.read(file));
    CompletableFuture<String> refusal = new CompletableFuture<>();
    client.setRefusalListener(refusal::complete);

    assertThatThrownBy(() -> connectToNode(client, 0)).hasCauseInstanceOf(ClusterException.class);

    assertThat(refusal.getNow("none")).endsWith("has expired");
  }

  /** Certificates hold whole seconds. */
  private Credential issueLaterNodeCredential(ClusterFile cluster) throws InterruptedException {
    Thread.sleep(Duration.ofSeconds(1));
    Path file = directory.resolve("later.pem");
    CertificateAuthority.issueCredential(cluster, new Principal(Principal.Role.NODE, "node"), file);
    return Credential.read(file);
  }

  private void revokeCredential(NettyNetwork server, Credential credential) {
    CompletableFuture.runAsync(
            () -> server.setRevocations(createRevocations(credential)), serverLoop)
        .join();
  }

  private static Revocations createRevocations(Credential credential) {
    return new Revocations(
        Set.of(CredentialPolicy.formatSerialNumber(credential.getChain().getFirst())),
        Set.of(),
        Set.of());
  }

  /** Returns once {@code client} has handled all that {@code server} has sent to it. */
  private void exchangePoll(NettyNetwork client, NettyNetwork server, int nodeId)
      throws InterruptedException {
    CompletableFuture.runAsync(
            () -> server.setHandler(Poll.class, (peer, poll) -> peer.send(poll)), serverLoop)
        .join();
    clientLoop.execute(
        () -> {
          client.setHandler(Poll.class, (_, poll) -> received.add(poll));
          client.getPeer(nodeId).send(POLL);
        });
    assertThat(received.poll(60, SECONDS)).isEqualTo(POLL);
  }

  private NettyNetwork createAdminClient(ClusterFile cluster) {
    return NettyNetwork.createClient(
        clientLoop, cluster, Credential.read(cluster.getCredentialFile("admin")));
  }

  private static void connectToNode(NettyNetwork client, int nodeId) {
    client.connectToAny(List.of(nodeId), Duration.ofSeconds(60)).join();
  }

  private void send(NettyNetwork network, Message message) {
    clientLoop.execute(() -> network.getPeer(0).send(message));
  }

  private NettyNetwork connect(ClusterFile cluster, Principal principal) {
    Path file = directory.resolve("client.pem");
    CertificateAuthority.issueCredential(cluster, principal, file);
    NettyNetwork network = NettyNetwork.createClient(clientLoop, cluster, Credential.read(file));
    network.connectToAny(List.of(0), Duration.ofSeconds(60)).join();
    return network;
  }

  private static NettyNetwork listen(NettyEventLoop loop, ClusterFile cluster, int nodeId) {
    return NettyNetwork.listen(
        loop,
        cluster,
        cluster.nodes().get(nodeId),
        Credential.read(cluster.getCredentialFile("node")));
  }

  private ClusterFile createCluster(String name, boolean isEncrypted) throws IOException {
    Path path = Files.createDirectory(directory.resolve(name)).resolve(ClusterFile.DEFAULT_NAME);
    Map<String, String> settings =
        Map.of(ClusterFile.ENCRYPT_LOOPBACK, String.valueOf(isEncrypted));
    new ClusterFile(path, List.of(createNode(0), createNode(1)), settings).write();
    ClusterFile cluster = ClusterFile.read(path);
    CertificateAuthority.createClusterCredentials(cluster);
    return cluster;
  }

  private static NodeSpec createNode(int id) throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return new NodeSpec(
          id,
          "node-" + id,
          "a",
          "127.0.0.1",
          socket.getLocalPort(),
          id + 1,
          Set.of(NodeRole.INGEST));
    }
  }
}
