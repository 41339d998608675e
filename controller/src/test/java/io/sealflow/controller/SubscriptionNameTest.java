package io.sealflow.controller;

import static io.sealflow.controller.SimulatedControlPlane.OUTPUT_GROUP;
import static io.sealflow.controller.SimulatedControlPlane.SINK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.protocol.control.SubscriptionRequests.CommitSubscription;
import io.sealflow.protocol.control.SubscriptionRequests.DeleteSubscription;
import io.sealflow.protocol.control.SubscriptionRequests.GetSubscription;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.metadata.HistoryPosition;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.SinkSubscription;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.protocol.wire.Principal.Role;
import io.sealflow.protocol.wire.SoftwareRelease;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A credential that is limited to sinks cannot take the subscription name of another reader. */
class SubscriptionNameTest {
  private static final String NAME = "billing";
  private static final Principal LIMITED = new Principal(Role.CONSUMER, "limited", List.of(SINK));

  private SimulatedControlPlane cluster;

  static Stream<Principal> listOtherReaders() {
    return Stream.of(
        new Principal(Role.ADMIN, "admin"),
        new Principal(Role.CONSUMER, "other"),
        new Principal(Role.CONSUMER, "other", List.of(SINK)));
  }

  @ParameterizedTest
  @MethodSource("listOtherReaders")
  void laterReaderOfTheSameNameStartsAtTheFirstRecord(Principal reader) {
    startCluster(false);
    commitOffset(LIMITED, 50);

    assertThat(getOffset(reader)).isZero();
    commitOffset(reader, 20);
    assertThat(getOffset(LIMITED)).isEqualTo(50);
    assertThat(getOffset(new Principal(Role.CONSUMER, "limited"))).as("renewed").isEqualTo(50);

    cluster.call(Role.ADMIN, new DeleteSubscription(SINK, NAME, null, LIMITED));
    assertThat(listStoredNames()).hasSize(1);
    assertThat(getOffset(reader)).isEqualTo(20);
  }

  @Test
  void onlyItsOwnerAndAnAdministratorManageAQualifiedName() {
    startCluster(false);
    commitOffset(LIMITED, 50);
    assertThat(listStoredNames()).containsExactly("billing@limited");

    Principal other = new Principal(Role.CONSUMER, "other", List.of(SINK));
    assertThatThrownBy(
            () ->
                cluster.call(
                    Role.ADMIN, new DeleteSubscription(SINK, "billing@limited", null, other)))
        .hasMessageContaining("does not belong");
    cluster.waitFor(cluster.admin.deleteSubscription(SINK, "billing@limited"));
    assertThat(listStoredNames()).isEmpty();
  }

  @Test
  void administratorWhoOmitsTheCredentialIsToldTheQualifiedNames() {
    startCluster(false);
    commitOffset(LIMITED, 50);
    commitOffset(new Principal(Role.CONSUMER, "other", List.of(SINK)), 20);

    assertThatThrownBy(() -> cluster.waitFor(cluster.admin.deleteSubscription(SINK, NAME)))
        .hasMessageContainingAll("billing@limited", "billing@other");

    // Deleting an absent subscription succeeds otherwise, and reveals no name to a consumer.
    cluster.waitFor(cluster.admin.deleteSubscription(SINK, "bill"));
    Principal third = new Principal(Role.CONSUMER, "third", List.of(SINK));
    cluster.call(Role.ADMIN, new DeleteSubscription(SINK, NAME, null, third));
    commitOffset(new Principal(Role.ADMIN, "admin"), 10);
    cluster.waitFor(cluster.admin.deleteSubscription(SINK, NAME));
    assertThat(listStoredNames()).containsExactly("billing@limited", "billing@other");
  }

  @Test
  void subscriptionFromBeforeTheFinishedUpgradeKeepsItsNameAndCursor() {
    startCluster(true);
    commitOffset(LIMITED, 50);
    cluster.waitFor(cluster.admin.raiseFeatureLevel(SoftwareRelease.CURRENT.maxLevel()));

    assertThat(getOffset(LIMITED)).isEqualTo(50);
    assertThat(listStoredNames()).containsExactly(NAME);
  }

  private void startCluster(boolean isUpgrading) {
    cluster = new SimulatedControlPlane(1, 3, 3, null, isUpgrading);
    cluster.deploy(1, 10_000);
  }

  private SinkSubscription openSubscription(Principal actor) {
    SinkSubscription opened =
        cluster.call(Role.ADMIN, new GetSubscription(SINK, NAME, true, null, actor));
    assertThat(opened.name()).isEqualTo(NAME);
    return opened;
  }

  private long getOffset(Principal actor) {
    return openSubscription(actor).positions().getFirst().offset();
  }

  private void commitOffset(Principal actor, long offset) {
    List<LogPosition> positions = List.of(new LogPosition(OUTPUT_GROUP.getLog(0), offset));
    cluster.call(
        Role.ADMIN,
        new CommitSubscription(
            new SinkSubscription(0, NAME, 1, positions, new byte[0], offset),
            openSubscription(actor).getCommitId(),
            HistoryPosition.getLatest(cluster.getMetadata()),
            actor));
  }

  private List<String> listStoredNames() {
    return cluster
        .getMetadata()
        .getRecords(RecordKey.Kind.SUBSCRIPTION, SinkSubscription.class)
        .stream()
        .map(SinkSubscription::name)
        .toList();
  }
}
