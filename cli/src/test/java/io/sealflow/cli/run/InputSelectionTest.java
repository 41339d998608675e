package io.sealflow.cli.run;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.cli.run.InputSender.LastRecord;
import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.model.text.InputSchema;
import io.sealflow.protocol.control.ProducerRequests.InputHistory;
import io.sealflow.protocol.metadata.ProducerInputs;
import io.sealflow.protocol.metadata.ProducerInputs.Attempt;
import io.sealflow.protocol.metadata.ProducerInputs.FileSet;
import io.sealflow.protocol.metadata.ProducerInputs.Input;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.wire.RecordCodec;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the decisions of {@code produce} on real files, with a list in place of the log. */
class InputSelectionTest {
  private static final RecordCodec<InputHistory> CODEC = RecordCodec.of(InputHistory.class);
  private static final InputSchema SCHEMA =
      InputSchema.of(Schema.of(Field.of("id", FieldType.INT64)));
  private static final int ALL_LINES = Integer.MAX_VALUE;

  @TempDir Path directory;
  private InputHistory history = new InputHistory(0, List.of(), false);
  private boolean acceptsUnknownFiles;
  private final List<String> savedLines = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void filesThatGrowAndMoveBetweenInterruptedCommandsSaveEachLineOnce(long seed)
      throws IOException {
    Random random = new Random(seed);
    int lineCount = 0;
    for (int step = 0; step < 400; step++) {
      Path file = directory.resolve("log-" + random.nextInt(4 + step / 20));
      Path other = directory.resolve("log-" + random.nextInt(30));
      int action = Files.exists(file) ? random.nextInt(8) : 0;
      if (action < 4) {
        Files.writeString(
            file, lineCount++ + (random.nextBoolean() ? "\n" : "\r\n"), CREATE, APPEND);
      } else if (action < 6) {
        sendDirectory(null, random.nextBoolean() ? ALL_LINES : random.nextInt(4));
      } else if (!Files.exists(other)) {
        Files.move(file, other);
      }
    }
    sendDirectory(null, ALL_LINES);

    assertThat(savedLines.stream().map(Integer::valueOf).sorted())
        .isEqualTo(IntStream.range(0, lineCount).boxed().toList());
  }

  @Test
  void logCanRotateOnceALongerInputHasFinishedTheInterruptedOne() throws IOException {
    Path log = writeFile("log", "1\n2\n");
    sendDirectory(null, 1);
    Files.writeString(log, "3\n", APPEND);
    sendDirectory(0L, ALL_LINES);

    for (int line = 4; line <= 5; line++) {
      Files.move(log, log.resolveSibling("log." + line));
      writeFile("log", line + "\n");
      sendDirectory(null, ALL_LINES);
    }

    assertThat(savedLines).containsExactly("1", "2", "3", "4", "5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1\n3\n4\n", "1\n", "", "0\n1\n2", "1\n23\n"})
  void otherChangeOfAKnownPathIsRefused(String changedText) throws IOException {
    sendFiles(writeFile("a", "1\n2"));
    Path file = writeFile("a", changedText);

    assertThatThrownBy(() -> sendFiles(file))
        .hasMessageContainingAll(file.toString(), "--new-input");
  }

  @Test
  void rotationMayOverwriteAKnownFile() throws IOException {
    Path rotated = writeFile("log.1", "1\n");
    sendFiles(rotated, writeFile("log", "2\n"));
    Files.move(writeFile("log", "2\n3\n"), rotated, StandardCopyOption.REPLACE_EXISTING);
    Path current = writeFile("log", "4\n");

    assertThatThrownBy(() -> sendFiles(current)).hasMessageContaining("has changed");
    sendFiles(rotated, current);

    assertThat(savedLines).containsExactly("1", "2", "3", "4");
  }

  @Test
  void newFileThatStartsLikeADeletedOneIsRefused() throws IOException {
    Path deleted = writeFile("a", "1\n");
    Path added = writeFile("b", "1\n2\n");
    sendFiles(deleted);
    Files.delete(deleted);

    assertThatThrownBy(() -> sendFiles(added))
        .hasMessageContainingAll("may be a copy", "--new-input");
  }

