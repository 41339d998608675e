package io.sealflow.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.worker.FakePipeline.OutputFilter;
import io.sealflow.worker.checkpoint.Manifest;
import io.sealflow.worker.shard.Frontier;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A shard whose jars release 0.4.0 would shadow continues with the libraries that computed its
 * output. Workers without a runtime filter stand for the earlier releases, which mark nothing.
 */
class LibrarySelectionTest {
  private static final int STAGE = FakePipeline.RESEALED;
  private static final OutputFilter OTHER_LIBRARY =
      (stage, row) ->
          List.of(stage == STAGE ? new FakeRow(row.key(), -1, row.time(), row.value()) : row);

  private final WorkerCluster cluster = new WorkerCluster(3);

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void replayFindsTheLibrariesOfTheStoredOutput(
      boolean ranRuntimeLibraries, boolean hasCheckpoint) {
    if (hasCheckpoint) {
      cluster.runLoad(Duration.ofSeconds(3));
    }
    cluster.setTruncating(false);
    int earlierCount = cluster.getRows(STAGE).size();
    cluster.addEvents(0, 10);
    cluster.runLoad(Duration.ofMillis(300));
    cluster.simulation.runUntil(
        () -> cluster.getRows(STAGE).size() > earlierCount, Duration.ofSeconds(5));

    setLibraries(ranRuntimeLibraries);
    restartWorkers();
    cluster.runLoad(Duration.ofSeconds(3));

    OutputChecker.drainAndCheck(cluster);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void checkpointDecidesWithoutAReplay(boolean ranRuntimeLibraries) {
    if (!ranRuntimeLibraries) {
      setLibraries(false);
      restartWorkers();
    }
    cluster.runLoad(Duration.ofSeconds(1));
    cluster.simulation.runFor(Duration.ofSeconds(10));

    setLibraries(ranRuntimeLibraries);
    restartWorkers();
    cluster.runLoad(Duration.ofSeconds(3));

    OutputChecker.drainAndCheck(cluster);
  }

  @Test
  void shardStopsIfNeitherSelectionReproducesItsOutput() {
    cluster.setTruncating(false);
    cluster.runLoad(Duration.ofMillis(300));
    cluster.simulation.runUntil(() -> !cluster.getRows(STAGE).isEmpty(), Duration.ofSeconds(5));
    // The third replica stores the entry too.
    cluster.simulation.runFor(Duration.ofMillis(50));

    setLibraries(true);
    cluster.setRuntimeFilter(OTHER_LIBRARY);
    restartWorkers();
    cluster.runLoad(Duration.ofSeconds(5));

    assertThat(cluster.getAlarms())
        .hasSizeGreaterThanOrEqualTo(2)
        .allMatch(text -> text.contains("before the restart. If two replicas"));
    assertThat(cluster.getRows(STAGE)).allMatch(row -> row.id() >= 0);
  }

  @Test
  void markLeavesTheStoredFingerprintAsReleaseWithoutMarksExpectsIt() {
    Frontier frontier = new Frontier(List.of(), 0, 0);
    Manifest marked =
        new Manifest(
            "plan" + Manifest.LIBRARY_MARK,
            frontier,
            List.of(),
            List.of(),
            true,
            List.of("kept"),
            List.of());
    RecordCodec<Manifest> codec = RecordCodec.of(Manifest.class);
    byte[] bytes = codec.encode(marked, 4);

    assertThat(new WireReader(bytes).readString()).isEqualTo("plan");
    assertThat(codec.decode(bytes, 4).hasLibraryMark()).isTrue();
    assertThat(marked.withFingerprint("plan").settledComponents()).containsExactly("kept");
  }

  private void setLibraries(boolean isRuntimeExpected) {
    cluster.setRuntimeFilter(isRuntimeExpected ? OutputFilter.IDENTITY : OTHER_LIBRARY);
    for (int nodeId : WorkerCluster.WORKER_NODES) {
      cluster.setOutputFilter(nodeId, isRuntimeExpected ? OTHER_LIBRARY : OutputFilter.IDENTITY);
    }
  }

  private void restartWorkers() {
    List<SimulatedNode> workers =
        WorkerCluster.WORKER_NODES.stream().map(cluster.simulation::getNode).toList();
    workers.forEach(SimulatedNode::crash);
    workers.forEach(SimulatedNode::restart);
  }
}
