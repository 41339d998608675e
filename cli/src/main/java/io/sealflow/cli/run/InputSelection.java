package io.sealflow.cli.run;

import io.sealflow.protocol.control.ProducerRequests.InputHistory;
import io.sealflow.protocol.metadata.ProducerInputs.FileSet;
import io.sealflow.protocol.metadata.ProducerInputs.Input;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The files of a command, and which of them it sends.
 *
 * @param fingerprints null for a stream
 * @param skipped the fingerprints of the files that other inputs have sent
 * @param skipsDuplicates whether a file that several of {@code paths} name is sent only once
 */
public record InputSelection(
    List<Path> paths,
    InputFiles.@Nullable Fingerprints fingerprints,
    Set<Long> skipped,
    boolean skipsDuplicates) {
  static final int MAX_FILE_COUNT = 1 << 15;

  InputSelection(
      List<Path> paths, InputFiles.@Nullable Fingerprints fingerprints, Set<Long> skipped) {
    this(paths, fingerprints, skipped, false);
  }

  public static InputSelection selectAll(List<Path> paths) throws IOException {
    return new InputSelection(paths, InputFiles.computeFingerprints(paths), Set.of());
  }

  /** Identifies all files together, including the skipped ones. */
  public @Nullable Long getFingerprint() {
    return fingerprints == null ? null : fingerprints.combined();
  }

  /** Replaces the fingerprints that an earlier release has stored for these files. */
  public InputHistory migrateFingerprints(InputHistory history) {
    return new InputHistory(
        history.revision(),
        history.inputs().stream().map(this::migrateFingerprint).toList(),
        history.isResumable());
  }

  private Input migrateFingerprint(Input input) {
    Long stored = input.fingerprint();
    return fingerprints == null || stored == null
        ? input
        : new Input(
            fingerprints.aliases().getOrDefault(stored, stored),
            input.firstSequence(),
            input.isComplete(),
            input.startMillis(),
            input.attempts(),
            input.files(),
            input.endSequence());
  }

  public List<Path> getSentPaths() {
    if (fingerprints == null) {
      return paths;
    }
    Set<Long> seen = new HashSet<>();
    List<Path> sentPaths = new ArrayList<>();
    for (int index = 0; index < paths.size(); index++) {
      Long file = fingerprints.files().get(index);
      if (!skipped.contains(file) && (seen.add(file) || !skipsDuplicates)) {
        sentPaths.add(paths.get(index));
      }
    }
    return sentPaths;
  }

  /** Opens a selected {@code path}. Reading fails where a file differs from its fingerprint. */
  InputStream openFile(Path path) throws IOException {
    InputFiles.FileSummary summary = findSummary(path);
    return summary == null ? InputFiles.openFile(path) : new VerifiedFileStream(path, summary);
  }

  private InputFiles.@Nullable FileSummary findSummary(Path path) {
    return fingerprints == null ? null : fingerprints.summaries().get(path);
  }

  /** Returns why some of {@code paths} are not sent, as the predicate of a sentence. */
  public String describeSkippedFiles() {
    if (skipped.isEmpty()) {
      return "are named twice";
    }
    return groupHardLinks().isEmpty() ? "were sent before" : "were sent before or are named twice";
  }

  /** Returns the fingerprints of the skipped hard links whose file this selection sends. */
  public List<Long> findLinksToSentFiles() {
    return groupHardLinks().stream()
        .filter(links -> !skipped.containsAll(links))
        .flatMap(Set::stream)
        .filter(skipped::contains)
        .toList();
  }

  /** Returns null for a stream, and for more files than a history holds. */
  public @Nullable FileSet getFileSet() {
    List<Long> sent = filterFiles(file -> !skipped.contains(file));
    // A stored skip means that the file is complete, which a link to a sent file is not yet.
    Set<Long> complete = new HashSet<>(skipped);
    findLinksToSentFiles().forEach(complete::remove);
    return fingerprints == null || paths.size() > MAX_FILE_COUNT
        ? null
        : new FileSet(
            skipsDuplicates ? sent.stream().distinct().toList() : sent,
            filterFiles(complete::contains),
            false);
  }

  /**
   * Skips the files that other {@code inputs} have sent. A repetition or continuation of an input
   * skips the same files as that input, so that its lines keep their numbers.
   *
   * @param firstSequence the value of {@code --first-sequence}
   */
  public InputSelection skipSentFiles(List<Input> inputs, @Nullable Long firstSequence) {
    if (fingerprints == null) {
      return this;
    }
    List<Input> candidates =
        inputs.reversed().stream()
            .filter(input -> firstSequence == null || firstSequence == input.firstSequence())
            .toList();
    for (Input input : candidates) {
      if (Objects.equals(input.fingerprint(), getFingerprint())) {
        return input.files() == null
            ? this
            : skipFiles(
                Predicate.not(Set.copyOf(input.files().sent())::contains),
                !mayHaveDuplicates(input));
      }
    }
    if (firstSequence == null) {
      return skipCompleteFiles(inputs);
    }
    if (candidates.isEmpty() || hasUnknownFiles(candidates.getFirst())) {
      return this;
    }
    Set<Long> complete =
        findCompleteFiles(
            inputs.subList(0, inputs.indexOf(candidates.getFirst()) + 1).stream()
                .filter(input -> input.firstSequence() <= firstSequence)
                .toList());
    candidates.forEach(input -> getFiles(input).sent().forEach(complete::remove));
    if (candidates.getFirst().files() != null
        && !getFiles(candidates.getFirst()).isFromEarlierRelease()) {
      addHardLinks(complete, Set.copyOf(getFiles(candidates.getFirst()).sent()));
    }
    return skipFiles(complete::contains, !mayHaveDuplicates(candidates.getFirst()));
  }

  /**
   * Whether {@code input} has no file list, so it skipped nothing, and is no single selected file.
   */
  private boolean hasUnknownFiles(Input input) {
    return input.files() == null
        && input.fingerprint() != null
        && filterFiles(file -> file.equals(input.fingerprint())).isEmpty();
  }

  private static boolean mayHaveDuplicates(Input input) {
    return input.files() == null
        || Set.copyOf(input.files().sent()).size() < input.files().sent().size();
  }

  private InputSelection skipCompleteFiles(List<Input> inputs) {
    if (paths.size() > MAX_FILE_COUNT) {
      throw new IllegalArgumentException(
          "the input has %,d files, and only %,d can be recognized in a later command. Send fewer, or pass --new-input"
              .formatted(paths.size(), MAX_FILE_COUNT));
    }
    Set<Long> complete = findCompleteFiles(inputs);
    addHardLinks(complete, Set.of());
    return skipFiles(complete::contains, true);
  }

  /**
   * Adds to {@code skippedFiles} each link whose file another link covers. Those in {@code
   * numberedFiles} are still sent, so that all lines keep their numbers.
   */
  private void addHardLinks(Set<Long> skippedFiles, Set<Long> numberedFiles) {
    for (Set<Long> links : groupHardLinks()) {
      boolean isCovered =
          links.stream()
              .anyMatch(link -> skippedFiles.contains(link) || numberedFiles.contains(link));
      links.stream()
          .skip(isCovered ? 0 : 1)
          .filter(link -> !numberedFiles.contains(link))
          .forEach(skippedFiles::add);
    }
  }

  /** Returns the fingerprints of each file that has several real paths among {@code paths}. */
  private List<Set<Long>> groupHardLinks() {
    List<Long> files = filterFiles(_ -> true);
    Map<List<Object>, Set<Long>> linksByFile = new HashMap<>();
    for (int index = 0; index < files.size(); index++) {
      InputFiles.FileSummary summary = findSummary(paths.get(index));
      if (summary != null) {
        linksByFile
            .computeIfAbsent(
                List.of(summary.fileKey(), summary.partHashes()), _ -> new LinkedHashSet<>())
            .add(files.get(index));
      }
    }
    return linksByFile.values().stream().filter(links -> links.size() > 1).toList();
  }

  private static Set<Long> findCompleteFiles(List<Input> inputs) {
    Set<Long> complete = new HashSet<>();
    for (Input input : inputs) {
      complete.addAll(getFiles(input).skipped());
      if (input.isComplete()) {
        complete.addAll(getFiles(input).sent());
      }
    }
    return complete;
  }

  /** Throws if an interrupted one of {@code inputs} may have saved lines of a selected file. */
  public void checkNotInterrupted(List<Input> inputs) {
    Set<Long> selected = Set.copyOf(filterFiles(file -> !skipped.contains(file)));
    for (Input input : inputs) {
      if (!input.isComplete() && getFiles(input).sent().stream().anyMatch(selected::contains)) {
        throw new IllegalArgumentException(
            "some of these files belong to the interrupted input from sequence number %d. Pass --new-input to save every line"
                .formatted(input.firstSequence()));
      }
    }
  }

  /** Earlier releases stored no files, but an input of one file has that file's fingerprint. */
  private static FileSet getFiles(Input input) {
    return input.files() != null
        ? input.files()
        : new FileSet(
            input.fingerprint() == null ? List.of() : List.of(input.fingerprint()),
            List.of(),
            true);
  }

  private InputSelection skipFiles(Predicate<Long> isSkipped, boolean skipsRepeatedFiles) {
    return new InputSelection(
        paths, fingerprints, Set.copyOf(filterFiles(isSkipped)), skipsRepeatedFiles);
  }

  private List<Long> filterFiles(Predicate<Long> filter) {
    return fingerprints == null ? List.of() : fingerprints.files().stream().filter(filter).toList();
  }
}
