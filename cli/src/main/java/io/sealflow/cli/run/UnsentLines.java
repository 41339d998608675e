package io.sealflow.cli.run;

import io.sealflow.cli.run.InputSelection.Part;
import io.sealflow.model.text.InputSchema;
import io.sealflow.protocol.metadata.KnownFiles.Contents;
import io.sealflow.protocol.metadata.ProducerInputs.FilePart;
import io.sealflow.protocol.metadata.ProducerInputs.Input;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the lines of files that no complete input has sent, or fails if that is uncertain. */
final class UnsentLines {
  private final FileCatalog catalog;
  private final InputSchema schema;

  /** The inputs from this sequence number on are ignored. */
  private final long endSequence;

  /** By fingerprint, the first sequence number of the complete inputs of earlier releases. */
  private final Map<Long, Long> legacyFiles = new HashMap<>();

  /** The fingerprints of earlier releases that no file of this command has. */
  private final Set<Long> missingLegacyFiles = new HashSet<>();

  // The inputs that --first-sequence continues.
  private final List<Input> continued;
  private final Set<Long> continuedFingerprints = new HashSet<>();
  private final Map<Long, Long> continuedLineCounts;
  private final Set<Path> continuedPaths = new HashSet<>();

  // The interrupted inputs, unless one is continued.
  private final Map<Long, Input> interruptedByFingerprint = new HashMap<>();
  private final Map<Long, Input> interruptedByPathHash = new HashMap<>();
  private final Map<Contents, Input> interruptedByContents = new HashMap<>();
  private final FilePrefixes interruptedPrefixes;

  UnsentLines(InputNumbering numbering, @Nullable Long firstSequence, InputSchema schema) {
    this.schema = schema;
    catalog = numbering.getCatalog();
    endSequence = Objects.requireNonNullElse(firstSequence, Long.MAX_VALUE);
    continued =
        numbering.getInputs().stream()
            .filter(input -> input.firstSequence() == endSequence)
            .toList();
    continued.forEach(input -> continuedFingerprints.addAll(input.getSentFingerprints()));
    continuedLineCounts = getSkippedLineCounts(continued);
    for (Input input : numbering.getInputs()) {
      if (input.precedesKnownFiles() && input.firstSequence() <= endSequence) {
        addLegacyFiles(input);
      }
      if (!input.isComplete() && firstSequence == null) {
        input.getSentFingerprints().forEach(file -> interruptedByFingerprint.put(file, input));
        for (FilePart part : input.getParts()) {
          interruptedByPathHash.put(part.pathHash(), input);
          interruptedByContents.put(part.contents(), input);
        }
      }
    }
    missingLegacyFiles.addAll(legacyFiles.keySet());
    interruptedPrefixes = FilePrefixes.ofContents(interruptedByContents.keySet());
  }

  /** Returns, by the hash of its path, how many lines of a file the last of {@code inputs} skip. */
  static Map<Long, Long> getSkippedLineCounts(List<Input> inputs) {
    Map<Long, Long> lineCounts = new HashMap<>();
    inputs.forEach(
        input ->
            input
                .getParts()
                .forEach(part -> lineCounts.put(part.pathHash(), part.skippedLineCount())));
    return lineCounts;
  }

  /** Also records the present paths of the known ones among {@code namedFiles} in the catalog. */
  List<Part> selectParts(List<FileSummary> namedFiles) throws IOException {
    findContinuedPaths(namedFiles);
    List<FileSummary> files = removeLinks(namedFiles);
    FileMatcher matcher =
        new FileMatcher(
            catalog, endSequence, files.stream().filter(file -> !isContinued(file)).toList());
    List<Part> parts = new ArrayList<>();
    List<FileSummary> legacyPrefixes = new ArrayList<>();
    List<FileSummary> unknownFiles = new ArrayList<>();
    for (FileSummary file : files) {
      if (isContinued(file)) {
        parts.add(new Part(file, continuedLineCounts.getOrDefault(file.getPathHash(), 0L)));
        continue;
      }
      FileMatcher.Match match = matcher.findMatch(file);
      FileSummary sent = match != null ? match.prefix() : findLegacyPrefix(file, matcher);
      if (sent != null) {
        missingLegacyFiles.remove(sent.getFingerprint());
      } else if (file.size() > 0) {
        unknownFiles.add(file);
      }
      if (match == null && sent != null) {
        legacyPrefixes.add(sent);
      }
      if (sent == null || sent.size() < file.size()) {
        checkNotInterrupted(
            file, match == null ? Long.MIN_VALUE : match.entry().file().firstSequence());
        boolean isLastLineInvalid = match != null && match.entry().file().isLastLineInvalid();
        parts.add(new Part(file, sent == null ? 0 : countSentLines(sent, isLastLineInvalid)));
      }
    }
    checkUnknownFiles(unknownFiles);
    checkFirstFile(parts, matcher);
    matcher.updateCatalog();
    for (FileSummary prefix : legacyPrefixes) {
      catalog.addFile(
          prefix, false, Objects.requireNonNull(legacyFiles.get(prefix.getFingerprint())), false);
    }
    return parts;
  }

