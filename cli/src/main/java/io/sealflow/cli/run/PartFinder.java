package io.sealflow.cli.run;

import io.sealflow.cli.run.InputSelection.Part;
import io.sealflow.protocol.metadata.KnownFiles.Contents;
import io.sealflow.protocol.metadata.ProducerInputs.FilePart;
import io.sealflow.protocol.metadata.ProducerInputs.Input;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the files of an interrupted input, which may have grown or moved. Equal contents do not
 * suffice, because a header and the start of a record are a prefix of unrelated files too.
 */
final class PartFinder {
  /**
   * Decides whether the file of {@code prefix}, which has the contents of a part, may be its file.
   */
  interface CandidateFilter {
    boolean accepts(FilePart part, FileSummary prefix) throws IOException;
  }

  private final FileCatalog catalog;
  private final FileMatcher matcher;
  private final Map<Object, Long> sizesByFileKey = new HashMap<>();
  private final Map<Object, Long> sentSizesByFileKey = new HashMap<>();

  /** The paths that interrupted inputs with other numbers have sent lines of. */
  private final Set<Long> abandonedPathHashes = new HashSet<>();

  PartFinder(
      InputNumbering numbering, Input interrupted, FileMatcher matcher, List<FileSummary> files) {
    catalog = numbering.getCatalog();
    this.matcher = matcher;
    for (FileSummary file : files) {
      sizesByFileKey.put(file.fileKey(), file.size());
      FileMatcher.Match match = matcher.findMatch(file);
      if (match != null) {
        sentSizesByFileKey.merge(file.fileKey(), match.prefix().size(), Math::max);
      }
    }
    numbering.getInputs().stream()
        .filter(
            input -> !input.isComplete() && input.firstSequence() != interrupted.firstSequence())
        .flatMap(input -> input.getParts().stream())
        .forEach(part -> abandonedPathHashes.add(part.pathHash()));
  }

  /**
   * Returns the prefixes of {@code files} that {@code interrupted} has, or null if one is absent.
   */
  static @Nullable List<Part> findParts(
      Input interrupted, List<FileSummary> files, CandidateFilter filter) throws IOException {
    List<FilePart> expectedParts =
        interrupted.getParts().stream().filter(part -> part.contents().size() > 0).toList();
    FilePrefixes search =
        FilePrefixes.ofContents(expectedParts.stream().map(FilePart::contents).toList());
    Map<Contents, Map<Long, FileSummary>> prefixesByContents = new HashMap<>();
    for (FileSummary file : files) {
      for (FileSummary prefix : search.findPrefixes(file)) {
        prefixesByContents
            .computeIfAbsent(prefix.getContents(), _ -> new LinkedHashMap<>())
            .put(file.getPathHash(), prefix);
      }
    }
    Map<Integer, Part> partsByIndex = new TreeMap<>();
    Set<Object> usedFileKeys = new HashSet<>();
    for (int index = 0; index < expectedParts.size(); index++) {
      FilePart part = expectedParts.get(index);
      FileSummary prefix =
          prefixesByContents.getOrDefault(part.contents(), Map.of()).get(part.pathHash());
      if (prefix != null && filter.accepts(part, prefix)) {
        usedFileKeys.add(prefix.fileKey());
        partsByIndex.put(index, new Part(prefix, part.skippedLineCount()));
      }
    }
    // The longest parts choose first, because a shorter one may be a prefix of their files.
    List<Integer> movedIndexes =
        IntStream.range(0, expectedParts.size())
            .filter(index -> !partsByIndex.containsKey(index))
            .boxed()
            .sorted(Comparator.comparingLong(index -> -expectedParts.get(index).contents().size()))
            .toList();
    for (int index : movedIndexes) {
      FilePart part = expectedParts.get(index);
      for (FileSummary prefix :
          prefixesByContents.getOrDefault(part.contents(), Map.of()).values()) {
        if (!usedFileKeys.contains(prefix.fileKey()) && filter.accepts(part, prefix)) {
          usedFileKeys.add(prefix.fileKey());
          partsByIndex.put(index, new Part(prefix, part.skippedLineCount()));
          break;
        }
      }
      if (!partsByIndex.containsKey(index)) {
        return null;
      }
    }
    return partsByIndex.isEmpty() ? null : new ArrayList<>(partsByIndex.values());
  }

  /** The {@link CandidateFilter} that excludes the files whose further lines may be saved. */
  boolean mayBePart(FilePart part, FileSummary prefix) throws IOException {
    Long sentSize = sentSizesByFileKey.get(prefix.fileKey());
    if (sentSize != null) {
      // Files only grow, so one that was longer before the interrupted input is another file.
      return sentSize <= prefix.size();
    }
    boolean mayHaveSavedLines =
        matcher.findAmbiguity(prefix) != null
            || catalog.mayHaveForgotten(prefix)
            || abandonedPathHashes.contains(prefix.getPathHash());
    return !mayHaveSavedLines
        || prefix.getPathHash() == part.pathHash()
        || sizesByFileKey.getOrDefault(prefix.fileKey(), 0L) == prefix.size()
        || FilePrefixes.countLineBreaks(prefix) > 1;
  }
}
