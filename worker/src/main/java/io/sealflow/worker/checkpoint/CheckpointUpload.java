package io.sealflow.worker.checkpoint;

import static java.util.Objects.requireNonNull;

import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.protocol.archive.Archive;
import io.sealflow.protocol.archive.ArchiveException;
import io.sealflow.protocol.archive.ArchiveKeys;
import io.sealflow.protocol.archive.ArchivedCheckpoint;
import io.sealflow.protocol.archive.Blob;
import io.sealflow.protocol.archive.Futures;
import io.sealflow.protocol.archive.UploadContext;
import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.DiskFile;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.worker.checkpoint.Manifest.StoredFile;
import io.sealflow.worker.shard.ShardContext;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;

/**
 * Copies one checkpoint to the archive. It reads hard links of the files, so the replica is free to
 * replace its checkpoint meanwhile.
 */
public final class CheckpointUpload {
  /** The directory, in that of the node, with the links of all running uploads. */
  public static final String DIRECTORY_NAME = "archive-uploads";

  private static final int READ_BYTES = 1 << 19;
  private static final int CONCURRENT_FILE_COUNT = 4;

  private final UploadContext upload;
  private final Disk links;
  private final Runnable onCorruption;
  private final Map<String, ArchivedCheckpoint.File> filesByName = new HashMap<>();

  private CheckpointUpload(UploadContext upload, Disk links, Runnable onCorruption) {
    this.onCorruption = onCorruption;
    this.upload = upload;
    this.links = links;
  }

  /** Uploads the files of the checkpoint in {@code store} that {@code archivedFiles} lacks. */
  public static CompletableFuture<ArchivedCheckpoint> uploadCheckpoint(
      UploadContext upload,
      ShardContext shard,
      CheckpointStore store,
      CheckpointEndpoint endpoint,
      List<ArchivedCheckpoint.File> archivedFiles) {
    Manifest manifest = store.getManifest();
    if (manifest == null || !shard.isFingerprintCurrent(manifest.getProgramFingerprint())) {
      throw new ArchiveException(shard.getDescription() + " has no current checkpoint");
    }
    var position =
        new ShardStatus.Checkpoint(
            ResumeOffsets.getOffsets(shard, manifest.frontier(), manifest.outputs()),
            shard.readsSteps() ? manifest.frontier().step() : 0);
    List<LogPosition> outputEnds =
        shard.getLogEnds(manifest.outputs()).stream()
            .map(end -> new LogPosition(end.log(), end.offset()))
            .toList();
    int level = upload.archive().getFeatureLevel();
    int decisionCount = shard.getPoisonDecisions().size();
    Disk uploads = shard.node().disk().openDirectory(DIRECTORY_NAME);
    return new CheckpointUpload(
            upload,
            uploads.openDirectory(upload.id().toString()),
            () -> endpoint.onCorruptionReport(manifest.getStateFile()))
        .uploadFiles(store.getDirectory(), manifest.files(), archivedFiles)
        .whenComplete((_, _) -> uploads.delete(upload.id().toString()))
        .thenApply(
            files ->
                new ArchivedCheckpoint(
                    shard.id().stage(),
                    shard.id().shard(),
                    shard.node().node().id(),
                    RecordCodec.of(Manifest.class).encode(manifest, level),
                    level,
                    files,
                    position,
                    outputEnds,
                    decisionCount));
  }

  private CompletableFuture<List<ArchivedCheckpoint.File>> uploadFiles(
      Disk directory, List<StoredFile> files, List<ArchivedCheckpoint.File> archivedFiles) {
    Map<StoredFile, ArchivedCheckpoint.File> reusable = new HashMap<>();
    archivedFiles.forEach(
        file ->
            reusable.put(
                new StoredFile(file.name(), file.contents().sizeBytes(), file.checksum()), file));
    List<ArchivedCheckpoint.File> newFiles = new ArrayList<>();
    for (StoredFile stored : files) {
      ArchivedCheckpoint.File file = reusable.get(stored);
      if (file == null) {
        String keyPrefix = ArchiveKeys.CHECKPOINTS + upload.id() + "." + newFiles.size();
        file =
            new ArchivedCheckpoint.File(
                stored.name(), stored.checksum(), new Blob(keyPrefix, stored.sizeBytes()));
        links.linkFile(directory, stored.name(), stored.name());
        newFiles.add(file);
      }
      filesByName.put(file.name(), file);
    }
    return Futures.runForEach(newFiles.iterator(), CONCURRENT_FILE_COUNT, this::uploadFile)
        .thenApply(
            _ -> files.stream().map(file -> requireNonNull(filesByName.get(file.name()))).toList());
  }

  /** Reads the parts in order, for the checksum, and writes each while it reads the next. */
  private CompletableFuture<Void> uploadFile(ArchivedCheckpoint.File file) {
    CRC32C checksum = new CRC32C();
    List<CompletableFuture<Void>> writes = new ArrayList<>();
    return Futures.repeatWhile(
            () ->
                writes.size() < file.contents().getPartCount()
                    && writes.stream().noneMatch(CompletableFuture::isCompletedExceptionally),
            () -> {
              int index = writes.size();
              CompletableFuture<Void> read = new CompletableFuture<>();
              writes.add(
                  upload
                      .buffers()
                      .runWithBuffer(
                          buffer ->
                              readPart(file, index, Archive.beginObject(buffer), checksum)
                                  .whenComplete((_, _) -> read.complete(null))
                                  .thenCompose(
                                      _ ->
                                          upload
                                              .archive()
                                              .writeObject(
                                                  file.contents().getPartKey(index), buffer))));
              return read;
            })
        .thenCompose(_ -> Futures.awaitAll(writes))
        .thenRun(
            () -> {
              if ((int) checksum.getValue() != file.checksum()) {
                onCorruption.run();
                throw new ArchiveException("the checkpoint file " + file.name() + " is corrupt");
              }
            });
  }

  private CompletableFuture<Void> readPart(
      ArchivedCheckpoint.File file, int index, WireWriter buffer, CRC32C checksum) {
    int partBytes = file.contents().getPartBytes(index);
    int start = buffer.reserve(partBytes + Integer.BYTES);
    buffer.truncate(start + partBytes);
    ByteBuffer part = ByteBuffer.wrap(buffer.getBuffer(), start, partBytes).slice();
    return Futures.repeatWhile(
        part::hasRemaining,
        () ->
            upload
                .awaitNextSlice()
                .thenRun(
                    () -> {
                      int length = Math.min(READ_BYTES, part.remaining());
                      try (DiskFile source = links.openFile(file.name())) {
                        source.read(
                            (long) index * Blob.PART_BYTES + part.position(),
                            part.slice(part.position(), length));
                      }
                      checksum.update(part.slice(part.position(), length));
                      part.position(part.position() + length);
                    }));
  }
}
