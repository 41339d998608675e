package io.sealflow.worker.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.env.DiskFile;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.wire.Checksums;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import io.sealflow.worker.checkpoint.Manifest.StoredFile;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SpillDirectoryTest {
  @Test
  void checkpointDescribesASpillFileAsItWasWritten() {
    Simulation simulation = new Simulation(0);
    SimulatedNode node = simulation.addNode(1, NodeRole.WORKER, _ -> {});
    CheckpointStore store =
        new CheckpointStore(node.getContext().loop(), "shard", node.getContext().disk(), 0);
    byte[] bytes = {1, 2, 3, 4};
    try (DiskFile file = store.openSpillDirectory().openFile("run-0")) {
      file.write(0, ByteBuffer.wrap(bytes, 0, 1));
      file.write(1, ByteBuffer.wrap(bytes, 1, 3));
    }
    node.getDisk().corrupt("run-0", 2);
    List<StoredFile> files = new ArrayList<>();
    store.describeFiles(List.of("run-0"), files::addAll);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(files)
        .containsExactly(new StoredFile("run-0", bytes.length, Checksums.computeCrc32c(bytes)));
  }
}