  /**
   * A fingerprint covers the path and the contents, so it tells nothing once either has changed.
   */
  private void checkUnknownFiles(List<FileSummary> unknownFiles) {
    if (!continued.isEmpty()) {
      return;
    }
    if (missingLegacyFiles.isEmpty()) {
      catalog.acceptUnknownFiles();
    } else if (!unknownFiles.isEmpty() && !catalog.acceptsUnknownFiles()) {
      throw new IllegalArgumentException(
          unknownFiles.getFirst().path()
              + " is unknown, but may have been moved or edited since an earlier release sent it, so its lines could be saved twice."
              + " Name all files of that release in the same command, unchanged and at their former paths."
              + " Or, if none of them will be sent again in another form, pass --accept-unknown-files once");
    }
  }

  private void addLegacyFiles(Input input) {
    missingLegacyFiles.addAll(input.getSentFingerprints());
    if (input.files() != null) {
      input
          .files()
          .skipped()
          .forEach(file -> legacyFiles.putIfAbsent(file, input.firstSequence() - 1));
    }
    if (input.isComplete()) {
      input.getSentFingerprints().forEach(file -> legacyFiles.put(file, input.firstSequence()));
    }
  }

  /** Keeps one link to each file, and further ones that a continued input has numbered. */
  private List<FileSummary> removeLinks(List<FileSummary> files) {
    List<Long> numbered =
        continued.isEmpty() ? List.of() : continued.getLast().getSentFingerprints();
    if (!continued.isEmpty()
        && (continued.getLast().files() == null || Set.copyOf(numbered).size() < numbered.size())) {
      return files;
    }
    Set<Object> seen = new HashSet<>();
    files.stream().filter(this::isContinued).forEach(file -> seen.add(file.fileKey()));
    return files.stream()
        .filter(file -> seen.add(isContinued(file) ? file.realPath() : file.fileKey()))
        .toList();
  }

  private boolean isContinued(FileSummary file) {
    return continuedPaths.contains(file.realPath());
  }

  /**
   * Finds the files that skip the same lines as in a continued input. A path alone does not show
   * that, because a rotation gives it to another file. The catalog decides for all other files.
   */
  private void findContinuedPaths(List<FileSummary> files) throws IOException {
    if (continued.isEmpty()) {
      return;
    }
    FileMatcher matcher = new FileMatcher(catalog, endSequence, files);
    for (FileSummary file : files) {
      Long skippedLineCount = continuedLineCounts.get(file.getPathHash());
      if (continuedFingerprints.contains(file.getFingerprint())
          || (skippedLineCount != null && isContinuedByPath(file, skippedLineCount, matcher))) {
        continuedPaths.add(file.realPath());
      }
    }
  }

  private boolean isContinuedByPath(FileSummary file, long skippedLineCount, FileMatcher matcher)
      throws IOException {
    FileMatcher.Match match = matcher.findMatch(file);
    FileCatalog.Entry entry = catalog.findEntry(file);
    if (skippedLineCount == 0) {
      return match == null || match.entry().equals(entry);
    }
    if (match != null) {
      return false;
    }
    // The catalog lacks the skipped lines once the input is complete. RetryGuard then compares the
    // lines after them, if there are any.
    boolean isComplete = entry != null && entry.file().firstSequence() >= endSequence;
    if (isComplete
        ? countLines(file) <= skippedLineCount
        : matcher.findAmbiguity(file) != null || catalog.mayHaveForgotten(file)) {
      throw new IllegalArgumentException(
          "%s is not confirmed as the file whose first %d lines the input from sequence number %d has skipped. If that file was rotated, name it too, before this one. If those lines were edited, restore them"
              .formatted(file.path(), skippedLineCount, endSequence));
    }
    return isComplete;
  }

