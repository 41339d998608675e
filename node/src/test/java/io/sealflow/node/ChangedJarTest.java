package io.sealflow.node;

import static io.sealflow.node.PoisonJars.CORRECTED_RELEASE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.node.pipeline.CheckedChange;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A record that waits for its seal gets new custom code only if the operator asks for that. */
class ChangedJarTest extends PoisonFixture {
  @Test
  void waitingRecordCancelsTheSwitchUntilItIsSealed() {
    startProducer(Placement.SEAL, 1);
    await(producer.send(List.of(0L, 1L)));
    assertThatThrownBy(() -> replacePipeline(Placement.SEAL, 2))
        .hasMessageContainingAll("cancelled", "wait for a seal in [subject]");
    assertThat(checkChange(Placement.SEAL, 2).description()).contains("--accept subject");

    await(producer.seal(HOUR));
    replacePipeline(Placement.SEAL, 2);
    await(producer.send(List.of(HOUR, 2L)));

    assertThat(sealAndReadReleases()).containsExactly(1L, 2L);
  }

  @Test
  void heldOutputCancelsTheSwitchUntilItsWindowCloses() {
    pipelineTemplate =
        PIPELINE
            .replace("seal: [hour]", "seal: [time]")
            .replace("{events: events}", "{events: firsts}")
            .replace(
                "components:",
                "components:\n  firsts: {type: deduplicate, input: events, by: [id, hour], order_by: [time]}");
    startProducer(Placement.NONE, 1);
    await(producer.send(List.of(0L, 1L)));
    await(producer.seal(HOUR / 2));
    await(admin.waitUntilDrained(Duration.ofMinutes(1)));
    assertThatThrownBy(() -> replacePipeline(Placement.NONE, 2))
        .hasMessageContainingAll("cancelled", "wait for a seal in [firsts]");

    await(producer.seal(HOUR));
    replacePipeline(Placement.NONE, 2);
    await(producer.send(List.of(HOUR, 2L)));

    assertThat(sealAndReadReleases()).containsExactly(1L, 2L);
  }

  @Test
  void acceptedComponentGivesWaitingRecordsTheNewCode() {
    startProducer(Placement.SEAL, 1);
    await(producer.send(List.of(0L, 1L)));
    overrides = new CheckedChange.Overrides(Set.of("subject"), Set.of());
    replacePipeline(Placement.SEAL, 2);

    assertThat(sealAndReadReleases()).containsExactly(2L);
  }

  @Test
  void correctionAlsoAppliesToAWaitingPoisonRecord() {
    startProducer(Placement.SEAL, 1);
    REMAINING_FAILURES.set(Integer.MAX_VALUE);
    await(producer.send(List.of(0L, POISON_ID)));
    await(producer.send(List.of(HOUR, POISON_ID)));
    await(producer.seal(HOUR));
    simulation.runFor(Duration.ofSeconds(10));
    replacePipeline(Placement.SEAL, CORRECTED_RELEASE);

    assertThat(sealAndReadReleases()).hasSize(2).containsOnly((long) CORRECTED_RELEASE);
  }

  private List<Object> sealAndReadReleases() {
    await(producer.seal(2 * HOUR));
    await(admin.waitUntilDrained(Duration.ofMinutes(1)));
    return readColumn("subject.out", "release");
  }
}
