package io.sealflow.controller;

import static io.sealflow.controller.SimulatedControlPlane.BUNDLE;
import static io.sealflow.controller.SimulatedControlPlane.TIMED_SEAL;
import static io.sealflow.controller.SimulatedControlPlane.createTopology;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.client.SealflowClient;
import io.sealflow.controller.agent.NodeAgent;
import io.sealflow.controller.agent.NodeMessages;
import io.sealflow.protocol.control.AdminRequests;
import io.sealflow.protocol.metadata.BundleChunk;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.DiskIdentity;
import io.sealflow.protocol.metadata.HistoryPosition;
import io.sealflow.protocol.metadata.MetadataScope;
import io.sealflow.protocol.metadata.MetadataSnapshot;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.Source;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.protocol.wire.SoftwareRelease;
import io.sealflow.simulator.SimulatedNode;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Deployment, registration, authorization and the distribution of metadata. */
class DeploymentTest {
  private static final Topology TOPOLOGY =
      createTopology(TIMED_SEAL, 2, Source.NO_TIMEOUT, 4, Sink.UNTIL_CONSUMED);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void aLargeBundleReachesEveryNodeOverALossyNetwork(long seed) {
    SimulatedControlPlane cluster = new SimulatedControlPlane(seed, 3, 14);
    byte[] jar = new byte[2_000_000];
    new Random(seed).nextBytes(jar);
    cluster.simulation.getNetwork().setFaults(0.15, 0.1, 0.1);
    cluster.simulation.schedule(Duration.ofMillis(100), cluster.consensus::deposeLeader);
    cluster.waitFor(
        cluster.admin.deploy(new Bundle("text", Map.of(), List.of(jar), Map.of()), TOPOLOGY));
    cluster.simulation.getNode(19).restart();
    cluster.addWorker();

    cluster.runForSeconds(1);
    cluster.waitUntil(
        () ->
            cluster.agents.values().stream()
                .allMatch(agent -> agent.getMetadata().getTopology() != null));
    for (NodeAgent agent : cluster.agents.values()) {
      assertThat(Arrays.equals(agent.getMetadata().decodeBundle().jars().getFirst(), jar)).isTrue();
    }
    Bundle downloaded =
        cluster.waitFor(cluster.admin.downloadBundle(cluster.getMetadata().getDeployment()));
    assertThat(Arrays.equals(downloaded.jars().getFirst(), jar)).isTrue();
  }

  @Test
  void deployingAgainChangesNothingAndAnotherPipelineIsRefused() {
    SimulatedControlPlane cluster = new SimulatedControlPlane(1, 3, 3);
    cluster.deploy(TOPOLOGY);
    List<MetadataSnapshot.Entry> entries =
        cluster.getMetadata().createSnapshot(MetadataScope.NODE).entries();

    cluster.waitFor(cluster.admin.deploy(BUNDLE, TOPOLOGY));
    Bundle other = new Bundle("pipeline: other", Map.of(), List.of(), Map.of());
    assertThatThrownBy(() -> cluster.waitFor(cluster.admin.deploy(other, TOPOLOGY)))
        .hasMessageContaining("holds data of the pipeline 'test'");
    assertThat(cluster.getMetadata().createSnapshot(MetadataScope.NODE).entries())
        .isEqualTo(entries);
  }

  @Test
  void aClusterWithTooFewWorkersRefusesThePipeline() {
    SimulatedControlPlane cluster = new SimulatedControlPlane(1, 3, 2);
    assertThatThrownBy(() -> cluster.deploy(TOPOLOGY))
        .hasMessageContaining("at least 3 nodes with the role worker, but the cluster has 2");
  }

  @Test
  void callsNeedTheirOwnRole() {
    SimulatedControlPlane cluster = new SimulatedControlPlane(1, 3, 3);
    cluster.deploy(TOPOLOGY);
    assertThatThrownBy(
            () ->
                cluster.call(
                    Principal.Role.PRODUCER, new AdminRequests.SetMembership("events", "0", false)))
        .hasMessageContaining("the role PRODUCER may not call SetMembership");
    assertThatThrownBy(
            () ->
                cluster.call(
                    Principal.Role.ADMIN,
                    new NodeMessages.RegisterNode(
                        cluster.specs.get(3),
                        DiskIdentity.EMPTY,
                        List.of(),
                        List.of(),
                        0,
                        1,
                        0,
                        SoftwareRelease.CURRENT)))
        .hasMessageContaining("the role ADMIN may not call RegisterNode");
  }

