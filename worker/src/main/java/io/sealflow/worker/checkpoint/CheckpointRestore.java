package io.sealflow.worker.checkpoint;

import io.sealflow.protocol.archive.Archive;
import io.sealflow.protocol.archive.ArchivedCheckpoint;
import io.sealflow.protocol.archive.Blob;
import io.sealflow.protocol.archive.Futures;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.DiskFile;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.worker.shard.ShardId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Writes an archived checkpoint into the directory of a replica that has not started. */
public final class CheckpointRestore {
  private CheckpointRestore() {}

  /** Ends once the checkpoint is durable. Holds up to {@code partCount} parts in the heap. */
  public static CompletableFuture<Void> downloadCheckpoint(
      EventLoop loop, Archive archive, ArchivedCheckpoint checkpoint, Disk shards, int partCount) {
    String name = new ShardId(checkpoint.stage(), checkpoint.shard()).getDirectoryName();
    Disk directory = shards.openDirectory(name);
    Manifest manifest =
        RecordCodec.of(Manifest.class).decode(checkpoint.manifest(), checkpoint.manifestRevision());
    List<Supplier<CompletableFuture<Void>>> parts = new ArrayList<>();
    for (ArchivedCheckpoint.File file : checkpoint.files()) {
      for (int next = 0; next < file.contents().getPartCount(); next++) {
        int index = next;
        parts.add(
            () ->
                archive
                    .readPart(file.contents(), index)
                    .thenAccept(bytes -> writePart(directory, file, index, bytes)));
      }
    }
    CheckpointStore store = new CheckpointStore(loop, name, directory, 0);
    return Futures.runForEach(parts.iterator(), partCount, Supplier::get)
        .thenCompose(
            _ -> Futures.awaitCallback(done -> store.syncFiles(manifest.getFileNames(), done)))
        .thenCompose(_ -> Futures.awaitCallback(done -> store.installManifest(manifest, done)));
  }

  private static void writePart(
      Disk directory, ArchivedCheckpoint.File file, int index, ByteBuffer bytes) {
    try (DiskFile target = directory.openFile(file.name())) {
      target.write((long) index * Blob.PART_BYTES, bytes);
    }
  }
}
