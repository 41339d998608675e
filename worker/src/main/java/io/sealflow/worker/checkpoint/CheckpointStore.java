package io.sealflow.worker.checkpoint;

import io.sealflow.protocol.engine.MemoryBudget;
import io.sealflow.protocol.engine.SlicedIo;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.DiskFile;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.log.LogDependency;
import io.sealflow.protocol.wire.Checksums;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.protocol.wire.SoftwareRelease;
import io.sealflow.store.RunFileName;
import io.sealflow.worker.checkpoint.Manifest.StoredFile;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.OutputPosition;
import io.sealflow.worker.shard.ShardContext;
import java.io.DataInputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory of one shard replica: spill files, state files and the manifest of the current
 * checkpoint. Replacing the manifest by a rename is the atomic step of a checkpoint.
 *
 * <p>A downloaded checkpoint may use the names of local spill files, so its files are staged under
 * other names. Creating the staged manifest is its atomic step; the renames that follow are
 * repeated after a crash.
 *
 * <pre>manifest, replica-*, applied-cuts: checksum(4) version(4) record</pre>
 */
public final class CheckpointStore {
  /** Starts the names of files that describe the replica, and so outlive its checkpoints. */
  public static final String REPLICA_PREFIX = "replica-";

  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointStore.class);

  /** A file's version is its feature level plus this. */
  private static final int VERSION_OFFSET = 1;

  private static final int FORMAT_VERSION = SoftwareRelease.CURRENT.maxLevel() + VERSION_OFFSET;
  private static final int MIN_FORMAT_VERSION = 3;

  private static final int HEADER_BYTES = 8;
  private static final int MAX_MANIFEST_BYTES = 64 << 20;
  private static final Duration SCAN_DELAY = Duration.ofMillis(1);
  private static final String MANIFEST_NAME = "manifest";
  private static final String TEMPORARY_NAME = "manifest.tmp";
  private static final String STAGED_MANIFEST_NAME = "manifest.staged";

  /**
   * Up to feature level 4, the cuts behind the output are stored here instead of in the journal.
   */
  private static final String APPLIED_CUTS_NAME = "applied-cuts";

  private static final String STAGED_PREFIX = "staged-";

  private final EventLoop loop;
  private final String description;
  private final Disk directory;
  private SpillDirectory spillDirectory;
  private final long reserveBytes;
  private @Nullable Manifest manifest;
  private List<StoredFile> stagedFiles = List.of();

  /** Those of {@link #stagedFiles} that are known to be intact and durable. */
  private final Set<StoredFile> verifiedFiles = new HashSet<>();

  /** Whether a staged file was corrupt. It may have been a link to an own file. */
  private boolean hasCorruptDownload;

  /** How much of the latest state file its writer has flushed. */
  private final Map<String, Long> flushedBytesByName = new HashMap<>();

  private long generation;

  /**
   * Creates a store whose checkpoints leave {@code reserveBytes} of the disk free.
   *
   * @param description names the shard in log messages
   */
  public CheckpointStore(EventLoop loop, String description, Disk directory, long reserveBytes) {
    this.loop = loop;
    this.description = description;
    this.directory = directory;
    spillDirectory = new SpillDirectory(directory);
    this.reserveBytes = reserveBytes;
  }

  public Disk getDirectory() {
    return directory;
  }

  /** Returns the current checkpoint, or null if there is none. */
  public @Nullable Manifest getManifest() {
    return manifest;
  }

  /** Returns the input from which a run of {@code shard} continues. */
  public Frontier getStartFrontier(ShardContext shard) {
    return manifest == null ? shard.getInitialFrontier() : manifest.frontier();
  }

  public List<OutputPosition> getStartPositions(ShardContext shard) {
    return manifest == null ? shard.getInitialPositions() : manifest.outputs();
  }

  long getUsableBytes() {
    return directory.getFreeBytes() - reserveBytes;
  }

  /**
   * Finds the stored checkpoint and verifies its files, then runs {@code onLoaded}. A corrupt
   * checkpoint counts as none.
   *
   * @throws IllegalStateException if it has an unknown format
   */
  public void loadManifest(Runnable onLoaded) {
    manifest = null;
    Manifest staged = readManifest(STAGED_MANIFEST_NAME);
    Manifest stored = staged == null ? readManifest(MANIFEST_NAME) : staged;
    if (stored == null) {
      onLoaded.run();
    } else if (staged == null) {
      verifyManifest(stored, onLoaded);
    } else {
      directory.syncDirectory(
          guardCallback(() -> renameStagedFiles(staged, () -> verifyManifest(staged, onLoaded))));
    }
  }

  /**
   * Verifies the current checkpoint, because a reader found the one with {@code stateFile} corrupt,
   * whose runs it may share. A corrupt one counts as none from then on, also after a restart.
   *
   * @param onCorruptSpillFile runs if a file other than {@code stateFile} is corrupt
   */
  public void discardIfCorrupt(StoredFile stateFile, Runnable onCorruptSpillFile) {
    Manifest suspected = manifest;
    if (suspected == null) {
      return;
    }
    scanFiles(
        suspected.getFileNames(),
        files -> {
          List<StoredFile> corruptFiles = new ArrayList<>(suspected.files());
          corruptFiles.removeAll(Set.copyOf(files));
          // The files of a checkpoint that was replaced during the scan may have been deleted.
          corruptFiles.retainAll(manifest == null ? Set.of() : Set.copyOf(manifest.files()));
          if (!corruptFiles.isEmpty()) {
            LOGGER.warn(
                "{}: the checkpoint file {} is corrupt",
                description,
                corruptFiles.getFirst().name());
            manifest = null;
            if (!corruptFiles.equals(List.of(stateFile))) {
              // loadManifest reads no run, so it would accept the checkpoint again.
              directory.delete(MANIFEST_NAME);
              directory.syncDirectory(() -> {});
              onCorruptSpillFile.run();
            }
          }
        });
  }

  /** Drops the callbacks of all running operations, so that none affects a later run. */
  public void cancelOperations() {
    generation++;
  }

  /** Returns a callback that does nothing after {@link #cancelOperations}. */
  public Runnable guardCallback(Runnable callback) {
    long startGeneration = generation;
    return () -> {
      if (generation == startGeneration) {
        callback.run();
      }
    };
  }

  /** Deletes the current checkpoint and the spill files, but not the staged files. */
  public void deleteCheckpoint() {
    cancelOperations();
    manifest = null;
    directory.delete(STAGED_MANIFEST_NAME);
    directory.delete(MANIFEST_NAME);
    directory.listNames().stream()
        .filter(name -> !name.startsWith(STAGED_PREFIX) && !name.startsWith(REPLICA_PREFIX))
        .filter(name -> !name.equals(APPLIED_CUTS_NAME))
        .forEach(directory::delete);
  }

  /** Deletes an earlier run's scratch files, and returns the spill directory of a new run. */
  public Disk openSpillDirectory() {
    directory.listNames().stream()
        .filter(name -> name.startsWith(MemoryBudget.SCRATCH_PREFIX))
        .forEach(directory::delete);
    spillDirectory = new SpillDirectory(directory);
    return spillDirectory;
  }

  /** Deletes all files but those of the current checkpoint, a download and {@code usedNames}. */
  public void deleteUnusedFiles(Collection<String> usedNames) {
    Set<String> names = new TreeSet<>(directory.listNames());
    names.remove(MANIFEST_NAME);
    names.remove(TEMPORARY_NAME);
    names.removeIf(name -> name.startsWith(REPLICA_PREFIX));
    names.remove(APPLIED_CUTS_NAME);
    usedNames.forEach(names::remove);
    names.removeIf(name -> name.startsWith(MemoryBudget.SCRATCH_PREFIX));
    getStagedNames().forEach(names::remove);
    if (manifest != null) {
      manifest.getFileNames().forEach(names::remove);
    }
    names.forEach(spillDirectory::delete);
  }

  /** Returns the slices that verify {@code stateFile} and then start and run {@code decoder}. */
  public SlicedIo readStateFile(StoredFile stateFile, SlicedIo.ItemPart<DataInputStream> decoder) {
    return StateFileReader.readFile(directory, stateFile, decoder);
  }

  /** Returns the slices that verify the runs of {@code checkpoint}, which a restore only links. */
  public SlicedIo verifyRuns(Manifest checkpoint) {
    return SlicedIo.forEach(
        checkpoint.files().stream()
            .filter(file -> RunFileName.parseName(file.name()) != null)
            .toList(),
        file -> StateFileReader.verifyFile(directory, file));
  }

  /** Makes {@code downloaded}, whose staged files are durable, the current checkpoint. */
  public void installStagedFiles(Manifest downloaded, Runnable onInstalled) {
    manifest = null;
    verifiedFiles.clear();
    writeManifest(
        STAGED_MANIFEST_NAME,
        downloaded,
        () ->
            renameStagedFiles(
                downloaded,
                () -> {
                  manifest = downloaded;
                  stagedFiles = List.of();
                  onInstalled.run();
                }));
  }

  /** Returns what {@link #writeReplicaFile} has stored, or null if it is missing or corrupt. */
  public <T> @Nullable T readReplicaFile(String name, Class<T> type) {
    StoredRecord record = readRecord(name);
    return record == null ? null : RecordCodec.of(type).decode(record.bytes, record.revision);
  }

  /** Writes a file without a sync; {@code name} starts with {@link #REPLICA_PREFIX}. */
  public <T> void writeReplicaFile(String name, Class<T> type, T contents) {
    writeRecord(name, type, contents).close();
  }

  /** Starts to make a file and its name durable. */
  public void syncReplicaFile(String name) {
    try (DiskFile file = directory.openFile(name)) {
      file.sync(() -> {});
    }
    directory.syncDirectory(() -> {});
  }

  /**
   * Stores the cuts behind the output for a node that may go back to 0.4.0. They are not synced.
   */
  public void writeAppliedCuts(LogDependency cuts) {
    if (getUsableBytes() > 0) {
      writeRecord(APPLIED_CUTS_NAME, LogDependency.class, cuts).close();
    }
  }

  /** Returns the dependencies of the stored checkpoint and output, and changes no file. */
  public List<LogDependency> readDependencies() {
    List<LogDependency> dependencies = new ArrayList<>();
    try {
      for (String name : List.of(STAGED_MANIFEST_NAME, MANIFEST_NAME)) {
        Manifest stored = readManifest(name);
        dependencies.addAll(stored == null ? List.of() : stored.dependencies());
      }
      StoredRecord cuts = readRecord(APPLIED_CUTS_NAME);
      if (cuts != null) {
        dependencies.add(RecordCodec.of(LogDependency.class).decode(cuts.bytes, cuts.revision));
      }
    } catch (IllegalStateException unknownFormat) {
      // loadManifest stops only the replica for it.
      LOGGER.debug("{}: {}", description, unknownFormat.getMessage());
    }
    return dependencies;
  }

  StateFileWriter createStateFile(StateFileWriter.Encoder encoder, Runnable onSynced) {
    String name = "state-" + Long.toHexString(loop.getRandom().nextLong());
    flushedBytesByName.clear();
    return new StateFileWriter(
        directory,
        name,
        this::getUsableBytes,
        encoder,
        flushedBytes -> {
          flushedBytesByName.put(name, flushedBytes);
          onSynced.run();
        });
  }

  /** Computes sizes and checksums, a few megabytes for each task of the event loop. */
  void describeFiles(List<String> names, Consumer<List<StoredFile>> onDescribed) {
    continueScan(
        new FileScan(directory, names, false),
        files -> onDescribed.accept(files.stream().map(spillDirectory::describeFile).toList()));
  }

  private void scanFiles(List<String> names, Consumer<List<StoredFile>> onDescribed) {
    continueScan(new FileScan(directory, names, true), onDescribed);
  }

  /** Makes the contents and the names of files durable. */
  void syncFiles(List<String> names, Runnable onDurable) {
    if (names.isEmpty()) {
      directory.syncDirectory(guardCallback(onDurable));
      return;
    }
    String name = names.getFirst();
    DiskFile file = directory.openFile(name);
    Runnable onSynced = guardCallback(() -> syncFiles(names.subList(1, names.size()), onDurable));
    CheckpointWrites.flushPieces(
        file,
        // A download has synced its pieces as they arrived.
        name.startsWith(STAGED_PREFIX) ? file.getSize() : flushedBytesByName.getOrDefault(name, 0L),
        _ -> {},
        () -> {
          file.sync(onSynced);
          file.close();
        });
  }

  /** Makes {@code newManifest}, whose files are durable, the current checkpoint. */
  public void installManifest(Manifest newManifest, Runnable onInstalled) {
    writeManifest(
        MANIFEST_NAME,
        newManifest,
        () -> {
          manifest = newManifest;
          onInstalled.run();
        });
  }

  public void deleteStagedFiles() {
    stageFiles(List.of());
  }

  /** Deletes the staged files that are not among {@code files}; returns the bytes still missing. */
  long stageFiles(List<StoredFile> files) {
    stagedFiles = files;
    verifiedFiles.retainAll(Set.copyOf(files));
    linkOwnRuns();
    Set<String> names = Set.copyOf(getStagedNames());
    long missingBytes = files.stream().mapToLong(StoredFile::sizeBytes).sum();
    for (String name : directory.listNames()) {
      if (names.contains(name)) {
        try (DiskFile file = directory.openFile(name)) {
          missingBytes -= file.getSize();
        }
      } else if (name.startsWith(STAGED_PREFIX)) {
        directory.delete(name);
      }
    }
    return missingBytes;
  }

  /** Stages the runs whose contents the own checkpoint has, so that they are not downloaded. */
  private void linkOwnRuns() {
    Map<String, String> namesByHash = new HashMap<>();
    for (String name : manifest == null ? List.<String>of() : manifest.getFileNames()) {
      RunFileName runName = RunFileName.parseName(name);
      if (runName != null) {
        namesByHash.put(runName.contentHash(), name);
      }
    }
    Set<String> names = Set.copyOf(directory.listNames());
    for (StoredFile file : stagedFiles) {
      RunFileName runName = RunFileName.parseName(file.name());
      String ownName = runName == null ? null : namesByHash.get(runName.contentHash());
      if (ownName != null && !hasCorruptDownload && !names.contains(getStagedName(file))) {
        directory.linkFile(directory, ownName, getStagedName(file));
      }
    }
  }

  DiskFile openStagedFile(StoredFile file) {
    return directory.openFile(getStagedName(file));
  }

  /** Deletes the corrupt staged files, syncs the others, and reports whether all were intact. */
  void verifyStagedFiles(Consumer<Boolean> onVerified) {
    List<StoredFile> expectedFiles =
        stagedFiles.stream().filter(file -> !verifiedFiles.contains(file)).toList();
    List<String> names = expectedFiles.stream().map(CheckpointStore::getStagedName).toList();
    scanFiles(
        names,
        files -> {
          boolean isIntact = true;
          for (int index = 0; index < files.size(); index++) {
            if (!files.get(index).hasSameContents(expectedFiles.get(index))) {
              directory.delete(names.get(index));
              isIntact = false;
            }
          }
          hasCorruptDownload = !isIntact;
          if (isIntact) {
            syncFiles(
                names,
                () -> {
                  verifiedFiles.addAll(expectedFiles);
                  onVerified.accept(true);
                });
          } else {
            onVerified.accept(false);
          }
        });
  }

  private List<String> getStagedNames() {
    return stagedFiles.stream().map(CheckpointStore::getStagedName).toList();
  }

  private static String getStagedName(StoredFile file) {
    return "%s%08x-%s".formatted(STAGED_PREFIX, file.checksum(), file.name());
  }

  private void renameStagedFiles(Manifest staged, Runnable onRenamed) {
    Set<String> names = Set.copyOf(directory.listNames());
    staged.files().stream()
        .filter(file -> names.contains(getStagedName(file)))
        .forEach(file -> directory.rename(getStagedName(file), file.name()));
    directory.syncDirectory(
        guardCallback(
            () -> {
              directory.rename(STAGED_MANIFEST_NAME, MANIFEST_NAME);
              directory.syncDirectory(guardCallback(onRenamed));
            }));
  }

  private void verifyManifest(Manifest stored, Runnable onVerified) {
    continueScan(
        new FileScan(directory, stored.getFileNames(), false),
        files -> {
          if (files.equals(stored.files())) {
            manifest = stored;
          } else {
            LOGGER.warn("{}: a checkpoint file is corrupt", description);
          }
          // The previous process may have stopped between the rename and its sync.
          directory.syncDirectory(guardCallback(onVerified));
        });
  }

  private void continueScan(FileScan scan, Consumer<List<StoredFile>> onDescribed) {
    if (scan.scanSlice()) {
      onDescribed.accept(scan.getFiles());
    } else {
      loop.schedule(SCAN_DELAY, guardCallback(() -> continueScan(scan, onDescribed)));
    }
  }

  private void writeManifest(String name, Manifest written, Runnable onDurable) {
    try (DiskFile file = writeRecord(TEMPORARY_NAME, Manifest.class, written)) {
      file.sync(
          guardCallback(
              () -> {
                directory.rename(TEMPORARY_NAME, name);
                directory.syncDirectory(guardCallback(onDurable));
              }));
    }
  }

  /** Returns the revision of the stored manifest, or 0 without an intact one. */
  public int readManifestRevision() {
    StoredRecord record = readRecord(MANIFEST_NAME);
    return record == null ? 0 : record.revision;
  }

  private @Nullable Manifest readManifest(String name) {
    StoredRecord record = readRecord(name);
    return record == null
        ? null
        : RecordCodec.of(Manifest.class).decode(record.bytes, record.revision);
  }

  /** Returns the file, which the caller closes. */
  private <T> DiskFile writeRecord(String name, Class<T> type, T value) {
    int level = directory.getFeatureLevel();
    byte[] record = RecordCodec.of(type).encode(value, level);
    ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES + record.length);
    bytes.putInt(0).putInt(level + VERSION_OFFSET).put(record).flip();
    bytes.putInt(0, computeChecksum(bytes));
    DiskFile file = directory.openFile(name);
    file.write(0, bytes);
    if (file.getSize() > bytes.capacity()) {
      file.truncate(bytes.capacity());
    }
    return file;
  }

  private @Nullable StoredRecord readRecord(String name) {
    if (!directory.listNames().contains(name)) {
      return null;
    }
    ByteBuffer bytes;
    try (DiskFile file = directory.openFile(name)) {
      bytes = ByteBuffer.allocate((int) Math.min(file.getSize(), MAX_MANIFEST_BYTES));
      file.read(0, bytes);
    }
    if (bytes.capacity() < HEADER_BYTES || bytes.getInt(0) != computeChecksum(bytes)) {
      LOGGER.warn("{}: the file {} is corrupt", description, name);
      return null;
    }
    int version = bytes.getInt(Integer.BYTES);
    if (version < MIN_FORMAT_VERSION || version > FORMAT_VERSION) {
      throw new IllegalStateException(
          "the checkpoint has format version %d, but this release reads only versions %d to %d"
              .formatted(version, MIN_FORMAT_VERSION, FORMAT_VERSION));
    }
    return new StoredRecord(
        Arrays.copyOfRange(bytes.array(), HEADER_BYTES, bytes.capacity()),
        version - VERSION_OFFSET);
  }

  private record StoredRecord(byte[] bytes, int revision) {}

  private static int computeChecksum(ByteBuffer manifestBytes) {
    return Checksums.computeCrc32c(
        manifestBytes.duplicate().clear(), Integer.BYTES, manifestBytes.capacity() - Integer.BYTES);
  }
}
