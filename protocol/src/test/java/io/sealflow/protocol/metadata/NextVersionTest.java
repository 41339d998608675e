package io.sealflow.protocol.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import java.util.List;
import org.junit.jupiter.api.Test;

class NextVersionTest {
  @Test
  void versionsAreAppendedUntilTheirTopologiesReachTheLimit() {
    Stage stage =
        new Stage(
            "s".repeat(3 << 20), Stage.Mode.SEAL, 1, List.of(), List.of(), List.of(), List.of());
    Topology planned =
        new Topology("test", List.of(), List.of(stage), List.of(), List.of(), List.of());
    PipelineVersions first = PipelineVersions.createInitial(new Deployment(planned, "first", 1));

    NextVersion second = NextVersion.allocateIds(first, planned, "second");

    assertThat(second.version().stages().start()).isEqualTo(1);
    PipelineVersions both =
        new PipelineVersions(second.topology(), List.of(first.getActive(), second.version()));
    assertThatThrownBy(() -> NextVersion.allocateIds(both, planned, "third"))
        .hasMessageContainingAll("the topologies of the 3 versions", "the limit is 7340032");
  }
}