  @Test
  void copyOfATruncatedFileContinuesIt() throws IOException {
    sendFiles(writeFile("log", "1\n"));

    sendFiles(writeFile("log.1", "1\n2\n"), writeFile("log", "3\n"));

    assertThat(savedLines).containsExactly("1", "2", "3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"moved", "moved back", "linked"})
  void editIsRefusedAfterTheFileHasHadAnotherPath(String change) throws IOException {
    Path file = writeFile("a", "1\n2\n");
    Path other = directory.resolve("b");
    sendFiles(file);
    switch (change) {
      case "moved" -> Files.writeString(Files.move(file, other), "2\n");
      case "moved back" -> {
        sendFiles(Files.move(file, other));
        sendFiles(Files.move(other, file));
      }
      default -> sendFiles(Files.createLink(other, file));
    }
    Path edited =
        Files.exists(file)
            ? Files.move(writeFile("c", "2\n"), file, StandardCopyOption.REPLACE_EXISTING)
            : other;

    assertThatThrownBy(() -> sendFiles(edited)).hasMessageContaining("has changed");
  }

  @Test
  void linksAreOneFileAndACopyIsAnother() throws IOException {
    Path file = writeFile("a", "1\n");
    Path hardLink = Files.createLink(directory.resolve("b"), file);
    sendFiles(file, hardLink, Files.createSymbolicLink(directory.resolve("c"), file));
    sendFiles(hardLink);
    sendFiles(file);
    assertThat(savedLines).hasSize(1);

    sendFiles(Files.copy(hardLink, directory.resolve("d")));
    Files.delete(file);
    sendFiles(hardLink);

    assertThat(savedLines).hasSize(2);
  }

  @Test
  void inputThatHasSentAFileTwiceKeepsItsNumbers() throws IOException {
    Path file = writeFile("a", "1\n2\n");
    Path link = Files.createLink(directory.resolve("b"), file);
    sendSelection(createNumbering(), new InputSelector(List.of(file, link)).selectAll(), 0, 1);
    sendDirectory(null, 3);
    writeFile("c", "3\n");

    sendDirectory(0L, ALL_LINES);

    assertThat(savedLines).containsExactly("1", "2", "1", "2", "3");
  }

  @Test
  void filesOutliveTheInputsThatSentThem() throws IOException {
    int fileCount = ProducerInputs.MAX_INPUT_COUNT + 10;
    for (int index = 0; index < fileCount; index++) {
      sendFiles(writeFile("file-" + index, index + "\n"));
    }

    sendDirectory(null, ALL_LINES);
    sendFiles(directory.resolve("file-0"));
    sendDirectory(null, ALL_LINES);

    assertThat(savedLines).hasSize(fileCount);
  }

  @Test
  void fileThatMayHaveBeenForgottenIsRefused() throws IOException {
    Path oldest =
        Files.setLastModifiedTime(writeFile("oldest", "first\n"), FileTime.fromMillis(1000));
    sendFiles(oldest);
    Path[] files = new Path[8000];
    for (int index = 0; index < files.length; index++) {
      files[index] =
          Files.setLastModifiedTime(
              writeFile("x".repeat(245) + index, index + "\n"), FileTime.fromMillis(2000 + index));
    }
    sendFiles(files);
    Path recent = writeFile("recent", "last\n");

    assertThatThrownBy(() -> sendFiles(oldest, recent))
        .hasMessageContainingAll("no longer remembers", "--new-input");
    sendFiles(files[files.length - 1], recent);

    assertThat(savedLines).hasSize(files.length + 2);
  }

  @Test
  void continuationSkipsWhatTheInterruptedInputSkipped() throws IOException {
    sendFiles(writeFile("a", "1\n"), writeFile("b", "2\n"));
    writeFile("b", "2\n3\nmistake\n");
    sendDirectory(null, 1);
    writeFile("b", "2\n3\n4\n");
    assertThatThrownBy(() -> sendDirectory(null, ALL_LINES))
        .hasMessageContaining("--first-sequence 2");

    sendDirectory(2L, ALL_LINES);
    sendFiles(writeFile("b", "2\n3\n4\n5\n"));

    assertThat(savedLines).containsExactly("1", "2", "3", "4", "5");
  }

  @Test
  void continuationSkipsNoLinesOfAnotherFileAtTheSamePath() throws IOException {
    sendFiles(writeFile("log", "1\n2\n"));
    sendInterruptedFiles(1, writeFile("log", "1\n2\n3\nmistake\n"));
    Path rotated = Files.move(writeFile("log", "1\n2\n3\n4\n"), directory.resolve("log.1"));
    Path current = writeFile("log", "5\n");

    assertThatThrownBy(() -> runCommand(List.of(current), 2L, ALL_LINES))
        .hasMessageContaining("name it too");
    assertThatThrownBy(() -> sendDirectory(2L, ALL_LINES))
        .hasMessageContaining("starts with " + rotated);
    runCommand(List.of(rotated, current), 2L, ALL_LINES);
    sendDirectory(null, ALL_LINES);

    assertThat(savedLines).containsExactly("1", "2", "3", "4", "5");
  }

  @Test
  void continuationOfACompleteInputRefusesAFileWithOnlySkippedLines() throws IOException {
    sendFiles(writeFile("log", "1\n2\n"));
    sendFiles(writeFile("log", "1\n2\n3\n"));
    writeFile("log", "4\n");

    assertThatThrownBy(() -> sendDirectory(2L, ALL_LINES)).hasMessageContaining("first 2 lines");
    writeFile("log", "1\n2\n3\n4\n");
    sendDirectory(2L, ALL_LINES);

    assertThat(savedLines).containsExactly("1", "2", "3", "4");
  }

  @Test
  void continuationSkipsAKnownFileThatHasMovedToOneOfItsPaths() throws IOException {
    Path known = writeFile("known", "1\n");
    sendFiles(known);
    sendInterruptedFiles(1, writeFile("a", "2\n"), writeFile("b", "mistake\n"));
    Files.move(known, directory.resolve("b"), StandardCopyOption.REPLACE_EXISTING);

    sendDirectory(1L, ALL_LINES);

    assertThat(savedLines).containsExactly("1", "2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"sent", "edited", "linked", "later part"})
  void deletedFragmentIsNotFoundInAnUnrelatedFile(String unrelatedKind) throws IOException {
    Path unrelated = writeFile("a", "100\n101\n");
    Path fragment = writeFile("c", "10");
    if (unrelatedKind.equals("later part")) {
      sendInterruptedFiles(1, writeFile("b", "2\n"), fragment, unrelated);
    } else {
      sendFiles(unrelated);
      sendInterruptedFiles(1, writeFile("b", "2\n"), fragment);
    }
    if (unrelatedKind.equals("edited")) {
      writeFile("a", "100\n102\n");
    } else if (unrelatedKind.equals("linked")) {
      Files.createLink(directory.resolve("d"), unrelated);
    }
    Files.delete(fragment);

    assertThat(findInterruptedLines()).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"sep=,\nid\n\"1", "id\n\n\"1", "id\n\"1\n"})
  void fragmentOfSeveralLinesIsNotFoundInAnEditedFile(String text) throws IOException {
    sendFiles(writeFile("a", text + "0\"\n"));
    sendInterruptedFiles(1, writeFile("b", "2\n"), writeFile("c", text));
    writeFile("a", text + "1\"\n");
    Files.delete(directory.resolve("c"));

    assertThat(findInterruptedLines()).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void headerOnlyPartLeavesItsPathToARotatedFile(boolean isDeleted) throws IOException {
    Path log = writeFile("log", "id\n1\n2\n");
    Path rotated = writeFile("log.1", "id\n");
    sendInterruptedFiles(2, log, rotated);
    if (!isDeleted) {
      Files.move(rotated, directory.resolve("log.2"));
    }
    Files.move(log, rotated, StandardCopyOption.REPLACE_EXISTING);

    assertThat(findInterruptedLines().parts())
        .hasSize(isDeleted ? 1 : 2)
        .first()
        .extracting(InputSelection.Part::path)
        .isEqualTo(rotated);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,text\n1,24\" monitor\n2,x\n",
        "id,text\n1,24\" monitor\n2,\"x",
        "id,text\n1,sep=\n",
        "{\"id\": 1, \"text\": \"\\\"\"}\n{\"id\": 2}\n"
      })
  void partWithACompleteRecordIsFoundAfterItHasOverwrittenAKnownFile(String text)
      throws IOException {
    Path rotated = writeFile("log.1", "0\n");
    sendFiles(rotated);
    sendInterruptedFiles(1, writeFile("log", text));
    Files.move(writeFile("log", text + "3\n"), rotated, StandardCopyOption.REPLACE_EXISTING);

    assertThat(findInterruptedLines()).isNotNull();
  }

  @Test
  void fileOfAnAbandonedInputIsRefusedUnderAnyName() throws IOException {
    Path file = writeFile("a", "1\n2\n");
    sendDirectory(null, 1);
    sendSelection(
        createNumbering(),
        new InputSelector(List.of(writeFile("b", "3\n"))).selectAll(),
        1,
        ALL_LINES);
    Files.writeString(Files.move(file, directory.resolve("c")), "4\n", APPEND);

    assertThatThrownBy(() -> sendDirectory(null, ALL_LINES))
        .hasMessageContaining("interrupted input from sequence number 0");
  }

  @Test
  void fileOfAnEarlierReleaseIsRecognizedAfterItHasGrown() throws IOException {
    long grown = FileSummary.summarizeFile(writeFile("a", "1\n")).getFingerprint();
    long skipped = FileSummary.summarizeFile(writeFile("b", "2")).getFingerprint();
    setLegacyHistory(
        2, new Input(7L, 1, true, 0, List.of(), decodeReleasedFileSet(grown, skipped)));

    sendFiles(writeFile("a", "1\n3\n"), writeFile("b", "2\n4\n"));

    assertThat(savedLines).containsExactly("1", "2", "3", "4");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuationOfAnEarlierReleaseSkipsFilesOnlyIfItsSingleFileIsSelected(boolean isSingleFile)
      throws IOException {
    long complete = FileSummary.summarizeFile(writeFile("a", "1\n")).getFingerprint();
    long interrupted = FileSummary.summarizeFile(writeFile("b", "2\n3\n")).getFingerprint();
    setLegacyHistory(
        2,
        new Input(complete, 0, true, 0, List.of()),
        new Input(isSingleFile ? interrupted : 99, 1, false, 0, List.of()));

    InputSelection selection =
        new InputSelector(InputFiles.listFiles(directory))
            .selectUnsent(createNumbering(), 1L, SCHEMA);

    assertThat(selection.getFileCount()).isEqualTo(isSingleFile ? 1 : 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"moved", "edited", "replaced"})
  void unknownFileIsRefusedWhileAFileOfAnEarlierReleaseIsMissing(String change) throws IOException {
    Path sent = writeFile("a", "1\n2\n");
    setLegacyHistory(
        2, new Input(FileSummary.summarizeFile(sent).getFingerprint(), 0, true, 0, List.of()));
    Path changed =
        switch (change) {
          case "moved" -> Files.move(sent, directory.resolve("b"));
          case "edited" -> writeFile("a", "0\n2\n");
          default ->
              Files.move(writeFile("b", "0\n2\n"), sent, StandardCopyOption.REPLACE_EXISTING);
        };

    assertThatThrownBy(() -> sendFiles(changed))
        .hasMessageContainingAll(changed.toString(), "--accept-unknown-files");

    acceptsUnknownFiles = true;
    sendFiles(writeFile("c", "3\n"));
    acceptsUnknownFiles = false;
    sendFiles(writeFile("d", "4\n"));
    assertThat(savedLines).containsExactly("1", "2", "3", "4");
  }

  @Test
  void inputOfAnEarlierReleaseIsFoundByItsAlias() throws IOException {
    Path file = Files.writeString(Path.of(URI.create(directory.toUri() + "M%FCller")), "1\n");
    long alias = FileSummary.computeLocaleFingerprint(List.of(FileSummary.summarizeFile(file)));
    setLegacyHistory(1, new Input(alias, 0, true, 0, List.of()));

    sendFiles(file, writeFile("b", "2\n"));

    assertThat(savedLines).containsExactly("1", "2");
  }

  @Test
  void growthIsFoundInAnyHashedPart() throws IOException {
    String line = "x".repeat((1 << 20) - 1) + "\n";
    for (int lineCount : List.of(7, 8, 9, 17)) {
      sendFiles(writeFile("a", line.repeat(lineCount)));
      assertThat(savedLines.size()).isEqualTo(lineCount);
    }
  }

  @Test
  void refusesMoreFilesThanItCanRemember() throws IOException {
    List<Path> paths = Collections.nCopies(InputSelection.MAX_FILE_COUNT + 1, writeFile("a", ""));

    assertThatThrownBy(() -> runCommand(paths, null, ALL_LINES))
        .hasMessageContaining("--new-input");
  }

  private static FileSet decodeReleasedFileSet(long sent, long skipped) {
    RecordCodec<FileSet> codec = RecordCodec.of(FileSet.class);
    byte[] bytes =
        codec.encode(new FileSet(List.of(sent), List.of(skipped), false, true, List.of()));
    return codec.decode(new WireReader(bytes), 3);
  }

  private Path writeFile(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }

  private void setLegacyHistory(int lineCount, Input... inputs) {
    IntStream.rangeClosed(1, lineCount).forEach(line -> savedLines.add("" + line));
    history = new InputHistory(1, List.of(inputs), false);
  }

  private InputNumbering createNumbering() {
    return new InputNumbering(
        history, savedLines.size(), changed -> history = CODEC.decode(CODEC.encode(changed)));
  }

  private void sendFiles(Path... files) throws IOException {
    runCommand(List.of(files), null, ALL_LINES);
  }

  private InputSelection findInterruptedLines() throws IOException {
    InputNumbering numbering = createNumbering();
    return new InputSelector(InputFiles.listFiles(directory))
        .findLinesOf(numbering.findResumableInput(), numbering, SCHEMA);
  }

  private void sendInterruptedFiles(int lineCount, Path... files) throws IOException {
    runCommand(List.of(files), null, lineCount);
  }

  private void sendDirectory(Long firstSequence, int maxLineCount) throws IOException {
    runCommand(InputFiles.listFiles(directory), firstSequence, maxLineCount);
  }

  private void runCommand(List<Path> files, Long firstSequence, int maxLineCount)
      throws IOException {
    InputSelector selector = new InputSelector(files);
    history = selector.migrateFingerprints(history);
    InputNumbering numbering = createNumbering();
    if (acceptsUnknownFiles) {
      numbering.acceptUnknownFiles();
    }
    Input interrupted = firstSequence == null ? numbering.findResumableInput() : null;
    InputSelection rest =
        interrupted == null ? null : selector.findLinesOf(interrupted, numbering, SCHEMA);
    if (rest == null || sendSelection(numbering, rest, interrupted.firstSequence(), maxLineCount)) {
      long sequence =
          firstSequence != null
              ? firstSequence
              : numbering.findFirstSequence(selector.selectAll().fingerprint(), savedLines.size());
      sendSelection(
          numbering,
          selector.selectUnsent(numbering, firstSequence, SCHEMA),
          sequence,
          maxLineCount);
    }
  }

  /** Returns false if the input is interrupted, after {@code maxLineCount} lines. */
  private boolean sendSelection(
      InputNumbering numbering, InputSelection selection, long firstSequence, int maxLineCount)
      throws IOException {
    Attempt attempt = new Attempt(savedLines.size(), SealMap.EMPTY, null);
    Input input =
        numbering.beginInput(
            selection.fingerprint(), selection.getFileSet(), firstSequence, 0, attempt);
    int sequence = (int) firstSequence;
    for (InputSelection.Part part : selection.parts()) {
      try (var stream = part.openStream(false)) {
        for (String line :
            new String(stream.readAllBytes()).lines().skip(part.skippedLineCount()).toList()) {
          if (sequence - firstSequence == maxLineCount) {
            return false;
          }
          if (sequence == savedLines.size()) {
            savedLines.add(line);
          }
          assertThat(line).as("a retry").isEqualTo(savedLines.get(sequence++));
        }
      }
    }
    numbering.recordFiles(
        input,
        selection,
        Collections.nCopies(selection.getFileCount(), LastRecord.VALID),
        savedLines.size());
    numbering.forgetFinishedInputs(input, selection, savedLines.size());
    numbering.completeInput(input);
    return true;
  }
}
