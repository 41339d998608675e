package io.sealflow.cli.run;

import io.sealflow.cli.run.FileCatalog.Entry;
import io.sealflow.protocol.metadata.KnownFiles.Contents;
import io.sealflow.protocol.metadata.KnownFiles.Identity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides which known file each file of a command is. It must start with that file's contents, and
 * either have its path or have been moved from there. A copy beside its original is another file.
 * One whose original is gone is ambiguous, since a new file may start with equal records.
 */
final class FileMatcher {
  /** The known file, and the prefix of the present one that equals it. */
  record Match(Entry entry, FileSummary prefix) {}

  /** What has become of a known file at its path. */
  private enum FormerPath {
    HAS_CONTENTS,
    /** The same file has lost its contents, as after a rotation by {@code copytruncate}. */
    TRUNCATED,
    GONE
  }

  private final FileCatalog catalog;
  private final long endSequence;
  private final Map<Contents, List<Entry>> entriesByContents;
  private final Map<Entry, FileSummary> filesByEntry = new LinkedHashMap<>();
  private final Map<Path, Match> matchesByPath = new HashMap<>();
  private final Map<Entry, FormerPath> formerPathsByEntry = new HashMap<>();
  private final Map<Long, List<Entry>> entriesByInode;
  private final Map<Path, Entry> ambiguousEntriesByPath = new HashMap<>();

  /** Matches {@code files} with those of the inputs that start below {@code endSequence}. */
  FileMatcher(FileCatalog catalog, long endSequence, List<FileSummary> files) throws IOException {
    this.catalog = catalog;
    this.endSequence = endSequence;
    entriesByInode =
        catalog.getEntries().stream()
            .filter(entry -> !entry.file().isReplaced())
            .collect(Collectors.groupingBy(entry -> entry.file().identity().inode()));
    entriesByContents =
        catalog.getEntries().stream()
            .filter(this::isUnmatched)
            .collect(Collectors.groupingBy(entry -> entry.file().contents()));
    for (FileSummary file : files) {
      Entry entry = catalog.findEntry(file);
      if (entry != null
          && isUnmatched(entry)
          && entry.file().contents().equals(file.getContents())) {
        addMatch(file, new Match(entry, file));
      }
    }
    entriesByContents.values().forEach(entries -> entries.removeIf(filesByEntry::containsKey));
    entriesByContents.values().removeIf(List::isEmpty);
    FilePrefixes prefixes = FilePrefixes.ofContents(entriesByContents.keySet());
    for (FileSummary file : files) {
      Match match = findMatch(file) == null ? searchMatch(file, prefixes.findPrefixes(file)) : null;
      if (match != null) {
        addMatch(file, match);
      }
    }
  }

  @Nullable Match findMatch(FileSummary file) {
    return matchesByPath.get(file.realPath());
  }

  /** Returns why {@code file}, which has no match, may not be new, or null. */
  @Nullable String findAmbiguity(FileSummary file) {
    Entry entry = catalog.findEntry(file);
    if ((entry != null && isUnmatched(entry))
        || entriesByInode.getOrDefault(file.identity().inode(), List.of()).stream()
            .anyMatch(
                other ->
                    isUnmatched(other) && other.file().identity().isSameFile(file.identity()))) {
      return "has changed since it was sent, and not only by appended lines";
    }
    Entry similar = ambiguousEntriesByPath.get(file.realPath());
    return similar == null || !isUnmatched(similar)
        ? null
        : "starts with the lines that were sent from "
            + similar.getPath()
            + ", and may be a copy of that file";
  }

  /** Gives the known files their present paths. */
  void updateCatalog() throws IOException {
    catalog.moveEntries(filesByEntry);
  }

  private @Nullable Match searchMatch(FileSummary file, List<FileSummary> prefixes)
      throws IOException {
    Entry samePath = catalog.findEntry(file);
    for (FileSummary prefix : prefixes) {
      Contents contents = prefix.getContents();
      if (samePath != null
          && isUnmatched(samePath)
          && samePath.file().contents().equals(contents)) {
        return new Match(samePath, prefix);
      }
      for (Entry entry : entriesByContents.getOrDefault(contents, List.of())) {
        if (isUnmatched(entry) && hasMovedTo(entry, file)) {
          return new Match(entry, prefix);
        }
      }
    }
    return null;
  }

  /** Records {@code entry} as ambiguous if it is gone, and nothing shows that it has moved. */
  private boolean hasMovedTo(Entry entry, FileSummary file) throws IOException {
    Identity identity = entry.file().identity();
    if (entry.file().isReplaced() && entry.getPath().equals(file.realPath())) {
      // It may be an edit of its replacement.
      ambiguousEntriesByPath.putIfAbsent(file.realPath(), entry);
      return false;
    }
    if (identity.isSameFile(file.identity())) {
      return true;
    }
    FormerPath former = formerPathsByEntry.get(entry);
    former = former != null ? former : inspectFormerPath(entry);
    formerPathsByEntry.put(entry, former);
    if (former == FormerPath.HAS_CONTENTS) {
      return entry.isLinkTo(file);
    }
    if (former == FormerPath.TRUNCATED || file.identity().mayBeMoveOf(identity)) {
      return true;
    }
    ambiguousEntriesByPath.putIfAbsent(file.realPath(), entry);
    return false;
  }

  private static FormerPath inspectFormerPath(Entry entry) throws IOException {
    if (!Files.isRegularFile(entry.getPath())) {
      return FormerPath.GONE;
    }
    FileSummary present = FileSummary.summarizeFile(entry.getPath());
    if (!FilePrefixes.ofContents(List.of(entry.file().contents()))
        .findPrefixes(present)
        .isEmpty()) {
      return FormerPath.HAS_CONTENTS;
    }
    return !entry.file().isReplaced() && present.identity().isSameFile(entry.file().identity())
        ? FormerPath.TRUNCATED
        : FormerPath.GONE;
  }

  private boolean isUnmatched(Entry entry) {
    return entry.file().firstSequence() < endSequence && !filesByEntry.containsKey(entry);
  }

  private void addMatch(FileSummary file, Match match) {
    filesByEntry.put(match.entry, file);
    matchesByPath.put(file.realPath(), match);
  }
}
