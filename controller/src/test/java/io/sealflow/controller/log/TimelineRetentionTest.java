package io.sealflow.controller.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.protocol.metadata.HistoryPosition;
import io.sealflow.protocol.metadata.MetadataRecord;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.Timeline;
import io.sealflow.simulator.SimulatedDisk;
import io.sealflow.simulator.SimulatedNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** No disk is accepted unchecked, however many leaders have followed its timeline. */
class TimelineRetentionTest {
  private static final int RETAINED_COUNT = 4096;

  private final LogCluster cluster = new LogCluster(1, 3);
  private final SimulatedNode node = cluster.ingestNodes.getFirst();

  @Test
  void timelineOfAnAbsentNodeIsRetainedUntilItReturns() {
    Timeline timeline = getTimelines().getLast();
    node.crash();
    addTimelines();
    assertThat(getTimelines()).contains(timeline);

    node.restart();
    cluster.runFor(70_000);

    assertThat(cluster.getMetadata().isLive(node.getAddress())).isTrue();
    assertThat(getTimelines()).hasSize(RETAINED_COUNT).doesNotContain(timeline);
  }

  @Test
  void diskOfADeletedTimelineIsRefused() {
    SimulatedDisk.Snapshot oldDisk = node.getDisk().takeSnapshot();
    addTimelines();

    node.crash();
    node.getDisk().restore(oldDisk);
    node.restart();

    assertThatThrownBy(() -> cluster.runFor(20_000))
        .hasStackTraceContaining("a history that the controllers lack");
  }

  /** Adds as many timelines as leave the present one the oldest, and then elects a leader. */
  private void addTimelines() {
    int lastNumber = HistoryPosition.getLatest(cluster.getMetadata()).timeline().number();
    cluster.putRecords(
        IntStream.range(lastNumber + 1, lastNumber + RETAINED_COUNT)
            .mapToObj(number -> new Timeline(number, number))
            .toArray(MetadataRecord[]::new));
    cluster.runFor(2000);
    LogCluster.CONTROLLER_IDS.forEach(id -> cluster.simulation.getNode(id).restart());
    cluster.runFor(90_000);
    assertThat(getTimelines().getLast().number())
        .isGreaterThanOrEqualTo(lastNumber + RETAINED_COUNT);
  }

  private List<Timeline> getTimelines() {
    return cluster.getMetadata().getRecords(RecordKey.Kind.TIMELINE, 0, Timeline.class);
  }
}