  /**
   * A file before the first one of an interrupted input would shift the numbers of all its lines.
   */
  private void checkFirstFile(List<Part> parts, FileMatcher matcher) {
    if (continued.isEmpty() || continued.getFirst().isComplete()) {
      return;
    }
    FilePart firstPart =
        continued.getFirst().getParts().stream()
            .filter(part -> part.contents().size() > 0)
            .findFirst()
            .orElse(null);
    List<FileSummary> files =
        parts.stream().map(Part::getFile).filter(file -> file.size() > 0).toList();
    for (int index = 0; firstPart != null && index < files.size(); index++) {
      FileSummary file = files.get(index);
      FileMatcher.Match match = matcher.findMatch(file);
      boolean isFirstFile =
          (firstPart.skippedLineCount() > 0 && match != null)
              ? FileSummary.hashPath(match.entry().getPath()) == firstPart.pathHash()
              : file.getPathHash() == firstPart.pathHash()
                  && file.getContents().equals(firstPart.contents());
      if (isFirstFile && index == 0) {
        return;
      }
      if (isFirstFile) {
        throw new IllegalArgumentException(
            "the input from sequence number %d starts with %s, so %s would shift the numbers of its lines. Repeat the command with the files of that input first, in their former order"
                .formatted(endSequence, file.path(), files.getFirst().path()));
      }
    }
  }

  /** Returns what an earlier release has sent of a file that the catalog lacks, or null. */
  private @Nullable FileSummary findLegacyPrefix(FileSummary file, FileMatcher matcher)
      throws IOException {
    if (catalog.findEntry(file) == null && legacyFiles.containsKey(file.getFingerprint())) {
      return file;
    }
    String ambiguity = matcher.findAmbiguity(file);
    if (ambiguity != null) {
      throw createRefusal(file, ambiguity);
    }
    // An earlier release has numbered all lines of a grown file.
    List<FileSummary> prefixes =
        continued.stream().anyMatch(Input::precedesKnownFiles)
            ? List.of()
            : FilePrefixes.ofFingerprints(file, legacyFiles.keySet()).findPrefixes(file);
    if (prefixes.isEmpty()
        && file.size() > 0
        && continued.isEmpty()
        && catalog.mayHaveForgotten(file)) {
      throw createRefusal(
          file, "is as old as files that this producer has sent and no longer remembers");
    }
    return prefixes.isEmpty() ? null : prefixes.getFirst();
  }

  /** A last record that was incomplete, and therefore invalid, is sent again once it has grown. */
  private long countSentLines(FileSummary sent, boolean isLastLineInvalid) throws IOException {
    boolean endsWithinLine = FilePrefixes.endsWithinLine(sent);
    if (endsWithinLine && !isLastLineInvalid) {
      throw createRefusal(sent, "continues the line that was its last one when it was sent");
    }
    return endsWithinLine ? LastRecordFinder.countEarlierLines(sent, schema) : countLines(sent);
  }

  private static long countLines(FileSummary file) throws IOException {
    return FilePrefixes.countLineBreaks(file) + (Contents.isLineBreak(file.lastByte()) ? 0 : 1);
  }

  /** Ignores the inputs up to {@code sentSequence}, since which the file has been completed. */
  private void checkNotInterrupted(FileSummary file, long sentSequence) throws IOException {
    List<@Nullable Input> inputs = new ArrayList<>();
    inputs.add(interruptedByFingerprint.get(file.getFingerprint()));
    inputs.add(interruptedByPathHash.get(file.getPathHash()));
    for (FileSummary prefix : interruptedPrefixes.findPrefixes(file)) {
      // A single line may be a CSV header, with which unrelated files start too.
      if (prefix.size() == file.size() || FilePrefixes.countLineBreaks(prefix) > 1) {
        inputs.add(interruptedByContents.get(prefix.getContents()));
      }
    }
    for (Input input : inputs) {
      if (input != null && input.firstSequence() > sentSequence) {
        throw createRefusal(
            file, "belongs to the interrupted input from sequence number " + input.firstSequence());
      }
    }
  }

  private static IllegalArgumentException createRefusal(FileSummary file, String reason) {
    return new IllegalArgumentException(
        "%s %s, so its lines could be saved twice. To save every line of it, send it alone with --new-input"
            .formatted(file.path(), reason));
  }
}
