package io.sealflow.cli.run;

import io.sealflow.cli.run.FileCatalog.Entry;
import io.sealflow.protocol.metadata.KnownFiles.Contents;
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
 */
final class FileMatcher {
  /** The known file, and the prefix of the present one that equals it. */
  record Match(Entry entry, FileSummary prefix) {}

  private final FileCatalog catalog;
  private final long endSequence;
  private final Map<Contents, List<Entry>> entriesByContents;
  private final Map<Entry, FileSummary> filesByEntry = new LinkedHashMap<>();
  private final Map<Path, Match> matchesByPath = new HashMap<>();
  private final Map<Entry, Boolean> isAtPathByEntry = new HashMap<>();

  /** Matches {@code files} with those of the inputs that start below {@code endSequence}. */
  FileMatcher(FileCatalog catalog, long endSequence, List<FileSummary> files) throws IOException {
    this.catalog = catalog;
    this.endSequence = endSequence;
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

  /** Returns whether the file that was known at the path of {@code file} has not been found. */
  boolean replacesUnmatchedFile(FileSummary file) {
    Entry entry = catalog.findEntry(file);
    return entry != null && isUnmatched(entry);
  }

  /** Gives the known files their present paths. */
  void updateCatalog() {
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
        if (isUnmatched(entry) && mayHaveMovedTo(entry, file)) {
          return new Match(entry, prefix);
        }
      }
    }
    return null;
  }

  private boolean mayHaveMovedTo(Entry entry, FileSummary file) throws IOException {
    Path formerPath = entry.getPath();
    if (entry.file().isReplaced()) {
      // At the same path, it is an edit of its replacement.
      return !formerPath.equals(file.realPath()) || catalog.findEntry(file) == null;
    }
    if (!Files.isRegularFile(formerPath) || Files.isSameFile(formerPath, file.path())) {
      return true;
    }
    Boolean isAtPath = isAtPathByEntry.get(entry);
    if (isAtPath == null) {
      FilePrefixes original = FilePrefixes.ofContents(List.of(entry.file().contents()));
      isAtPath = !original.findPrefixes(FileSummary.summarizeFile(formerPath)).isEmpty();
      isAtPathByEntry.put(entry, isAtPath);
    }
    return !isAtPath;
  }

  private boolean isUnmatched(Entry entry) {
    return entry.file().firstSequence() < endSequence && !filesByEntry.containsKey(entry);
  }

  private void addMatch(FileSummary file, Match match) {
    filesByEntry.put(match.entry, file);
    matchesByPath.put(file.realPath(), match);
  }
}
