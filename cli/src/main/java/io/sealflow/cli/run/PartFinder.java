package io.sealflow.cli.run;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.sealflow.cli.run.InputSelection.Part;
import io.sealflow.model.text.InputSchema;
import io.sealflow.protocol.metadata.KnownFiles.Contents;
import io.sealflow.protocol.metadata.ProducerInputs.FilePart;
import io.sealflow.protocol.metadata.ProducerInputs.Input;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collection;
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

  private static final int MAX_INSPECTED_BYTES = 1 << 20;

  private final FileCatalog catalog;
  private final FileMatcher matcher;
  private final InputSchema schema;
  private final Map<Object, Long> sizesByFileKey = new HashMap<>();
  private final Map<Object, Long> sentSizesByFileKey = new HashMap<>();

  /** The paths that interrupted inputs with other numbers have sent lines of. */
  private final Set<Long> abandonedPathHashes = new HashSet<>();

  PartFinder(
      InputNumbering numbering,
      Input interrupted,
      FileMatcher matcher,
      List<FileSummary> files,
      InputSchema schema) {
    this.schema = schema;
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
    List<Map<Long, FileSummary>> candidates =
        expectedParts.stream()
            .map(part -> prefixesByContents.getOrDefault(part.contents(), Map.of()))
            .toList();
    // The longest parts choose first, because a shorter one may be a prefix of their files.
    List<Integer> indexes =
        IntStream.range(0, expectedParts.size())
            .boxed()
            .sorted(
                Comparator.<Integer>comparingLong(
                        index -> -expectedParts.get(index).contents().size())
                    .thenComparing(
                        index ->
                            !candidates
                                .get(index)
                                .containsKey(expectedParts.get(index).pathHash())))
            .toList();
    Map<Integer, Part> partsByIndex = new TreeMap<>();
    Set<Object> usedFileKeys = new HashSet<>();
    Set<Object> movedFileKeys = new HashSet<>();
    for (int index : indexes) {
      FilePart part = expectedParts.get(index);
      Collection<FileSummary> prefixes = candidates.get(index).values();
      FileSummary prefix = candidates.get(index).get(part.pathHash());
      if (prefix == null
          || movedFileKeys.contains(prefix.fileKey())
          || !filter.accepts(part, prefix)) {
        prefix = findUnusedPrefix(part, prefixes, usedFileKeys, filter);
        if (prefix != null) {
          movedFileKeys.add(prefix.fileKey());
        }
      }
      if (prefix != null) {
        usedFileKeys.add(prefix.fileKey());
        partsByIndex.put(index, new Part(prefix, part.skippedLineCount()));
      } else if (prefixes.isEmpty() || !isOnlyHeader(prefixes.iterator().next())) {
        return null;
      }
    }
    return partsByIndex.isEmpty() ? null : new ArrayList<>(partsByIndex.values());
  }

  private static @Nullable FileSummary findUnusedPrefix(
      FilePart part,
      Collection<FileSummary> prefixes,
      Set<Object> usedFileKeys,
      CandidateFilter filter)
      throws IOException {
    for (FileSummary prefix : prefixes) {
      if (!usedFileKeys.contains(prefix.fileKey()) && filter.accepts(part, prefix)) {
        return prefix;
      }
    }
    return null;
  }

  /** A single line that is no JSON takes no sequence number, so its part needs no file. */
  private static boolean isOnlyHeader(FileSummary prefix) throws IOException {
    String text = readStart(prefix);
    return text.length() == prefix.size()
        && prefix.getContents().endsWithLineBreak()
        && text.lines().count() == 1
        && !text.contains("{");
  }

  private static String readStart(FileSummary prefix) throws IOException {
    try (InputStream input = Files.newInputStream(prefix.path())) {
      return new String(
          input.readNBytes((int) Math.min(prefix.size(), MAX_INSPECTED_BYTES)), ISO_8859_1);
    }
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
        || LastRecordFinder.hasCompleteRecord(prefix, schema);
  }
}