  @Test
  void aDelayedRegistrationOfAnEarlierStartHasNoEffect() {
    SimulatedControlPlane cluster = new SimulatedControlPlane(1, 3, 3);
    long first = cluster.getMetadata().getNode(4).incarnation();
    cluster.simulation.getNode(4).restart();
    cluster.waitUntil(() -> cluster.getMetadata().getNode(4).incarnation() != first);

    cluster.call(
        Principal.Role.NODE,
        new NodeMessages.RegisterNode(
            cluster.specs.get(4),
            DiskIdentity.EMPTY,
            List.of(),
            List.of(),
            0,
            first,
            0,
            SoftwareRelease.CURRENT));
    assertThat(cluster.getMetadata().getNode(4).incarnation())
        .isEqualTo(cluster.simulation.getNode(4).getContext().incarnation());
  }

  @Test
  void aDiskThatHasSeenACommitBeforeTheLeaderIsAccepted() {
    SimulatedControlPlane cluster = new SimulatedControlPlane(1, 3, 3);
    cluster.runForSeconds(5);
    HistoryPosition latest = HistoryPosition.getLatest(cluster.getMetadata());
    DiskIdentity disk =
        new DiskIdentity(
            cluster.getMetadata().getClusterId(),
            new HistoryPosition(latest.timeline(), latest.version() + 1));

    NodeMessages.Registration registration =
        cluster.call(
            Principal.Role.NODE,
            new NodeMessages.RegisterNode(
                cluster.specs.get(1),
                disk,
                List.of(),
                List.of(),
                0,
                1,
                0,
                SoftwareRelease.CURRENT));

    assertThat(registration.refusal()).isNull();
  }

  @Test
  void aDiskOfAnotherClusterIsRefused() {
    SimulatedControlPlane cluster = new SimulatedControlPlane(1, 3, 3);
    SimulatedControlPlane other = new SimulatedControlPlane(2, 3, 3);
    other.runForSeconds(1);
    cluster
        .simulation
        .getNode(8)
        .getDisk()
        .restore(other.simulation.getNode(8).getDisk().takeSnapshot());
    cluster.simulation.getNode(8).restart();
    assertThatThrownBy(() -> cluster.runForSeconds(2))
        .hasStackTraceContaining("belongs to cluster");
  }

  @Test
  void aPausedLeaderDeclaresNoNodeDead() {
    SimulatedControlPlane cluster = new SimulatedControlPlane(1, 3, 3);
    List<SimulatedNode> controllers = cluster.simulation.getNodes().subList(0, 3);
    long nodeVersion = cluster.getMetadata().getRecordVersion(RecordKey.ofNode(8));
    controllers.forEach(SimulatedNode::pause);
    cluster.runForSeconds(30);
    controllers.forEach(SimulatedNode::resume);
    cluster.runForSeconds(30);
    assertThat(cluster.getMetadata().getRecordVersion(RecordKey.ofNode(8))).isEqualTo(nodeVersion);
  }

  @Test
  void aClientFollowsItsScopeWhileNodesFail() {
    SimulatedControlPlane cluster = new SimulatedControlPlane(1, 3, 3);
    SealflowClient client =
        cluster.connect(cluster.simulation.addClient(new Principal(Principal.Role.CONSUMER, "*")));
    ClusterMetadata metadata = cluster.waitFor(client.submit(client::getMetadata));
    cluster.deploy(TOPOLOGY);
    cluster.runForSeconds(5);
    assertThat(metadata.getShardPlacements()).hasSize(4);
    assertThat(metadata.getRecords(RecordKey.Kind.BUNDLE_CHUNK, BundleChunk.class)).isEmpty();

    cluster.simulation.getNodes().subList(3, 9).forEach(SimulatedNode::crash);
    cluster.waitUntil(() -> metadata.getNodes().stream().filter(NodeRecord::live).count() == 3);
  }
}
