package io.sealflow.controller.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.protocol.control.CallMessages.Call;
import io.sealflow.protocol.control.CallMessages.CallStamp;
import io.sealflow.protocol.control.ForwardingMessages.ForwardAnswer;
import io.sealflow.protocol.control.ForwardingMessages.ForwardCall;
import io.sealflow.protocol.control.ForwardingMessages.ForwardMessage;
import io.sealflow.protocol.control.ForwardingMessages.ForwardedCall;
import io.sealflow.protocol.control.ForwardingMessages.ForwardedMessage;
import io.sealflow.protocol.control.ForwardingMessages.LinkProbe;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.metadata.Revocations;
import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.MessageCodec;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedNetwork;
import io.sealflow.simulator.SimulatedNode;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader loses links to ingest nodes or clients, and keeps those to the other controllers. */
class PartitionedLeaderTest {
  enum Direction {
    INBOUND,
    OUTBOUND,
    BOTH
  }

  private final LogCluster cluster = new LogCluster(3, 3);
  private final SimulatedNetwork network = cluster.simulation.getNetwork();
  private final int leaderId = cluster.consensus.getLeaderId();

  @ParameterizedTest
  @EnumSource
  void recoversALogWithoutLinksToItsReplicas(Direction direction) {
    commitWithNewWriter().process.crash();
    cluster.ingestNodes.forEach(node -> cutLink(node.getAddress(), direction));
    cluster.runFor(10_000);

    assertThat(commitWithNewWriter().committedEntries).containsOnlyKeys(1L);
  }

  @ParameterizedTest
  @EnumSource
  void opensAProducerWithoutALinkToIt(Direction direction) {
    SimulatedClient client = addProducerClient("events/first");
    cutLink(client.getAddress(), direction);

    cluster.openProducer(client);

    assertThat(cluster.hasCurrentReplicas(LogCluster.FIRST_LOG)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void opensAProducerThatReachesOnlyOneFollower(int followerIndex) {
    SimulatedClient client = addProducerClient("events/first");
    cutLink(client.getAddress(), Direction.BOTH);
    network.cut(
        client.getAddress(),
        LogCluster.CONTROLLER_IDS.stream()
            .filter(id -> id != leaderId)
            .toList()
            .get(followerIndex));

    cluster.openProducer(client);

    assertThat(cluster.hasCurrentReplicas(LogCluster.FIRST_LOG)).isTrue();
  }

  @Test
  void forwardsCallsAfterARevocation() {
    commitRevocation();

    opensAProducerWithoutALinkToIt(Direction.BOTH);
  }

  @Test
  void forwardsLogRecoveryAfterARevocation() {
    commitRevocation();

    recoversALogWithoutLinksToItsReplicas(Direction.BOTH);
  }

  @Test
  void authorizesAForwardedCallWithTheCallersCredential() {
    SimulatedClient client = addProducerClient("events/second");
    cutLink(client.getAddress(), Direction.BOTH);

    assertThatThrownBy(() -> cluster.openProducer(client)).hasMessageContaining("events/second");
  }

  @Test
  void stopsForwardingAfterTheLinksReturn() {
    commitWithNewWriter();
    cutLink(0, Direction.BOTH);
    cutLink(1, Direction.BOTH);
    cluster.runFor(10_000);
    commitWithNewWriter();
    network.heal();
    cluster.runFor(5000);
    commitWithNewWriter();
    long forwardedCount = countForwardedMessages();

    cluster.runFor(5000);
    commitWithNewWriter();

    assertThat(countForwardedMessages()).isPositive().isEqualTo(forwardedCount);
  }

  @ParameterizedTest
  @CsvSource({"-1, 0", "0, 1"})
  void answersACallOnlyIfItsProxyKnewTheLastRevocation(int versionOffset, long expectedCount) {
    long proxyVersion = commitRevocation() + versionOffset;
    Principal caller = new Principal(Principal.Role.ADMIN, "operator");
    Call call = new Call(1, CallStamp.NONE, CallStamp.NONE, new byte[0]);

    sendFromFollower(leaderId, new ForwardedCall(caller, Peer.CLIENT_NODE_ID, proxyVersion, call));

    assertThat(network.getMessageCount(ForwardAnswer.class)).isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"-1, 0", "0, 1"})
  void answersAMessageOnlyIfItsProxyKnewTheLastRevocation(int versionOffset, long expectedCount) {
    long proxyVersion = commitRevocation() + versionOffset;
    WireWriter writer = new WireWriter();
    MessageCodec.encode(new LinkProbe(), writer);

    sendFromFollower(0, new ForwardedMessage(1, proxyVersion, writer.toByteArray()));

    assertThat(network.getMessageCount(ForwardMessage.class)).isEqualTo(expectedCount);
  }

  /** Returns the metadata version of the revocation. */
  private long commitRevocation() {
    cluster.await(
        cluster.createAdmin().revokeCredentials(new Revocations(Set.of("1"), Set.of(), Set.of())));
    cluster.runFor(1000);
    return cluster.getMetadata().getRecordVersion(Revocations.KEY);
  }

  private void sendFromFollower(int targetId, Message message) {
    int followerId =
        LogCluster.CONTROLLER_IDS.stream().filter(id -> id != leaderId).findFirst().orElseThrow();
    SimulatedNode follower = cluster.simulation.getNode(followerId);
    follower.getLoop().execute(() -> follower.getNetwork().getPeer(targetId).send(message));
    cluster.runFor(1000);
  }

  private long countForwardedMessages() {
    return network.getMessageCount(ForwardMessage.class)
        + network.getMessageCount(ForwardCall.class);
  }

  private SimulatedClient addProducerClient(String credentialName) {
    return cluster.simulation.addClient(new Principal(Principal.Role.PRODUCER, credentialName));
  }

  private RecordingWriter commitWithNewWriter() {
    RecordingWriter writer = new RecordingWriter(cluster);
    cluster.runUntil(() -> writer.opened);
    writer.appendEntry();
    cluster.runUntil(() -> !writer.committedEntries.isEmpty());
    return writer;
  }

  private void cutLink(int address, Direction direction) {
    if (direction != Direction.INBOUND) {
      network.cut(leaderId, address);
    }
    if (direction != Direction.OUTBOUND) {
      network.cut(address, leaderId);
    }
  }
}
