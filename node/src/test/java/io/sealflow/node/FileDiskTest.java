package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.DiskFile;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FileDiskTest {
  private final BlockingQueue<Runnable> loopTasks = new LinkedBlockingQueue<>();
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private final ExecutorService syncThreads = Executors.newCachedThreadPool();
  private Disk disk;

  @BeforeEach
  void openDisk(@TempDir Path directory) {
    disk = new FileDisk(directory, loopTasks::add, syncThreads, failure::complete);
  }

  @AfterEach
  void stopThreads() {
    syncThreads.close();
  }

  @Test
  void transfersBuffersLargerThanOneSystemCall() {
    byte[] bytes = new byte[3_000_001];
    new SplittableRandom(1).nextBytes(bytes);
    DiskFile file = disk.openFile("file");
    file.write(7, ByteBuffer.wrap(bytes));

    ByteBuffer target = ByteBuffer.allocate(5_000_000).position(3);
    assertThat(file.read(7, target)).isEqualTo(bytes.length);
    assertThat(target.limit()).isEqualTo(5_000_000);
    assertThat(target.flip().position(3)).isEqualTo(ByteBuffer.wrap(bytes));
    assertThat(file.read(4_000_000, ByteBuffer.allocate(1))).isZero();
  }

  @Test
  void completesSyncsInOrderBeforeClosing() throws InterruptedException {
    List<Integer> completed = new ArrayList<>();
    DiskFile file = disk.openFile("file");
    for (int index : List.of(0, 1, 2)) {
      file.write(index, ByteBuffer.allocate(1));
      file.sync(() -> completed.add(index));
    }
    file.close();
    while (completed.size() < 3) {
      loopTasks.take().run();
    }

    assertThat(completed).containsExactly(0, 1, 2);
    assertThat(failure).isNotDone();
  }

  @Test
  void reportsAFailedSyncInsteadOfCompletingIt() {
    DiskFile file = disk.openFile("file");
    file.close();
    file.sync(() -> {});

    assertThat(failure.join()).hasMessageContaining("sync failed");
    assertThat(loopTasks).isEmpty();
  }

  @Test
  void usedBytesIncludeSubdirectoriesAndCountALinkedFileOnce() {
    Disk child = disk.openDirectory("child");
    disk.openFile("first").write(0, ByteBuffer.allocate(100));
    child.openFile("second").write(0, ByteBuffer.allocate(20));
    child.linkFile(disk, "first", "link");

    assertThat(disk.measureUsedBytes()).isEqualTo(120);
  }

  @ParameterizedTest
  @CsvSource({"100, 3, 32", "10, 600, 2"})
  void deletedFilesBeyondABacklogAreFreedAtOnce(
      int fileCount, long fileMebibytes, int maxPacedCount, @TempDir Path directory)
      throws IOException {
    List<Runnable> tasks = new ArrayList<>();
    Disk stalled = new FileDisk(directory, loopTasks::add, tasks::add, failure::complete);
    List<RandomAccessFile> files = new ArrayList<>();
    for (int index = 0; index < fileCount; index++) {
      files.add(new RandomAccessFile(directory.resolve("file-" + index).toFile(), "rw"));
      files.getLast().setLength(fileMebibytes << 20);
      stalled.delete("file-" + index);
    }

    tasks.forEach(Runnable::run);

    int pacedCount = 0;
    for (RandomAccessFile file : files) {
      try (file) {
        pacedCount += file.length() < fileMebibytes << 20 ? 1 : 0;
      }
    }
    assertThat(pacedCount).isBetween(1, maxPacedCount);
    assertThat(stalled.listNames()).isEmpty();
  }

  @Test
  void renamesOverAFileAndDeletesATree() {
    Disk child = disk.openDirectory("child");
    child.openFile("new").write(0, ByteBuffer.allocate(2));
    child.openFile("current").write(0, ByteBuffer.allocate(1));
    child.rename("new", "current");
    assertThat(child.listNames()).containsExactly("current");
    assertThat(child.openFile("current").getSize()).isEqualTo(2);

    disk.delete("child");
    disk.delete("child");
    assertThat(disk.listNames()).isEmpty();
  }

  @Test
  void deletingALargeFileKeepsTheContentsOfItsOtherLinks(@TempDir Path directory)
      throws IOException {
    int size = 5 << 20;
    Files.write(directory.resolve("alone"), new byte[size]);
    Files.write(directory.resolve("linked"), new byte[size]);
    Files.createLink(directory.resolve("backup"), directory.resolve("linked"));
    Disk synchronous = new FileDisk(directory, Runnable::run, Runnable::run, Assertions::fail);

    synchronous.delete("alone");
    synchronous.delete("linked");

    assertThat(synchronous.listNames()).containsExactly("backup");
    assertThat(Files.size(directory.resolve("backup"))).isEqualTo(size);
  }
}
