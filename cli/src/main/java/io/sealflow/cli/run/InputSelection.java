package io.sealflow.cli.run;

import io.sealflow.protocol.metadata.ProducerInputs.FileSet;
import io.sealflow.protocol.metadata.ProducerInputs.Input;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The files of a command, and which of them it sends.
 *
 * @param fingerprints null for a stream
 * @param skipped the fingerprints of the files that other inputs have sent
 */
public record InputSelection(
    List<Path> paths, InputFiles.@Nullable Fingerprints fingerprints, Set<Long> skipped) {
  static final int MAX_FILE_COUNT = 1 << 15;

  public static InputSelection selectAll(List<Path> paths) throws IOException {
    return new InputSelection(paths, InputFiles.computeFingerprints(paths), Set.of());
  }

  /** Identifies all files together, including the skipped ones. */
  public @Nullable Long getFingerprint() {
    return fingerprints == null ? null : fingerprints.combined();
  }

  public List<Path> getSentPaths() {
    return IntStream.range(0, paths.size())
        .filter(index -> fingerprints == null || !skipped.contains(fingerprints.files().get(index)))
        .mapToObj(paths::get)
        .toList();
  }

  /** Returns null for a stream, and for more files than a history holds. */
  public @Nullable FileSet getFileSet() {
    return fingerprints == null || paths.size() > MAX_FILE_COUNT
        ? null
        : new FileSet(
            filterFiles(file -> !skipped.contains(file)), filterFiles(skipped::contains), false);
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
            : skipFiles(Predicate.not(Set.copyOf(input.files().sent())::contains));
      }
    }
    if (firstSequence == null) {
      return skipCompleteFiles(inputs);
    }
    return candidates.isEmpty()
        ? this
        : skipFiles(Set.copyOf(getFiles(candidates.getFirst()).skipped())::contains);
  }

  private InputSelection skipCompleteFiles(List<Input> inputs) {
    if (paths.size() > MAX_FILE_COUNT) {
      throw new IllegalArgumentException(
          "the input has %,d files, and only %,d can be recognized in a later command. Send fewer, or pass --new-input"
              .formatted(paths.size(), MAX_FILE_COUNT));
    }
    Set<Long> complete = new HashSet<>();
    for (Input input : inputs) {
      complete.addAll(getFiles(input).skipped());
      if (input.isComplete()) {
        complete.addAll(getFiles(input).sent());
      }
    }
    return skipFiles(complete::contains);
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

  private InputSelection skipFiles(Predicate<Long> isSkipped) {
    return new InputSelection(paths, fingerprints, Set.copyOf(filterFiles(isSkipped)));
  }

  private List<Long> filterFiles(Predicate<Long> filter) {
    return fingerprints == null ? List.of() : fingerprints.files().stream().filter(filter).toList();
  }
}
