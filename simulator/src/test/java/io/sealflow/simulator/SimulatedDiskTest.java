package io.sealflow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.DiskFile;
import io.sealflow.protocol.env.NodeRole;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class SimulatedDiskTest {
  private static final Duration SECOND = Duration.ofSeconds(1);

  private Simulation simulation = new Simulation(1);
  private SimulatedNode node = simulation.addNode(0, NodeRole.INGEST, context -> {});

  @Test
  void keepsSyncedBytesAndTearsUnsyncedSectorsAtAPowerLoss() {
    Set<String> outcomes = new HashSet<>();
    for (int seed = 0; seed < 100; seed++) {
      simulation = new Simulation(seed);
      node = simulation.addNode(0, NodeRole.INGEST, context -> {});
      writeText(createDurableFile("a".repeat(1536)), 512, "b".repeat(1024));
      node.losePower();

      String text = readAfterRestart();
      assertThat(text).matches("a{512}(a{512}|b{512}){2}");
      outcomes.add(text);
    }
    assertThat(outcomes).hasSize(4);
  }

  @Test
  void syncsOnlyTheWritesBeforeTheRequest() {
    DiskFile file = createDurableFile("aaaa");
    writeText(file, 0, "bb");
    file.sync(() -> {});
    writeText(file, 2, "cccc");
    simulation.runFor(SECOND);
    node.loseUnsyncedData();

    assertThat(readAfterRestart()).isEqualTo("bbaa");
  }

  @Test
  void keepsUnsyncedWritesAtACrashButNotAtALaterPowerLoss() {
    writeText(createDurableFile("old"), 0, "new");
    node.crash();
    assertThat(readAfterRestart()).isEqualTo("new");

    node.loseUnsyncedData();
    assertThat(readAfterRestart()).isEqualTo("old");
  }

  @Test
  void losesAnUnsyncedRename() {
    createDurableFile("text");
    node.getContext().disk().rename("file", "renamed");
    node.loseUnsyncedData();

    assertThat(node.getDisk().getFileSizes()).containsOnlyKeys("file");
  }

  @Test
  void readsZerosWhereATruncatedFileHasGrown() {
    DiskFile file = createDurableFile("a".repeat(5000));
    file.truncate(2);
    writeText(file, 4999, "b");

    assertThat(readAfterRestart()).isEqualTo("aa" + "\0".repeat(4997) + "b");
  }

  @Test
  void stopsTheNodeAtAFailedSync() {
    DiskFile file = createDurableFile("text");
    AtomicBoolean isDurable = new AtomicBoolean();
    node.getDisk().failNextSync();
    file.sync(() -> isDurable.set(true));
    simulation.runFor(SECOND);

    assertThat(isDurable).isFalse();
    assertThat(node.isRunning()).isFalse();
  }

  @Test
  void stopsTheNodeAtAWriteToAFullDisk() {
    DiskFile file = createDurableFile("text");
    node.getDisk().setCapacityBytes(5);
    node.getLoop().execute(() -> writeText(file, 4, "xx"));
    simulation.runFor(SECOND);

    assertThat(node.isRunning()).isFalse();
    assertThat(readAfterRestart()).isEqualTo("text");
  }

  @Test
  void corruptsAndRestoresAndWipes() {
    createDurableFile("aaa");
    SimulatedDisk.Snapshot snapshot = node.getDisk().takeSnapshot();
    node.getDisk().corrupt("file", 1);
    assertThat(readAfterRestart()).isEqualTo("aqa");

    node.getDisk().restore(snapshot);
    assertThat(readAfterRestart()).isEqualTo("aaa");

    node.getDisk().wipe();
    assertThat(node.getDisk().getFileSizes()).isEmpty();
  }

  private DiskFile createDurableFile(String text) {
    Disk disk = node.getContext().disk();
    DiskFile file = disk.openFile("file");
    writeText(file, 0, text);
    file.sync(() -> disk.syncDirectory(() -> {}));
    simulation.runFor(SECOND);
    return file;
  }

  private static void writeText(DiskFile file, long position, String text) {
    file.write(position, StandardCharsets.UTF_8.encode(text));
  }

  private String readAfterRestart() {
    node.restart();
    ByteBuffer buffer = ByteBuffer.allocate(10_000);
    int count = node.getContext().disk().openFile("file").read(0, buffer);
    return new String(buffer.array(), 0, count, StandardCharsets.UTF_8);
  }
}
