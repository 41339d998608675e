package io.sealflow.cli.run;

import io.sealflow.protocol.metadata.KnownFiles;
import io.sealflow.protocol.metadata.KnownFiles.KnownFile;
import io.sealflow.protocol.wire.RecordCodec;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The modifiable form of {@link KnownFiles}. */
final class FileCatalog {
  /** With the inputs, this fits in the 4 MiB that the controllers store for a name. */
  private static final int MAX_ENCODED_BYTES = 2 << 20;

  private static final RecordCodec<KnownFile> FILE_CODEC = RecordCodec.of(KnownFile.class);

  /** A known file in the directory with the URI {@code directory}. */
  record Entry(String directory, KnownFile file) {
    String getUri() {
      return directory + file.name();
    }

    Path getPath() {
      return Path.of(URI.create(getUri()));
    }

    boolean isLinkTo(FileSummary other) throws IOException {
      return Files.isRegularFile(getPath()) && Files.isSameFile(getPath(), other.path());
    }
  }

  private final Map<String, Entry> entriesByUri = new LinkedHashMap<>();
  private final Set<Entry> replacedEntries = new LinkedHashSet<>();

  /** The entries that this command has added or recognized, which are forgotten last. */
  private final Set<Entry> usedEntries = new LinkedHashSet<>();

  private long forgottenMillis;
  private boolean acceptsUnknownFiles;

  FileCatalog(KnownFiles stored) {
    forgottenMillis = stored.forgottenMillis();
    acceptsUnknownFiles = stored.acceptsUnknownFiles();
    stored
        .filesByDirectory()
        .forEach((directory, files) -> files.forEach(file -> addEntry(new Entry(directory, file))));
  }

  List<Entry> getEntries() {
    return Stream.concat(entriesByUri.values().stream(), replacedEntries.stream()).toList();
  }

  /** Returns the entry of the file that was last sent or recognized at the path of {@code file}. */
  @Nullable Entry findEntry(FileSummary file) {
    return entriesByUri.get(getUri(file));
  }

  boolean mayHaveForgotten(FileSummary file) {
    return file.identity().getCreationMillis() <= forgottenMillis;
  }

  boolean acceptsUnknownFiles() {
    return acceptsUnknownFiles;
  }

  void acceptUnknownFiles() {
    acceptsUnknownFiles = true;
  }

  /** Takes note that files that existed at {@code timeMillis} may have no entry. */
  void forgetFilesUntil(long timeMillis) {
    forgottenMillis = Math.max(forgottenMillis, timeMillis);
  }

  /** Gives each entry the path of its file, all at once, since files may have swapped paths. */
  void moveEntries(Map<Entry, FileSummary> filesByEntry) throws IOException {
    for (Map.Entry<Entry, FileSummary> move : filesByEntry.entrySet()) {
      Entry entry = move.getKey();
      if (entry.getUri().equals(getUri(move.getValue())) || !entry.isLinkTo(move.getValue())) {
        entriesByUri.remove(entry.getUri(), entry);
      }
      replacedEntries.remove(entry);
    }
    filesByEntry.forEach((entry, file) -> addAtPath(file, entry.file));
  }

  /** With {@code hasGrown}, the file continues the entry at its path, which it then supersedes. */
  void addFile(FileSummary file, boolean hasGrown, long firstSequence, boolean isLastLineInvalid) {
    Entry previous = findEntry(file);
    if (previous != null && (hasGrown || previous.file.contents().equals(file.getContents()))) {
      entriesByUri.remove(previous.getUri());
    }

    addAtPath(
        file,
        new KnownFile(
            "", file.getContents(), firstSequence, file.identity(), isLastLineInvalid, false));
  }

  /** Returns the stored form, which forgets the oldest files beyond its size limit. */
  KnownFiles toKnownFiles() {
    List<Entry> entries = new ArrayList<>(getEntries());
    entries.sort(
        Comparator.<Entry, Boolean>comparing(usedEntries::contains)
            .thenComparingLong(entry -> entry.file.identity().getCreationMillis()));
    Map<String, List<KnownFile>> filesByDirectory = new TreeMap<>();
    long byteCount = 0;
    long maxForgottenMillis = forgottenMillis;
    for (Entry entry : entries.reversed()) {
      byteCount += FILE_CODEC.encode(entry.file).length;
      byteCount += filesByDirectory.containsKey(entry.directory) ? 0 : entry.directory.length();
      if (byteCount <= MAX_ENCODED_BYTES) {
        filesByDirectory.computeIfAbsent(entry.directory, _ -> new ArrayList<>()).add(entry.file);
      } else {
        // A time in the future would make every later file count as forgotten.
        long creationMillis =
            Math.min(entry.file.identity().getCreationMillis(), System.currentTimeMillis());
        maxForgottenMillis = Math.max(maxForgottenMillis, creationMillis);
      }
    }
    return new KnownFiles(filesByDirectory, maxForgottenMillis, acceptsUnknownFiles);
  }

  private void addAtPath(FileSummary file, KnownFile known) {
    String uri = getUri(file);
    int nameIndex = uri.lastIndexOf('/') + 1;
    Entry entry =
        new Entry(
            uri.substring(0, nameIndex),
            known.withLocation(uri.substring(nameIndex), file.identity(), false));
    addEntry(entry);
    usedEntries.add(entry);
  }

  private void addEntry(Entry entry) {
    Entry replaced = entry.file.isReplaced() ? entry : entriesByUri.put(entry.getUri(), entry);
    if (replaced != null) {
      replacedEntries.add(
          new Entry(
              replaced.directory,
              replaced.file.withLocation(replaced.file.name(), replaced.file.identity(), true)));
    }
  }

  private static String getUri(FileSummary file) {
    return file.realPath().toUri().toString();
  }
}
