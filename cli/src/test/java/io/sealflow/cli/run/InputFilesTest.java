package io.sealflow.cli.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InputFilesTest {
  @TempDir Path directory;

  @Test
  void fingerprintDependsOnEveryPartOfAFile() throws IOException {
    byte[] bytes = new byte[(16 << 20) + 5];
    List<Path> files = List.of(Files.write(directory.resolve("events.csv"), bytes));
    Set<Long> fingerprints =
        new HashSet<>(Set.of(new InputSelector(files).selectAll().fingerprint()));
    assertThat(fingerprints).contains(new InputSelector(files).selectAll().fingerprint());

    for (int position : List.of(0, (8 << 20) - 1, 8 << 20, bytes.length - 1)) {
      bytes[position]++;
      Files.write(files.getFirst(), bytes);
      assertThat(fingerprints.add(new InputSelector(files).selectAll().fingerprint())).isTrue();
    }
  }

  @Test
  void danglingLinkIsRefusedBeforeAnyFileIsRead() throws IOException {
    Files.writeString(directory.resolve("a.csv"), "id\n1\n");
    Files.createSymbolicLink(directory.resolve("latest.csv"), directory.resolve("absent.csv"));

    assertThatThrownBy(() -> InputFiles.listFiles(directory))
        .hasMessageContainingAll("latest.csv", "target does not exist");
  }
}
