package io.sealflow.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.control.HealthRequests.Problem;
import io.sealflow.protocol.metadata.ClusterIdentity;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.HeldSources;
import io.sealflow.protocol.metadata.MetadataRecord;
import io.sealflow.protocol.wire.SoftwareRelease;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class EarlierHoldTest {
  private final SimulatedControlPlane cluster = new SimulatedControlPlane(1, 3, 3);

  @Test
  void holdOfAnEarlierReleaseIsAProblemUntilTheUpgradeIsFinished() {
    cluster.deploy(1, 10_000);
    ClusterMetadata metadata = cluster.getMetadata();
    commitRecord(new ClusterIdentity(metadata.getClusterId(), SoftwareRelease.CURRENT.minLevel()));
    assertThat(hasProblem()).isFalse();

    commitRecord(
        new HeldSources(
            metadata.getVersions().getActive().number(),
            List.of(HeldSources.Hold.createNow(metadata, 0))));
    assertThat(hasProblem()).isTrue();

    commitRecord(new ClusterIdentity(metadata.getClusterId()));
    assertThat(hasProblem()).isFalse();
  }

  private boolean hasProblem() {
    return cluster.leader.getProblems().hasProblem(Problem.Kind.OUTDATED_RULES);
  }

  private void commitRecord(MetadataRecord record) {
    var store = cluster.leader.getStore();
    AtomicBoolean isApplied = new AtomicBoolean();
    store.commit(store.beginTransaction().put(record), isApplied::set);
    cluster.waitUntil(isApplied::get);
  }
}
