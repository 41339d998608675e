package io.sealflow.cli.run;

import io.sealflow.cli.run.InputSender.LastRecord;
import io.sealflow.protocol.control.ProducerRequests.InputHistory;
import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.metadata.KnownFiles;
import io.sealflow.protocol.metadata.ProducerInputs;
import io.sealflow.protocol.metadata.ProducerInputs.Attempt;
import io.sealflow.protocol.metadata.ProducerInputs.FilePart;
import io.sealflow.protocol.metadata.ProducerInputs.FileSet;
import io.sealflow.protocol.metadata.ProducerInputs.Input;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the sequence numbers of an input, so that sending it again is a retry. The controllers
 * store each choice before a record is sent.
 */
public final class InputNumbering {
  /** Bounds the history of a name that has sealed scattered keys through another interface. */
  private static final int MAX_INTERVAL_COUNT = 1 << 16;

  /** A stored part has the size of this many fingerprints. */
  private static final int PART_WEIGHT = 3;

  private static final int MAX_FILE_COUNT = (2 + PART_WEIGHT) * InputSelection.MAX_FILE_COUNT;

  private final List<Input> inputs;
  private final FileCatalog catalog;
  private final Consumer<InputHistory> store;
  private long revision;
  private boolean isResumable;

  /** The history without the present input; null if that must stay known in any case. */
  private @Nullable InputHistory previousHistory;

  /** Continues {@code history}, which was read after the present session was opened. */
  public InputNumbering(InputHistory history, long nextSequence, Consumer<InputHistory> store) {
    this.store = store;
    inputs = new ArrayList<>(history.inputs());
    revision = history.revision();
    catalog = new FileCatalog(history.knownFiles());
    if (history.knownFiles().equals(KnownFiles.EMPTY)
        && inputs.size() == ProducerInputs.MAX_INPUT_COUNT) {
      // An earlier release has forgotten inputs without a trace.
      catalog.forgetFilesUntil(getFirstStartMillis());
    }
    isResumable = history.isResumable();
    // An input that has saved nothing is as if it had not been sent.
    if (inputs.removeIf(input -> input.firstSequence() >= nextSequence)) {
      isResumable = false;
      retainSkippedFiles(history.inputs());
    }
  }

  /**
   * Adds an input without lines for the files that only removed inputs of release 25aab069 have
   * listed as skipped.
   */
  private void retainSkippedFiles(List<Input> storedInputs) {
    Set<Long> knownFiles = new HashSet<>(listSkippedFiles(inputs));
    List<Long> skipped = listSkippedFiles(storedInputs).stream().filter(knownFiles::add).toList();
    if (!skipped.isEmpty()) {
      inputs.add(
          new Input(
              null,
              ProducerState.NO_SEQUENCE,
              true,
              0,
              List.of(),
              new FileSet(List.of(), skipped, false, false, List.of())));
    }
  }

  private static List<Long> listSkippedFiles(List<Input> storedInputs) {
    return storedInputs.stream()
        .map(Input::files)
        .flatMap(files -> files == null ? Stream.empty() : files.skipped().stream())
        .toList();
  }

  /** Declares, with the next stored change, that no unknown file is one of an earlier release. */
  public void acceptUnknownFiles() {
    catalog.acceptUnknownFiles();
  }

  FileCatalog getCatalog() {
    return catalog;
  }

  /** Returns the interrupted input whose numbers no other events have followed, or null. */
  public @Nullable Input findResumableInput() {
    return isResumable && !inputs.isEmpty() && !inputs.getLast().isComplete()
        ? inputs.getLast()
        : null;
  }

  /** Returns the inputs that may have saved lines, oldest first. */
  public List<Input> getInputs() {
    return List.copyOf(inputs);
  }

  /**
   * Returns the first sequence number of the earlier input with {@code fingerprint}, or {@code
   * nextSequence}. Throws if an interruption makes that ambiguous.
   */
  public long findFirstSequence(@Nullable Long fingerprint, long nextSequence) {
    Input earlier =
        inputs.reversed().stream()
            .filter(input -> fingerprint != null && fingerprint.equals(input.fingerprint()))
            .findFirst()
            .orElse(null);
    if (earlier != null && (earlier.isComplete() || canResume(earlier))) {
      return earlier.firstSequence();
    }
    Input interrupted = earlier != null || inputs.isEmpty() ? earlier : inputs.getLast();
    if (interrupted == null || interrupted.isComplete()) {
      return nextSequence;
    }

    throw new IllegalArgumentException(
        canResume(interrupted)
            ? "the producer's previous input was interrupted after %d lines. If this input, apart from completely sent files, starts with the same lines, pass --first-sequence %d; otherwise pass --new-input, and name only files of which no line is saved"
                .formatted(nextSequence - interrupted.firstSequence(), interrupted.firstSequence())
            : "the producer's input from sequence number %d was interrupted, and the name has been used since, so it cannot be resumed. Pass --new-input to save every line of this input"
                .formatted(interrupted.firstSequence()));
  }

