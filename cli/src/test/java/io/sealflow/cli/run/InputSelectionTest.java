package io.sealflow.cli.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.protocol.control.ProducerRequests.InputHistory;
import io.sealflow.protocol.metadata.ProducerInputs;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.wire.RecordCodec;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class InputSelectionTest {
  private InputHistory history = new InputHistory(0, List.of(), false);
  private long nextSequence;

  @Test
  void growingDirectoryOutlivesTheInputsThatSentItsFiles() {
    int fileCount = 3 * ProducerInputs.MAX_INPUT_COUNT;
    for (int count = 1; count <= fileCount; count++) {
      assertThat(sendDirectory(count, true)).containsExactly(Path.of("" + count));
    }

    assertThat(history.inputs())
        .flatMap(input -> input.files().skipped())
        .hasSizeLessThan(2 * fileCount);
  }

  @Test
  void interruptedInputIsContinuedWithoutTheFilesThatItSkipped() {
    sendDirectory(1, true);
    sendDirectory(2, false);

    assertThat(selectDirectory(3).skipSentFiles(history.inputs(), 1L).getSentPaths())
        .containsExactly(Path.of("2"), Path.of("3"));
    assertThatThrownBy(() -> selectDirectory(3).checkNotInterrupted(history.inputs()))
        .hasMessageContaining("interrupted input from sequence number 1");
  }

  @Test
  void continuationSkipsOnlyTheFilesOfEarlierInputsThatItHasNotSent() {
    var inputs =
        List.of(
            createInput(0, true, 1L, 2L),
            createInput(10, false, 2L, 3L),
            createInput(20, true, 4L));

    assertThat(selectDirectory(4).skipSentFiles(inputs, 10L).getSentPaths())
        .containsExactly(Path.of("2"), Path.of("3"), Path.of("4"));
    assertThat(selectDirectory(4).skipSentFiles(inputs, 0L).getSentPaths()).hasSize(4);
  }

  @Test
  void continuationOfAnEarlierReleaseSkipsFilesOnlyIfItsSingleFileIsSelected() {
    var complete = new ProducerInputs.Input(1L, 0, true, 0, List.of(), null);
    var directory = new ProducerInputs.Input(99L, 10, false, 0, List.of(), null);
    var singleFile = new ProducerInputs.Input(2L, 10, false, 0, List.of(), null);

    assertThat(selectDirectory(2).skipSentFiles(List.of(complete, directory), 10L).getSentPaths())
        .containsExactly(Path.of("1"), Path.of("2"));
    assertThat(selectDirectory(2).skipSentFiles(List.of(complete, singleFile), 10L).getSentPaths())
        .containsExactly(Path.of("2"));
  }

  @Test
  void linkedFileIsSentOnceUnlessTheRepeatedInputHasSentItTwice() {
    var all =
        new InputSelection(
            List.of(Path.of("day"), Path.of("latest")),
            new InputFiles.Fingerprints(100, List.of(1L, 1L)),
            Set.of());

    InputSelection selection = all.skipSentFiles(List.of(), null);

    assertThat(selection.getSentPaths()).containsExactly(Path.of("day"));
    assertThat(selection.getFileSet().sent()).containsExactly(1L);
    assertThat(all.skipSentFiles(List.of(createInput(0, false, 1L)), null).getSentPaths())
        .hasSize(1);
    assertThat(all.skipSentFiles(List.of(createInput(0, false, 1L, 1L)), null).getSentPaths())
        .hasSize(2);
  }

  private static ProducerInputs.Input createInput(
      long firstSequence, boolean isComplete, Long... sentFiles) {
    return new ProducerInputs.Input(
        100 + firstSequence,
        firstSequence,
        isComplete,
        0,
        List.of(),
        new ProducerInputs.FileSet(List.of(sentFiles), List.of(), false));
  }

  @Test
  void commandThatSavesNothingKeepsItsSkippedFilesInAFullHistory() {
    int fileCount = ProducerInputs.MAX_INPUT_COUNT;
    history =
        new InputHistory(
            0,
            LongStream.range(0, fileCount)
                .mapToObj(index -> createInput(index, true, index + 1))
                .toList(),
            false);
    var codec = RecordCodec.of(InputHistory.class);
    var attempt = new ProducerInputs.Attempt(fileCount, SealMap.EMPTY, null);

    for (int count : List.of(fileCount, fileCount, 1, 0, fileCount)) {
      var numbering =
          new InputNumbering(
              history, fileCount, changed -> history = codec.decode(codec.encode(changed)));
      InputSelection selection = selectDirectory(count).skipSentFiles(numbering.getInputs(), null);
      assertThat(selection.getSentPaths()).isEmpty();
      numbering.completeInput(
          numbering.beginInput(
              selection.getFingerprint(), selection.getFileSet(), fileCount, 0, attempt));
    }
  }

  @Test
  void inputOfAnEarlierReleaseIsFoundByItsAlias() {
    var stored = new ProducerInputs.Input(7L, 0, true, 0, List.of(), null);
    var selection =
        new InputSelection(
            List.of(Path.of("1"), Path.of("2")),
            new InputFiles.Fingerprints(3, List.of(1L, 2L), Map.of(7L, 1L)),
            Set.of());

    var migrated = selection.migrateFingerprints(new InputHistory(1, List.of(stored), false));

    assertThat(selection.skipSentFiles(migrated.inputs(), null).getSentPaths())
        .containsExactly(Path.of("2"));
  }

  @Test
  void refusesMoreFilesThanItCanRemember() {
    assertThatThrownBy(() -> sendDirectory(InputSelection.MAX_FILE_COUNT + 1, true))
        .hasMessageContaining("--new-input");
  }

  private static InputSelection selectDirectory(int fileCount) {
    List<Long> files = LongStream.rangeClosed(1, fileCount).boxed().toList();
    return new InputSelection(
        files.stream().map(file -> Path.of("" + file)).toList(),
        new InputFiles.Fingerprints(-fileCount, files),
        Set.of());
  }

  private List<Path> sendDirectory(int fileCount, boolean isComplete) {
    var numbering = new InputNumbering(history, nextSequence, changed -> history = changed);
    InputSelection selection =
        selectDirectory(fileCount).skipSentFiles(numbering.getInputs(), null);
    var attempt = new ProducerInputs.Attempt(nextSequence, SealMap.EMPTY, null);
    var input =
        numbering.beginInput(
            selection.getFingerprint(), selection.getFileSet(), nextSequence++, 0, attempt);
    if (isComplete) {
      numbering.completeInput(input);
    }
    return selection.getSentPaths();
  }
}
