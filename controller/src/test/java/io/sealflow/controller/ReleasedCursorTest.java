package io.sealflow.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.controller.store.MetadataStore;
import io.sealflow.protocol.control.SubscriptionRequests.CheckHistory;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.metadata.HistoryPosition;
import io.sealflow.protocol.metadata.ReleasedLogEnds;
import io.sealflow.protocol.wire.Principal;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node that has not registered since the upgrade may hold the only copy of a delivered entry. */
class ReleasedCursorTest {
  private final SimulatedControlPlane cluster = new SimulatedControlPlane(1, 3, 3);

  @Test
  void cursorIsNotRefusedUntilTheLastWorkerHasRegistered() {
    cluster.deploy(1, 10_000);
    int workerId = cluster.specs.getLast().id();
    cluster.simulation.getNode(workerId).crash();
    MetadataStore store = cluster.leader.getStore();
    store.commit(store.beginTransaction().delete(ReleasedLogEnds.getKey(workerId)), _ -> {});
    cluster.waitUntil(() -> !cluster.getMetadata().isLive(workerId));

    assertThatThrownBy(this::isCursorAccepted)
        .hasMessageContaining("have not started since the upgrade");

    cluster.simulation.getNode(workerId).restart();
    cluster.waitUntil(() -> cluster.getMetadata().isLive(workerId));
    assertThat(isCursorAccepted()).isFalse();
  }

  private boolean isCursorAccepted() {
    LogPosition readEnd = new LogPosition(SimulatedControlPlane.OUTPUT_GROUP.getLog(0), 1);
    return cluster
        .call(Principal.Role.ADMIN, new CheckHistory(HistoryPosition.UNKNOWN, List.of(readEnd)))
        .isContained();
  }
}
