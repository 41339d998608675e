package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

@EnabledOnOs(OS.LINUX)
class TmpfsMemoryTest {
  private static final Path DATA_DIRECTORY = Path.of("/data/node-0");
  private static final long[] FIRST_VALUES = {1, 2, 3, 4, 5, 6, 7, Long.MIN_VALUE};
  private static final long[] SECOND_VALUES = {8, 7, 6, 5, 4, 3, 2, 1};

  @TempDir(factory = TmpfsFactory.class)
  Path directory;

  static final class TmpfsFactory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
        throws IOException {
      return Files.createTempDirectory(TmpfsMemory.DEFAULT_DIRECTORY, "test-");
    }
  }

  @Test
  void directoryThatCouldBeRolledBackWithADiskKeepsNoSlot(@TempDir Path diskDirectory)
      throws IOException {
    assumeThat(Files.getFileStore(diskDirectory).type()).isNotEqualTo("tmpfs");

    new TmpfsMemory(diskDirectory, DATA_DIRECTORY).writeSlot(0, FIRST_VALUES);

    assertThat(new TmpfsMemory(diskDirectory, DATA_DIRECTORY).readSlots()).isEmpty();
  }

  @Test
  void nextStartOfTheSameNodeReadsTheLatestSlots() {
    TmpfsMemory memory = new TmpfsMemory(directory, DATA_DIRECTORY);
    memory.writeSlot(0, SECOND_VALUES);
    memory.writeSlot(1, SECOND_VALUES);
    memory.writeSlot(0, FIRST_VALUES);

    assertThat(new TmpfsMemory(directory, DATA_DIRECTORY).readSlots())
        .containsExactly(FIRST_VALUES, SECOND_VALUES);
    assertThat(new TmpfsMemory(directory, Path.of("/data/node-1")).readSlots()).isEmpty();
  }

  @Test
  void fileThatOthersCanWriteIsIgnored() throws IOException {
    new TmpfsMemory(directory, DATA_DIRECTORY).writeSlot(0, FIRST_VALUES);
    try (Stream<Path> files = Files.list(directory)) {
      Files.setPosixFilePermissions(
          files.findFirst().orElseThrow(), PosixFilePermissions.fromString("rw-rw-rw-"));
    }

    assertThat(new TmpfsMemory(directory, DATA_DIRECTORY).readSlots()).isEmpty();
  }

  @Test
  void machineWithoutATmpfsLosesEverySlot() {
    TmpfsMemory memory = new TmpfsMemory(directory.resolve("absent"), DATA_DIRECTORY);

    memory.writeSlot(0, FIRST_VALUES);

    assertThat(memory.readSlots()).isEmpty();
  }
}