  /**
   * Stores that {@code attempt} is about to send an input, unless that has been sent completely
   * before. Returns the input with all its attempts.
   */
  public Input beginInput(
      @Nullable Long fingerprint,
      @Nullable FileSet files,
      long firstSequence,
      long nowMillis,
      Attempt attempt) {
    int index = findIndex(fingerprint, firstSequence);
    Input input = new Input(fingerprint, firstSequence, false, nowMillis, List.of(attempt), files);
    if (index < 0 || fingerprint == null) {
      // Other files with the same first number stay known, because their lines are saved.
      previousHistory = new InputHistory(revision, List.copyOf(inputs), isResumable);
      inputs.removeIf(
          other ->
              other.fingerprint() == null
                  && other.files() == null
                  && (other.isComplete() || other.firstSequence() == firstSequence));
      inputs.add(input);
      forgetOldInputs();
      isResumable = true;
    } else if (!inputs.get(index).isComplete() && !canResume(inputs.get(index))) {
      // Other events may have taken the numbers after the earlier attempts.
      inputs.set(index, input);
    } else {
      input =
          addAttempt(inputs.get(index), attempt)
              .withEndSequence(findEndSequence(index, attempt.firstSequence()));
      if (input.files() == null && files != null) {
        input =
            changeFiles(input, new FileSet(files.sent(), files.skipped(), true, false, List.of()));
      }
      inputs.set(index, input);
      if (!input.isComplete()) {
        previousHistory = new InputHistory(revision, List.copyOf(inputs.subList(0, index)), false);
      }
    }
    forgetOldAttempts();
    storeHistory();
    return input;
  }

  /**
   * Continues the resumable input with {@code selection}, which starts with all its lines, for the
   * next change of the history. The new input has its attempts, which determine the late lines. The
   * shorter input stays known, since its contents identify a file whose later lines are corrected.
   *
   * @param startMillis must let the same lines of those attempts advance the seal as before
   */
  public void extendInput(InputSelection selection, long startMillis) {
    Input input = Objects.requireNonNull(findResumableInput());
    int equalIndex = findIndex(selection.fingerprint(), input.firstSequence());
    if (equalIndex >= 0) {
      inputs.remove(equalIndex);
    }
    inputs.add(
        new Input(
            selection.fingerprint(),
            input.firstSequence(),
            false,
            startMillis,
            input.attempts(),
            selection.getFileSet()));
    forgetOldInputs();
  }

  /** Returns whether no other events than the lines of {@code input} have had their numbers. */
  public static boolean ownsSequences(InputHistory history, Input input) {
    return (input.isComplete()
            || (history.isResumable() && input.equals(history.inputs().getLast())))
        && !input.attempts().isEmpty()
        && input.attempts().getFirst().firstSequence() <= input.firstSequence();
  }

  /** Notes where the saved lines of {@code input} end, for the next change of the history. */
  public void recordEndSequence(Input input, long nextSequence) {
    int index = findIndex(input.fingerprint(), input.firstSequence());
    if (input.endSequence() == null) {
      inputs.set(index, inputs.get(index).withEndSequence(nextSequence));
    }
  }

  /**
   * Adds the files of {@code selection} to the catalog, for the change that completes {@code
   * input}. Ignores an input that has saved nothing, so that its files can be corrected.
   */
  public void recordFiles(
      Input input, InputSelection selection, List<LastRecord> lastRecords, long nextSequence) {
    for (int index = 0;
        index < lastRecords.size() && input.firstSequence() < nextSequence;
        index++) {
      InputSelection.Part part = selection.parts().get(index);
      FileSummary file = part.summary();
      boolean hasGrown = part.skippedLineCount() > 0;
      // A header, or the start of a first record, would be a prefix of unrelated files.
      if (file != null
          && (hasGrown || lastRecords.get(index) != LastRecord.ABSENT)
          && (!input.isComplete()
              || (input.precedesKnownFiles() && catalog.findEntry(file) == null))) {
        catalog.addFile(
            file, hasGrown, input.firstSequence(), lastRecords.get(index) == LastRecord.INVALID);
      }
    }
  }

  /**
   * Forgets the earlier interrupted inputs whose lines are all in {@code selection}, for the change
   * that completes {@code input}. The catalog then knows their files, and their paths are free for
   * new ones.
   */
  public void forgetFinishedInputs(Input input, InputSelection selection, long nextSequence) {
    if (selection.fingerprint() == null || input.firstSequence() >= nextSequence) {
      return;
    }
    List<FileSummary> files = selection.parts().stream().map(InputSelection.Part::getFile).toList();
    inputs
        .subList(0, findIndex(input.fingerprint(), input.firstSequence()))
        .removeIf(earlier -> !earlier.isComplete() && containsLinesOf(files, earlier));
  }

