package io.sealflow.worker.checkpoint;

import io.sealflow.protocol.engine.SlicedIo;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.DiskFile;
import io.sealflow.protocol.wire.Checksums;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.worker.checkpoint.Manifest.StoredFile;
import io.sealflow.worker.shard.ShardContext;
import java.io.DataInput;
import java.io.DataOutput;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory of one shard replica: spill files, state files and the manifest of the current
 * checkpoint. Replacing the manifest by a rename is the atomic step of a checkpoint.
 *
 * <pre>manifest: checksum(4) version(4) record</pre>
 */
public final class CheckpointStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointStore.class);
  private static final int FORMAT_VERSION = 3;
  private static final int HEADER_BYTES = 8;
  private static final int MAX_MANIFEST_BYTES = 64 << 20;
  private static final int BLOCK_BYTES = 1 << 18;
  private static final int BLOCKS_PER_TASK = 16;
  private static final Duration TASK_DELAY = Duration.ofMillis(1);
  private static final String MANIFEST_NAME = "manifest";
  private static final String TEMPORARY_NAME = "manifest.tmp";

  private final ShardContext context;
  private final Disk directory;
  private final long reserveBytes;
  private @Nullable Manifest manifest;
  private long generation;

  /** Creates a store whose checkpoints leave {@code reserveBytes} of the disk free. */
  public CheckpointStore(ShardContext context, Disk directory, long reserveBytes) {
    this.reserveBytes = reserveBytes;
    this.context = context;
    this.directory = directory;
  }

  public Disk getDirectory() {
    return directory;
  }

  /** Returns the current checkpoint, or null if there is none. */
  public @Nullable Manifest getManifest() {
    return manifest;
  }

  long getUsableBytes() {
    return directory.getFreeBytes() - reserveBytes;
  }

  String getFingerprint() {
    return Objects.requireNonNull(context.metadata().getDeployment()).fingerprint();
  }

  /**
   * Finds the stored checkpoint and verifies its files, then runs {@code onLoaded}. A corrupt
   * checkpoint counts as none.
   *
   * @throws IllegalStateException if it has an unknown format or belongs to another pipeline
   */
  public void loadManifest(Runnable onLoaded) {
    Manifest stored = directory.listNames().contains(MANIFEST_NAME) ? readManifest() : null;
    if (stored == null) {
      onLoaded.run();
      return;
    }
    describeFiles(
        stored.getFileNames(),
        files -> {
          if (files.equals(stored.files())) {
            manifest = stored;
          } else {
            LOGGER.warn("{}: a checkpoint file is corrupt", context.getDescription());
          }
          // The previous process may have stopped between the rename and its sync.
          directory.syncDirectory(guardCallback(onLoaded));
        });
  }

  /** Drops the callbacks of all running operations, so that none affects a later run. */
  public void cancelOperations() {
    generation++;
  }

  public void deleteAllFiles() {
    cancelOperations();
    manifest = null;
    directory.delete(MANIFEST_NAME);
    directory.listNames().forEach(directory::delete);
  }

  /** Deletes the files that belong neither to the current checkpoint nor to {@code usedNames}. */
  public void deleteUnusedFiles(Collection<String> usedNames) {
    Set<String> names = new TreeSet<>(directory.listNames());
    names.remove(MANIFEST_NAME);
    names.remove(TEMPORARY_NAME);
    usedNames.forEach(names::remove);
    if (manifest != null) {
      manifest.getFileNames().forEach(names::remove);
    }
    names.forEach(directory::delete);
  }

  /** Returns the slices that verify {@code stateFile} and then start and run {@code decoder}. */
  public SlicedIo readStateFile(StoredFile stateFile, SlicedIo.ItemPart<DataInput> decoder) {
    return StateFileReader.readFile(directory, stateFile, decoder);
  }

  StateFileWriter createStateFile(SlicedIo.ItemPart<DataOutput> encoder) {
    String name = "state-" + Long.toHexString(context.node().loop().getRandom().nextLong());
    return new StateFileWriter(directory, name, this::getUsableBytes, encoder);
  }

  /** Computes sizes and checksums, a few megabytes for each task of the event loop. */
  void describeFiles(List<String> names, Consumer<List<StoredFile>> onDescribed) {
    new FileScan(names, onDescribed).scanBlocks();
  }

  /** Makes the contents and the names of files durable. */
  void syncFiles(List<String> names, Runnable onDurable) {
    if (names.isEmpty()) {
      directory.syncDirectory(guardCallback(onDurable));
      return;
    }
    try (DiskFile file = directory.openFile(names.getFirst())) {
      file.sync(guardCallback(() -> syncFiles(names.subList(1, names.size()), onDurable)));
    }
  }

  /** Makes {@code newManifest}, whose files are durable, the current checkpoint. */
  void installManifest(Manifest newManifest, Runnable onInstalled) {
    byte[] record = RecordCodec.of(Manifest.class).encode(newManifest);
    ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES + record.length);
    bytes.putInt(0).putInt(FORMAT_VERSION).put(record).flip();
    bytes.putInt(0, computeChecksum(bytes));
    Runnable onRenamed =
        () -> {
          manifest = newManifest;
          onInstalled.run();
        };
    try (DiskFile file = directory.openFile(TEMPORARY_NAME)) {
      file.truncate(0);
      file.write(0, bytes);
      file.sync(
          guardCallback(
              () -> {
                directory.rename(TEMPORARY_NAME, MANIFEST_NAME);
                directory.syncDirectory(guardCallback(onRenamed));
              }));
    }
  }

  /** Returns a callback that does nothing after {@link #cancelOperations}. */
  Runnable guardCallback(Runnable callback) {
    long startGeneration = generation;
    return () -> {
      if (generation == startGeneration) {
        callback.run();
      }
    };
  }

  private @Nullable Manifest readManifest() {
    ByteBuffer bytes;
    try (DiskFile file = directory.openFile(MANIFEST_NAME)) {
      bytes = ByteBuffer.allocate((int) Math.min(file.getSize(), MAX_MANIFEST_BYTES));
      file.read(0, bytes);
    }
    if (bytes.capacity() < HEADER_BYTES || bytes.getInt(0) != computeChecksum(bytes)) {
      LOGGER.warn("{}: the checkpoint manifest is corrupt", context.getDescription());
      return null;
    }
    int version = bytes.getInt(Integer.BYTES);
    if (version != FORMAT_VERSION) {
      throw new IllegalStateException(
          "the checkpoint has format version %d, but this release reads only version %d"
              .formatted(version, FORMAT_VERSION));
    }
    Manifest stored =
        RecordCodec.of(Manifest.class)
            .decode(Arrays.copyOfRange(bytes.array(), HEADER_BYTES, bytes.capacity()));
    if (!stored.fingerprint().equals(getFingerprint())) {
      throw new IllegalStateException(
          "the checkpoint belongs to pipeline %s, but pipeline %s is deployed"
              .formatted(stored.fingerprint(), getFingerprint()));
    }
    return stored;
  }

  private static int computeChecksum(ByteBuffer manifestBytes) {
    return Checksums.computeCrc32c(
        manifestBytes.duplicate().clear(), Integer.BYTES, manifestBytes.capacity() - Integer.BYTES);
  }

  private final class FileScan {
    private final List<String> names;
    private final Consumer<List<StoredFile>> onDescribed;
    private final List<StoredFile> files = new ArrayList<>();
    private final CRC32C checksum = new CRC32C();
    private long position;

    FileScan(List<String> names, Consumer<List<StoredFile>> onDescribed) {
      this.names = names;
      this.onDescribed = onDescribed;
    }

    void scanBlocks() {
      for (int count = 0; files.size() < names.size(); count++) {
        if (count == BLOCKS_PER_TASK) {
          context.node().loop().schedule(TASK_DELAY, guardCallback(this::scanBlocks));
          return;
        }
        scanBlock(names.get(files.size()));
      }
      onDescribed.accept(files);
    }

    private void scanBlock(String name) {
      try (DiskFile file = directory.openFile(name)) {
        ByteBuffer block = ByteBuffer.allocate((int) Math.min(BLOCK_BYTES, file.getSize()));
        file.read(position, block);
        position += block.position();
        checksum.update(block.flip());
        if (position >= file.getSize()) {
          files.add(new StoredFile(name, position, (int) checksum.getValue()));
          checksum.reset();
          position = 0;
        }
      }
    }
  }
}
