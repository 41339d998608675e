package io.sealflow.worker.arrival;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SpilledOutputTest {
  @Test
  void outputOfOneCallFailsBeforeTheDiskIsFull() {
    SimulatedNode node = new Simulation(0).addNode(1, NodeRole.WORKER, _ -> {});
    node.getDisk().setCapacityBytes(70 << 20);
    Disk disk = node.getContext().disk();
    SpilledOutput spilled =
        new SpilledOutput(disk, new LogGroup(LogGroup.Kind.OUTPUT, 0).getLog(0), () -> true);
    long[] values = new Random(1).longs(8192).toArray();
    Batch rows = Batch.of(values.length, Column.of(FieldType.INT64, values));

    assertThatIllegalStateException()
        .isThrownBy(
            () -> {
              for (int count = 0; count < 2000; count++) {
                spilled.addOutput(PendingOutput.ofRows(rows), values.length, 1 << 20);
              }
            })
        .withMessageContaining("enlarge the disk");
    assertThat(spilled.getFileNames()).isNotEmpty();
    assertThat(disk.getFreeBytes()).isGreaterThan(60 << 20);
  }
}
