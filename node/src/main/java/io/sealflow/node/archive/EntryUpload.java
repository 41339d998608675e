package io.sealflow.node.archive;

import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.protocol.archive.ArchiveMessages.EntriesTask;
import io.sealflow.protocol.archive.EntryObject;
import io.sealflow.protocol.archive.EntryObjectWriter;
import io.sealflow.protocol.archive.Futures;
import io.sealflow.protocol.archive.UploadContext;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.CommittedLogs;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.topology.SealSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/** Copies committed entries of one log group from this node's journal to the archive. */
final class EntryUpload {
  /** Leaves room for the last entry in a buffer of 4 MiB. */
  private static final int OBJECT_BYTES = 3 << 20;

  /** A failure repeats at most this many objects. */
  private static final int MAX_OBJECT_COUNT = 64;

  private final UploadContext upload;
  private final EntriesTask task;
  private final CommittedLogs logs;
  private final ToLongBiFunction<LogId, Long> tags;
  private final @Nullable SealSpec seal;
  private final List<CompletableFuture<Void>> writes = new ArrayList<>();
  private final Map<Integer, EntryObject> objectsByNumber = new TreeMap<>();
  private int rangeIndex;
  private long offset;

  /** {@code seal} is that of the source, if the task's group is one. */
  EntryUpload(
      UploadContext upload,
      EntriesTask task,
      CommittedLogs logs,
      ToLongBiFunction<LogId, Long> tags,
      @Nullable SealSpec seal) {
    this.upload = upload;
    this.task = task;
    this.logs = logs;
    this.tags = tags;
    this.seal = seal;
  }

  /** Reads each object while the earlier ones are being written. */
  CompletableFuture<List<EntryObject>> uploadEntries() {
    return Futures.repeatWhile(
            () ->
                hasRemainingRanges()
                    && writes.size() < MAX_OBJECT_COUNT
                    && writes.stream().noneMatch(CompletableFuture::isCompletedExceptionally),
            () -> {
              int number = writes.size();
              CompletableFuture<Void> read = new CompletableFuture<>();
              writes.add(
                  upload.buffers().runWithBuffer(buffer -> uploadObject(number, buffer, read)));
              return read;
            })
        .thenCompose(_ -> Futures.awaitAll(writes))
        .thenApply(_ -> List.copyOf(objectsByNumber.values()));
  }

  private CompletableFuture<Void> uploadObject(
      int number, WireWriter buffer, CompletableFuture<Void> read) {
    buffer.setRevision(upload.archive().getFeatureLevel());
    EntryObjectWriter writer =
        new EntryObjectWriter(task.group(), seal, buffer, upload.loop().getWallClockMillis());
    return Futures.repeatWhile(
            () -> canAddEntry(writer),
            () -> upload.awaitNextSlice().thenRun(() -> readSlice(writer)))
        .whenComplete((_, _) -> upload.loop().execute(() -> read.complete(null)))
        .thenCompose(
            _ ->
                writer.isEmpty()
                    ? CompletableFuture.completedFuture(null)
                    : writer
                        .writeObject(
                            upload.archive(), task.keyPrefix() + upload.id() + "." + number)
                        .thenAccept(object -> objectsByNumber.put(number, object)));
  }

  private void readSlice(EntryObjectWriter writer) {
    long endNanos = upload.loop().getMonotonicNanos() + UploadContext.SLICE_NANOS;
    do {
      EntryObject.Range range = task.ranges().get(rangeIndex);
      LogId log = task.group().getLog(range.logIndex());
      offset = Math.max(offset, range.fromOffset());
      LogEntry entry = offset < range.toOffset() ? logs.readCommitted(log, offset) : null;
      if (entry == null) {
        rangeIndex++;
        offset = 0;
      } else {
        writer.addEntry(range.logIndex(), offset, tags.applyAsLong(log, offset), entry);
        offset++;
      }
    } while (canAddEntry(writer) && upload.loop().getMonotonicNanos() < endNanos);
  }

  private boolean canAddEntry(EntryObjectWriter writer) {
    return hasRemainingRanges() && writer.getSizeBytes() < OBJECT_BYTES;
  }

  private boolean hasRemainingRanges() {
    return rangeIndex < task.ranges().size();
  }
}