  private static boolean containsLinesOf(List<FileSummary> files, Input interrupted) {
    try {
      return !interrupted.getParts().isEmpty()
          && PartFinder.findParts(interrupted, files, (_, _) -> true) != null;
    } catch (IOException | UncheckedIOException movedSinceItWasSent) {
      // The interrupted input stays known, which can only cause a refusal.
      return false;
    }
  }

  /** Returns null unless other events have used the numbers after the input at {@code index}. */
  private @Nullable Long findEndSequence(int index, long nextSequence) {
    Input input = inputs.get(index);
    // Earlier releases stored no end.
    long endSequence =
        input.endSequence() != null
            ? input.endSequence()
            : inputs.stream()
                .skip(index + 1L)
                .flatMap(later -> later.attempts().stream())
                .mapToLong(Attempt::firstSequence)
                .filter(
                    sequence ->
                        input.attempts().stream().allMatch(own -> own.firstSequence() <= sequence))
                .findFirst()
                .orElse(nextSequence);
    return input.isComplete() && endSequence < nextSequence ? endSequence : null;
  }

  /** Stores that every line of the input has its outcome. */
  public void completeInput(Input input) {
    int index = findIndex(input.fingerprint(), input.firstSequence());
    Input complete = changeInput(inputs.get(index), true, inputs.get(index).attempts());
    FileSet files = complete.files();
    if (files != null && files.usesKnownFiles()) {
      List<FilePart> grownParts =
          files.parts().stream().filter(part -> part.skippedLineCount() > 0).toList();
      complete =
          changeFiles(
              complete, new FileSet(files.sent(), files.skipped(), false, true, grownParts));
    }
    inputs.set(index, complete);
    storeHistory();
  }

  /**
   * Forgets an input whose retried lines differ from the saved events, so that it can be sent under
   * new numbers. Returns false instead unless it has only met numbers of other events.
   */
  public boolean forgetConflictingInput(Input input, long nextSequence) {
    if (previousHistory == null
        || input.attempts().isEmpty()
        || input.attempts().getFirst().firstSequence() < nextSequence) {
      return false;
    }
    inputs.clear();
    inputs.addAll(previousHistory.inputs());
    isResumable = previousHistory.isResumable();
    storeHistory();
    return true;
  }

  /** The catalog has the files of complete inputs, unless an earlier release has sent them. */
  private void forgetOldInputs() {
    while (inputs.size() > ProducerInputs.MAX_INPUT_COUNT || countFiles() > MAX_FILE_COUNT) {
      Input oldest = inputs.getFirst();
      if (oldest.precedesKnownFiles() || (!oldest.isComplete() && oldest.files() != null)) {
        catalog.forgetFilesUntil(getFirstStartMillis());
      }
      inputs.removeFirst();
    }
  }

  /** Returns a time at which all files of the first input existed. */
  private long getFirstStartMillis() {
    return inputs.stream()
        .mapToLong(Input::startMillis)
        .filter(millis -> millis > 0)
        .findFirst()
        .orElse(0);
  }

  private int countFiles() {
    return inputs.stream()
        .mapToInt(
            input ->
                input.files() == null
                    ? 0
                    : input.files().sent().size()
                        + input.files().skipped().size()
                        + PART_WEIGHT * input.getParts().size())
        .sum();
  }

  private static Input addAttempt(Input input, Attempt attempt) {
    if (input.isComplete()) {
      return input;
    }
    Stream<Attempt> earlier =
        input.attempts().stream().filter(other -> other.firstSequence() < attempt.firstSequence());
    return changeInput(input, false, Stream.concat(earlier, Stream.of(attempt)).toList());
  }

  private void forgetOldAttempts() {
    long intervalCount = 0;
    for (int index = inputs.size() - 1; index >= 0; index--) {
      Input input = inputs.get(index);
      intervalCount +=
          input.attempts().stream()
              .mapToLong(attempt -> attempt.sealedRegion().getIntervalCount())
              .sum();
      if (intervalCount > MAX_INTERVAL_COUNT) {
        inputs.set(index, changeInput(input, input.isComplete(), List.of()));
      }
    }
  }

  private static Input changeInput(Input input, boolean isComplete, List<Attempt> attempts) {
    return new Input(
        input.fingerprint(),
        input.firstSequence(),
        isComplete,
        input.startMillis(),
        attempts,
        input.files(),
        input.endSequence());
  }

  private static Input changeFiles(Input input, FileSet files) {
    return new Input(
        input.fingerprint(),
        input.firstSequence(),
        input.isComplete(),
        input.startMillis(),
        input.attempts(),
        files,
        input.endSequence());
  }

  private boolean canResume(Input input) {
    return isResumable && input.equals(inputs.getLast());
  }

  private int findIndex(@Nullable Long fingerprint, long firstSequence) {
    return inputs.stream()
        .map(
            input ->
                input.firstSequence() == firstSequence
                    && Objects.equals(input.fingerprint(), fingerprint))
        .toList()
        .indexOf(true);
  }

  private void storeHistory() {
    store.accept(
        new InputHistory(++revision, List.copyOf(inputs), isResumable, catalog.toKnownFiles()));
  }
}
