package io.sealflow.cli.run;

import io.sealflow.cli.run.InputSelection.Part;
import io.sealflow.model.text.InputSchema;
import io.sealflow.protocol.control.ProducerRequests.InputHistory;
import io.sealflow.protocol.metadata.ProducerInputs.Input;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decides, by a producer's history, which lines of a command's files it sends. */
public final class InputSelector {
  private final List<FileSummary> files = new ArrayList<>();
  private final InputSelection all;

  /** Hashes {@code paths}, unless one of them is a stream. */
  public InputSelector(List<Path> paths) throws IOException {
    boolean hasStream = paths.isEmpty();
    for (Path path : paths) {
      // Throws for a file that has vanished, which must not count as a stream.
      hasStream |= !Files.readAttributes(path, BasicFileAttributes.class).isRegularFile();
    }
    if (hasStream) {
      all = new InputSelection(null, paths.stream().map(path -> new Part(path, null, 0)).toList());
      return;
    }
    for (Path path : paths) {
      files.add(FileSummary.summarizeFile(path));
    }
    all =
        new InputSelection(
            FileSummary.computeFingerprint(files),
            files.stream().map(file -> new Part(file, 0)).toList());
  }

  public InputSelection selectAll() {
    return all;
  }

  /** Replaces the fingerprints that an earlier release has stored for these files. */
  public InputHistory migrateFingerprints(InputHistory history) {
    if (history.inputs().stream().noneMatch(Input::precedesKnownFiles)) {
      return history;
    }
    Map<Long, Long> aliases = new HashMap<>();
    aliases.put(FileSummary.computeLocaleFingerprint(files), FileSummary.computeFingerprint(files));
    files.forEach(
        file ->
            aliases.putIfAbsent(
                FileSummary.computeLocaleFingerprint(List.of(file)), file.getFingerprint()));
    List<Input> inputs =
        history.inputs().stream()
            .map(
                input ->
                    new Input(
                        aliases.getOrDefault(input.fingerprint(), input.fingerprint()),
                        input.firstSequence(),
                        input.isComplete(),
                        input.startMillis(),
                        input.attempts(),
                        input.files(),
                        input.endSequence()))
            .toList();
    return new InputHistory(
        history.revision(), inputs, history.isResumable(), history.knownFiles());
  }

  /**
   * Skips the lines that other inputs have sent. A repetition or continuation of an input skips the
   * same lines as that input, so that the others keep their numbers.
   *
   * @param firstSequence the value of {@code --first-sequence}
   * @throws IllegalArgumentException if a selected line may have been saved under another number
   */
  public InputSelection selectUnsent(
      InputNumbering numbering, @Nullable Long firstSequence, InputSchema schema)
      throws IOException {
    if (all.fingerprint() == null) {
      return all;
    }
    List<Input> candidates =
        numbering.getInputs().reversed().stream()
            .filter(input -> firstSequence == null || firstSequence == input.firstSequence())
            .toList();
    for (Input input : candidates) {
      if (Objects.equals(input.fingerprint(), all.fingerprint())) {
        new FileMatcher(numbering.getCatalog(), Long.MAX_VALUE, files).updateCatalog();
        return input.files() == null ? all : selectRepetition(input);
      }
    }
    if (firstSequence != null && (candidates.isEmpty() || hasUnknownFiles(candidates.getFirst()))) {
      return all;
    }
    if (firstSequence == null && files.size() > InputSelection.MAX_FILE_COUNT) {
      throw new IllegalArgumentException(
          "the input has %,d files, and only %,d can be recognized in a later command. Send fewer, or pass --new-input"
              .formatted(files.size(), InputSelection.MAX_FILE_COUNT));
    }
    return new InputSelection(
        all.fingerprint(), new UnsentLines(numbering, firstSequence, schema).selectParts(files));
  }

  /**
   * Returns the lines of {@code interrupted}, or null unless these files contain them all. They may
   * have grown or been renamed since.
   */
  public @Nullable InputSelection findLinesOf(
      Input interrupted, InputNumbering numbering, InputSchema schema) throws IOException {
    if (interrupted.getParts().isEmpty()) {
      return null;
    }
    FileMatcher matcher =
        new FileMatcher(numbering.getCatalog(), interrupted.firstSequence(), files);
    List<Part> parts =
        PartFinder.findParts(
            interrupted,
            files,
            new PartFinder(numbering, interrupted, matcher, files, schema)::mayBePart);
    if (parts == null) {
      return null;
    }
    matcher.updateCatalog();
    return new InputSelection(interrupted.fingerprint(), parts);
  }

  /** Returns {@code selection} with all of the file at {@code index}, or null if it had that. */
  public @Nullable InputSelection extendPart(InputSelection selection, int index) {
    List<Part> parts = new ArrayList<>(selection.parts());
    FileSummary prefix = parts.get(index).getFile();
    for (FileSummary file : files) {
      if (file.realPath().equals(prefix.realPath()) && file.size() > prefix.size()) {
        parts.set(index, new Part(file, parts.get(index).skippedLineCount()));
        return new InputSelection(
            FileSummary.computeFingerprint(parts.stream().map(Part::getFile).toList()), parts);
      }
    }
    return null;
  }

  private InputSelection selectRepetition(Input input) {
    Map<Long, FileSummary> filesByFingerprint = new HashMap<>();
    files.forEach(file -> filesByFingerprint.putIfAbsent(file.getFingerprint(), file));
    Map<Long, Long> skippedLineCounts = UnsentLines.getSkippedLineCounts(List.of(input));
    return new InputSelection(
        input.fingerprint(),
        input.getSentFingerprints().stream()
            .map(fingerprint -> Objects.requireNonNull(filesByFingerprint.get(fingerprint)))
            .map(file -> new Part(file, skippedLineCounts.getOrDefault(file.getPathHash(), 0L)))
            .toList());
  }

  /** Whether {@code input} has no file list, so it skipped nothing, and is none of these files. */
  private boolean hasUnknownFiles(Input input) {
    Long fingerprint = input.fingerprint();
    return input.files() == null
        && fingerprint != null
        && files.stream().noneMatch(file -> fingerprint == file.getFingerprint());
  }
}
