package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartReserveTest {
  @TempDir Path directory;
  private long freeBytes = 1 << 30;

  @Test
  void isDeletedOnlyOnAFullDiskAndReturnsWithTheSpace() throws IOException {
    StartReserve reserve = new StartReserve(directory, () -> freeBytes);
    Path file = directory.resolve("start-reserve");
    reserve.restoreIfMissing();
    reserve.releaseIfDiskFull();
    assertThat(file).hasSize(4 << 20);

    freeBytes = 0;
    reserve.releaseIfDiskFull();
    freeBytes = 10 << 20;
    reserve.restoreIfMissing();
    assertThat(file).doesNotExist();

    freeBytes = 100 << 20;
    reserve.restoreIfMissing();
    assertThat(file).hasSize(4 << 20);
  }
}
