package io.sealflow.cli.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.protocol.control.ProducerRequests.InputHistory;
import io.sealflow.protocol.metadata.ProducerInputs.Attempt;
import io.sealflow.protocol.metadata.ProducerInputs.Input;
import io.sealflow.protocol.seal.SealMap;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A command sends the contents that its fingerprints describe, and each file once. */
class InputIdentityTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"12,13", "12,''", "12,123", "'',12"})
  void returnsNoByteOfAChangedPart(String hashedText, String changedText) throws IOException {
    Path file = Files.writeString(directory.resolve("a.csv"), hashedText);
    InputSelection selection = InputSelection.selectAll(List.of(file));
    Files.writeString(file, changedText);

    try (InputStream input = selection.openFile(file)) {
      assertThatThrownBy(input::read).hasMessageContaining("has changed");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4 << 20, (4 << 20) + 1})
  void omitsLinesThatWereAppendedAfterHashing(int lineCount) throws IOException {
    String text = "1\n".repeat(lineCount);
    Path file = Files.writeString(directory.resolve("a.csv"), text);
    byte[] expected = Files.readAllBytes(file);
    InputSelection selection = InputSelection.selectAll(List.of(file));
    Files.writeString(file, text + "2\n");

    try (InputStream input = selection.openFile(file)) {
      assertThat(Arrays.mismatch(input.readAllBytes(), expected)).isEqualTo(-1);
    }
  }

  @Test
  void hardLinkIsSentOnceUnlessTheRepeatedInputHasSentItTwice() throws IOException {
    Path file = Files.writeString(directory.resolve("a.csv"), "id\n1\n");
    Path link = Files.createLink(directory.resolve("b.csv"), file);
    Path copy = Files.copy(file, directory.resolve("c.csv"));
    InputSelection links = InputSelection.selectAll(List.of(file, link));
    InputSelection all = InputSelection.selectAll(List.of(file, link, copy));
    List<Input> sentOnce = createHistory(links.skipSentFiles(List.of(), null), false);
    List<Input> sentTwice = createHistory(links, false);
    List<Input> sentLink = createHistory(InputSelection.selectAll(List.of(link)), true);

    assertThat(sentOnce.getFirst().files().skipped()).isEmpty();
    assertThat(all.skipSentFiles(List.of(), null).getSentPaths()).containsExactly(file, copy);
    assertThat(links.skipSentFiles(sentOnce, null).getSentPaths()).containsExactly(file);
    assertThat(all.skipSentFiles(sentOnce, 0L).getSentPaths()).containsExactly(file, copy);
    assertThat(links.skipSentFiles(sentTwice, null).getSentPaths()).containsExactly(file, link);
    assertThat(all.skipSentFiles(sentTwice, 0L).getSentPaths()).containsExactly(file, link, copy);
    assertThat(all.skipSentFiles(sentLink, null).getSentPaths()).containsExactly(copy);
  }

  @ParameterizedTest
  @CsvSource({"0,1", "1,0"})
  void skippedHardLinkIsCompleteIfItsInputHasSavedLines(long savedCount, int expectedSentCount)
      throws IOException {
    Path file = Files.writeString(directory.resolve("a.csv"), "id\n1\n");
    Path link = Files.createLink(directory.resolve("b.csv"), file);
    InputSelection selection =
        InputSelection.selectAll(List.of(file, link)).skipSentFiles(List.of(), null);
    var history = new AtomicReference<>(new InputHistory(0, List.of(), false));
    InputNumbering numbering = new InputNumbering(history.get(), 0, history::set);
    Attempt attempt = new Attempt(0, SealMap.EMPTY, null);
    Input input =
        numbering.beginInput(selection.getFingerprint(), selection.getFileSet(), 0, 0, attempt);

    numbering.recordHardLinks(input, selection.findLinksToSentFiles(), savedCount);
    numbering.completeInput(input);

    List<Input> inputs = new InputNumbering(history.get(), savedCount, history::set).getInputs();
    assertThat(InputSelection.selectAll(List.of(link)).skipSentFiles(inputs, null).getSentPaths())
        .hasSize(expectedSentCount);
  }

  private static List<Input> createHistory(InputSelection selection, boolean isComplete) {
    return List.of(
        new Input(selection.getFingerprint(), 0, isComplete, 0, List.of(), selection.getFileSet()));
  }
}
