package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.ProducerOptions;
import io.sealflow.client.ReplacementClient;
import io.sealflow.model.RuleVersion;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A barrier covers the events that were acknowledged just before a restart of all nodes. */
class BarrierAfterRestartTest extends PoisonFixture {
  @Test
  void ruleUpgradeAwaitsTheRecoveryOfSourceLogs() {
    rules = RuleVersion.V1;
    restartAfterEvent();

    simulation.runFor(Duration.ofSeconds(30));

    assertThat(getBarrierOffsets()).containsExactly(1);
  }

  @Test
  void replacementAwaitsTheRecoveryOfSourceLogs() {
    restartAfterEvent();

    replacePipeline(Placement.NONE, PoisonJars.SILENT_RELEASE);

    assertThat(getBarrierOffsets()).containsExactly(1);
    assertThat(readColumn("subject.out", "id")).containsExactly(1L);
  }

  private void restartAfterEvent() {
    deployPipeline(Placement.NONE, 0, 1, PoisonJars.CORRECTED_RELEASE);
    SimulatedClient process = simulation.addClient();
    producer = await(cluster.connect(process).openProducer(ProducerOptions.of("events", "0")));
    simulation.runFor(Duration.ofSeconds(3));
    await(producer.send(List.of(0L, 1L)));
    process.crash();
    simulation.getNodes().forEach(SimulatedNode::restart);
  }

  private long[] getBarrierOffsets() {
    return await(new ReplacementClient(client).getStatus())
        .versions()
        .getLast()
        .start()
        .sourceOffsets()
        .getFirst();
  }
}
