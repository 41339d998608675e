package io.sealflow.controller.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.metadata.ControllerSet;
import io.sealflow.protocol.metadata.DiskIdentity;
import io.sealflow.protocol.metadata.HistorySummary;
import io.sealflow.simulator.Simulation;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class FounderElectionTest {
  /**
   * The last two voters elect a founder by themselves, and the third controller sees their states.
   */
  @Test
  void aControllerThatDoesNotParticipateIsNotRefused() {
    RatisMessages.DiskSummary disk =
        new RatisMessages.DiskSummary(
            new RatisMessages.Position(1, 1, 1), 1, false, new HistorySummary(1, List.of()));
    RatisMessages.SessionState state =
        new RatisMessages.SessionState(
            1,
            disk,
            ControllerSet.UNKNOWN,
            DiskIdentity.EMPTY,
            false,
            null,
            false,
            null,
            List.of(),
            null);
    FounderElection election = new FounderElection(new TreeMap<>(Map.of(0, state, 1, state)));

    assertThat(election.findRefusal(Simulation.createNodeSpec(2, NodeRole.CONTROLLER))).isNull();
    assertThat(election.getFounderId()).isZero();
  }
}
