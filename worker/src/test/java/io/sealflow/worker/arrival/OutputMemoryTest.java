package io.sealflow.worker.arrival;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.simulator.Simulation;
import io.sealflow.worker.shard.OutputPosition;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class OutputMemoryTest {
  private static final int MAX_PENDING_ROWS = 1000;
  private static final int BUDGET_BYTES = 1 << 20;

  private boolean hasSpillSpace;
  private final Disk disk =
      new Simulation(0).addNode(1, NodeRole.WORKER, _ -> {}).getContext().disk();
  private final UnmatchedLogRows loggedRows =
      new UnmatchedLogRows(disk, 0, MAX_PENDING_ROWS, () -> hasSpillSpace);
  private final OutputDifference difference =
      new OutputDifference(OutputPosition.START, loggedRows);
  private final SpilledOutput spilled =
      new SpilledOutput(disk, new LogGroup(LogGroup.Kind.OUTPUT, 0).getLog(0), () -> hasSpillSpace);
  private final OutputMemory memory =
      new OutputMemory(difference, spilled, MAX_PENDING_ROWS, this::getBudgetUsage);

  @Test
  void outputOfOneCallSpillsIntoTheDiskReserve() {
    long[] values = LongStream.range(0, 100_000).toArray();
    Batch rows = Batch.of(values.length, Column.of(FieldType.INT64, values));
    for (int from = 0; from < values.length; from += 1000) {
      PendingOutput output = PendingOutput.ofRows(rows.slice(from, from + 1000));
      if (!memory.trySpill(output)) {
        difference.addOutput(output);
      }
    }

    assertThat(getBudgetUsage()).isBetween(1.0, 1.5);
    assertThat(memory.canAcceptOutput()).isFalse();
    while (!spilled.isEmpty()) {
      spilled.removeOldest().forEach(difference::addOutput);
    }
    assertThat(
            difference.getPending().stream()
                .flatMapToLong(output -> Arrays.stream(output.hashes(), output.from(), output.to()))
                .toArray())
        .isEqualTo(PendingOutput.ofRows(rows).hashes());
  }

  @Test
  void logRowsBeyondTheBudgetWaitForSpillSpace() {
    LongStream.range(0, 5000).forEach(hash -> loggedRows.addRows(hash, 1));
    assertThat(memory.canAcceptLogRows()).isTrue();

    LongStream.range(5000, 20_000).forEach(hash -> loggedRows.addRows(hash, 1));
    assertThat(memory.canAcceptLogRows()).isFalse();

    hasSpillSpace = true;
    assertThat(memory.canAcceptLogRows()).isTrue();
  }

  private double getBudgetUsage() {
    return (double) memory.getUsedBytes() / BUDGET_BYTES;
  }
}
