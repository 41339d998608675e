package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.InputField;
import io.sealflow.api.Output;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.node.pipeline.CheckedChange;
import io.sealflow.simulator.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A replacement removes a component whose replicas have diverged, and retracts no output. */
class DivergedShardTest extends PoisonFixture {
  private static final int DIVERGING_RELEASE = 1;
  private static final int DETERMINISTIC_RELEASE = 2;
  private static final String READER =
      "  counts: {type: threshold, input: subject.out, by: [id], when: count(*) >= 1}\n";

  private final List<Object> polledIds = new ArrayList<>();
  private SinkConsumer consumer;

  /** Emits each id. In {@link #DIVERGING_RELEASE}, no two rows of the poison record are equal. */
  public abstract static class Diverging implements Component {
    private static final AtomicLong NEXT_NUMBER = new AtomicLong(1);

    private final int release;
    private InputField id;
    private Output out;

    protected Diverging(int release) {
      this.release = release;
    }

    @Override
    public void configure(Configuration configuration) {
      id = configuration.getInput("events").getField("id");
      out = configuration.getOutput("out");
    }

    @Override
    public void onRecord(Row row, State state) {
      boolean diverges = release == DIVERGING_RELEASE && row.getLong(id) == POISON_ID;
      out.setLong(out.getField("id"), row.getLong(id));
      out.setLong(out.getField("release"), release);
      out.setLong(out.getField("number"), diverges ? NEXT_NUMBER.getAndIncrement() : 0).emit();
    }
  }

  @ParameterizedTest
  @CsvSource({"NONE,false", "NONE,true", "SEAL,false", "SEAL,true", "ORDER,false", "ORDER,true"})
  void renamedComponentStartsAnewAndOtherSinksLoseNothing(Placement placement, boolean restarts) {
    divergeShard(placement);
    List<Object> delivered = List.copyOf(pollIds());
    assertThat(delivered).containsAll(createIds(0, 10)).doesNotContain(POISON_ID);
    if (restarts) {
      restartWorkers();
    }

    renameSubject(placement);
    sendHour(3);

    for (int restartCount = 0; restartCount < 2; restartCount++) {
      assertThat(getAlarms()).isEmpty();
      assertThat(readColumn("subject.out", "id"))
          .containsExactlyInAnyOrderElementsOf(pollIds())
          .containsAll(delivered)
          .doesNotHaveDuplicates();
      assertThat(readColumn("subject.out", "number")).containsOnly(0L);
      assertThat(readColumn("renamed.out", "id")).hasSameElementsAs(createIds(30, 40)).hasSize(10);
      assertThat(readColumn("totals", "id")).hasSameElementsAs(createIds(0, 40)).hasSize(40);
      restartWorkers();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "SEAL"})
  void refusesToKeepTheComponentOrItsReaders(Placement placement) {
    pipelineTemplate =
        PIPELINE.replace(
            "sinks: [subject.out,", READER + "sinks: [counts, {stream: subject.out, key: [id]},");
    divergeShard(placement);

    overrides = new CheckedChange.Overrides(Set.of("subject", "counts"), Set.of());
    assertThatThrownBy(() -> replacePipeline(placement, DETERMINISTIC_RELEASE))
        .hasMessageContaining("remove or rename its components");
    assertThatThrownBy(() -> renameSubject(placement, "counts", "renamed.out"))
        .hasMessageContaining("Remove or rename [counts]");

    pipelineTemplate = pipelineTemplate.replace("counts", "recounts");
    renameSubject(placement, "counts", "recounts", "renamed.out");
    sendHour(3);
    assertThat(getAlarms()).isEmpty();
    assertThat(readColumn("counts", "id")).containsAll(createIds(0, 10));
    assertThat(readColumn("recounts", "id")).hasSameElementsAs(createIds(30, 40));
  }

  @Test
  void refusesToKeepASinkWhoseOtherRecordsPassThroughAnAbandonedStage() {
    String components =
        """
          computed: {type: map, input: subject.out, select: {id: id}}
          copied: {type: map, input: events, select: {id: id}}
          merged: {type: union, inputs: [computed, copied]}
        """;
    String keyedSink = "{stream: merged, key: [id]}";
    pipelineTemplate = PIPELINE.replace("sinks: [", components + "sinks: [" + keyedSink + ", ");
    divergeShard(Placement.NONE);

    pipelineTemplate = pipelineTemplate.replace(keyedSink, "merged");
    assertThatThrownBy(() -> renameSubject(Placement.NONE, "merged", "computed"))
        .hasMessageContaining("Remove or rename [merged]");

    pipelineTemplate = pipelineTemplate.replace("merged", "remerged");
    renameSubject(Placement.NONE, "merged", "remerged", "computed");
    sendHour(3);
    assertThat(getAlarms()).isEmpty();
    assertThat(readColumn("remerged", "id")).hasSameElementsAs(createIds(30, 40)).hasSize(20);
  }

  @ParameterizedTest
  @EnumSource(names = {"SEAL", "ORDER"})
  void computedLogsEndOnlyOnceAllReplicasHaveReported(Placement placement) {
    divergeShard(placement);
    List<Object> delivered = List.copyOf(pollIds());
    SimulatedNode absent = getWorkers().getFirst();
    absent.crash();
    simulation.runFor(Duration.ofSeconds(10));

    assertThatThrownBy(() -> renameSubject(placement)).hasMessageContaining("on all replicas");
    absent.restart();
    sendHour(3);
    assertThat(pollIds()).isEqualTo(delivered);

    replacePipeline(placement, DETERMINISTIC_RELEASE);
    sendHour(4);
    assertThat(readColumn("subject.out", "id"))
        .containsExactlyInAnyOrderElementsOf(pollIds())
        .containsAll(delivered)
        .doesNotHaveDuplicates();
    assertThat(readColumn("renamed.out", "id")).hasSameElementsAs(createIds(40, 50));
    assertThat(readColumn("totals", "id")).hasSameElementsAs(createIds(0, 50)).hasSize(50);
  }

  private void divergeShard(Placement placement) {
    componentClass = Diverging.class;
    startProducer(placement, DIVERGING_RELEASE);
    consumer = await(client.openConsumer(ConsumerOptions.of("subject.out")));
    for (int hour = 0; hour < 3; hour++) {
      sendHour(hour);
    }
    assertThat(getAlarms())
        .filteredOn(alarm -> alarm.contains("not deterministic"))
        .hasSizeGreaterThanOrEqualTo(2);
  }

  private void renameSubject(Placement placement, String... otherAcceptedNames) {
    pipelineTemplate = pipelineTemplate.replace("subject", "renamed");
    Set<String> accepted = new HashSet<>(List.of(otherAcceptedNames));
    accepted.addAll(List.of("subject", "renamed"));
    overrides = new CheckedChange.Overrides(accepted, Set.of());
    replacePipeline(placement, DETERMINISTIC_RELEASE);
  }

  /** Returns all ids that the consumer from before the divergence has read. */
  private List<Object> pollIds() {
    simulation.runFor(Duration.ofSeconds(2));
    for (SinkBatch batch; (batch = HourlyTotalsJob.pollBatch(consumer)) != null; ) {
      for (int row = 0; row < batch.getRowCount(); row++) {
        polledIds.add(batch.getColumn("id").getObject(row));
      }
    }
    return polledIds;
  }

  private void restartWorkers() {
    getWorkers().forEach(SimulatedNode::restart);
    simulation.runFor(Duration.ofSeconds(30));
  }

  private static List<Long> createIds(long first, long end) {
    return LongStream.range(first, end).boxed().toList();
  }
}
