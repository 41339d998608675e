package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.FieldType;
import io.sealflow.model.RuleVersion;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.engine.InheritedState;
import io.sealflow.protocol.engine.RetainedState;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.engine.StateStatistics;
import io.sealflow.protocol.env.Disk;
import io.sealflow.store.budget.NodeBudget;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A successor that takes tables in memory has the state of the last snapshot. */
class RetainedStateTest {
  private static final int KEY_COUNT = 100_000;

  private final NodeBudget budget = new NodeBudget(32 << 20);
  private final Disk directory = TestDisks.createDisk();
  private final StageEngine predecessor = createEngine(directory);
  private long outputCount;

  @Test
  void successorKeepsTheCacheAndReadsNoRun() throws IOException {
    acceptKeys(predecessor, KEY_COUNT);
    byte[] snapshot = writeSnapshot();
    // The snapshot does not list these runs.
    predecessor.setHandoverPending(true);
    while (predecessor.isFlushing()) {
      predecessor.maintainState();
    }
    long dirtyBytes = predecessor.getDirtyBytes();

    StageEngine successor = createSuccessor(snapshot);

    assertThat(successor.getDirtyBytes()).isEqualTo(dirtyBytes);
    assertThat(getStatistics(successor).diskBytes()).isPositive();
    assertThat(acceptKeys(successor, KEY_COUNT)).isZero();
    assertThat(getStatistics(successor).missCount()).isZero();
    assertThat(acceptKeys(successor, KEY_COUNT + 1000)).isEqualTo(1000);
    successor.close();
    assertThat(budget.getStatePool().getReservedBytes()).isZero();
  }

  @Test
  void tableThatHasChangedSinceTheSnapshotIsRestored() throws IOException {
    acceptKeys(predecessor, KEY_COUNT);
    byte[] snapshot = writeSnapshot();
    acceptKeys(predecessor, KEY_COUNT + 1000);

    assertThat(acceptKeys(createSuccessor(snapshot), KEY_COUNT + 1000)).isEqualTo(1000);
  }

  @Test
  void retainedTablesAreReservedUntilTheyAreClosed() throws IOException {
    acceptKeys(predecessor, KEY_COUNT);
    writeSnapshot();
    long heapBytes = getStatistics(predecessor).memoryBytes();

    RetainedState retained = predecessor.retainState();
    predecessor.close();

    assertThat(budget.getStatePool().getReservedBytes()).isEqualTo(heapBytes);
    retained.close();
    assertThat(budget.getStatePool().getReservedBytes()).isZero();
  }

  private StageEngine createEngine(Disk spillDirectory) {
    return PipelineFixture.compilePipeline(
            "components: {results: {type: distinct, input: events, by: [key, value]}}\nsinks: [results]",
            RuleVersion.CURRENT,
            1)
        .createEngine(
            0,
            0,
            new StageEngine.Context(
                (_, rows) -> outputCount += rows.rowCount(), spillDirectory, budget));
  }

  private StageEngine createSuccessor(byte[] snapshot) throws IOException {
    try (RetainedState retained = predecessor.retainState()) {
      predecessor.close();
      StageEngine successor = createEngine(directory.openDirectory("successor"));
      var input = new DataInputStream(new ByteArrayInputStream(snapshot));
      var inherited = new InheritedState.Snapshot(input, directory, _ -> {}, retained);
      successor
          .restoreSections(new InheritedState(List.of(inherited), Set.of("results"), Map.of()))
          .complete();
      return successor;
    }
  }

  private byte[] writeSnapshot() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    predecessor.writeSnapshot(new DataOutputStream(bytes)).complete();
    return bytes.toByteArray();
  }

  /** Passes the keys below {@code keyCount}, and returns how many of them were new. */
  private long acceptKeys(StageEngine engine, int keyCount) {
    outputCount = 0;
    for (long from = 0; from < keyCount; from += 1000) {
      Column keys = Column.of(FieldType.INT64, LongStream.range(from, from + 1000).toArray());
      engine.acceptRows(0, Batch.of(1000, keys, keys));
    }
    engine.flush();
    return outputCount;
  }

  private static StateStatistics getStatistics(StageEngine engine) {
    return engine.getStateStatistics().get("results");
  }
}
