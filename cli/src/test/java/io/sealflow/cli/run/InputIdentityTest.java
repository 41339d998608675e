package io.sealflow.cli.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A command sends the contents that its fingerprints describe. */
class InputIdentityTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"12,13", "12,''", "12,123", "'',12"})
  void returnsNoByteOfAChangedPart(String hashedText, String changedText) throws IOException {
    Path file = Files.writeString(directory.resolve("a.csv"), hashedText);
    FileSummary summary = FileSummary.summarizeFile(file);
    Files.writeString(file, changedText);

    try (InputStream input = new VerifiedFileStream(summary, false)) {
      assertThatThrownBy(input::read).hasMessageContaining("has changed");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4 << 20, (4 << 20) + 1})
  void omitsLinesThatWereAppendedAfterHashing(int lineCount) throws IOException {
    String text = "1\n".repeat(lineCount);
    Path file = Files.writeString(directory.resolve("a.csv"), text);
    byte[] expected = Files.readAllBytes(file);
    FileSummary summary = FileSummary.summarizeFile(file);
    Files.writeString(file, text + "2\n");

    try (InputStream input = new VerifiedFileStream(summary, false)) {
      assertThat(Arrays.mismatch(input.readAllBytes(), expected)).isEqualTo(-1);
    }
  }
}
