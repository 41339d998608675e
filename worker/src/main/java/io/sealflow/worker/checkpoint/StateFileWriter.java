package io.sealflow.worker.checkpoint;

import io.sealflow.protocol.engine.SlicedIo;
import io.sealflow.protocol.engine.SnapshotWriter;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.DiskFile;
import io.sealflow.worker.checkpoint.Manifest.StoredFile;
import java.io.BufferedOutputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Writes a state file in slices. It can be abandoned between them. */
final class StateFileWriter {
  private static final int BUFFER_BYTES = 1 << 18;

  private static final class DiskFullException extends IOException {
    private static final long serialVersionUID = 1;
  }

  /** Starts to encode the state. */
  interface Encoder {
    SnapshotWriter startSnapshot(DataOutput output) throws IOException;
  }

  private final Disk directory;
  private final String name;
  private final LongSupplier usableBytes;
  private final CRC32C checksum = new CRC32C();
  private final SlicedIo slices;
  private @Nullable SnapshotWriter snapshot;
  private final LongConsumer onSynced;
  private long sizeBytes;
  private long syncedBytes;
  private boolean isFlushing;
  private boolean isDiskFull;

  /**
   * Creates a writer that starts {@code encoder} in its first slice, and passes {@code onSynced}
   * the flushed size whenever {@link #awaitsSync} may have become false.
   */
  StateFileWriter(
      Disk directory,
      String name,
      LongSupplier usableBytes,
      Encoder encoder,
      LongConsumer onSynced) {
    this.onSynced = onSynced;
    this.directory = directory;
    this.name = name;
    this.usableBytes = usableBytes;
    var output = new DataOutputStream(new BufferedOutputStream(new FileAppender(), BUFFER_BYTES));
    slices =
        SlicedIo.repeat(1, () -> snapshot = encoder.startSnapshot(output))
            .andThen(() -> SlicedIo.of(output::flush));
  }

  /** Returns whether the state must not change before the next slice. */
  boolean isBlocking() {
    return snapshot == null || snapshot.isBlocking();
  }

  /** Returns whether further slices would queue up at the disk, ahead of the journals' syncs. */
  boolean awaitsSync() {
    return sizeBytes - syncedBytes >= 2 * CheckpointWrites.SYNC_INTERVAL_BYTES;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  String getName() {
    return name;
  }

  /** Writes one slice; returns true when {@link #getFile} has the result. */
  boolean writeSlice() {
    try {
      return slices.proceed();
    } catch (DiskFullException e) {
      isDiskFull = true;
      directory.delete(name);
      return true;
    } catch (IOException e) {
      throw new IllegalStateException("the state cannot be encoded: " + e.getMessage(), e);
    }
  }

  /** Returns null if the state exceeded the usable bytes, in which case no file is left. */
  @Nullable StoredFile getFile() {
    return isDiskFull ? null : new StoredFile(name, sizeBytes, (int) checksum.getValue());
  }

  /** The slices that block the replica are written without a pause, so many pieces may wait. */
  private void startFlushing() {
    if (isFlushing || sizeBytes - syncedBytes < CheckpointWrites.SYNC_INTERVAL_BYTES) {
      return;
    }
    isFlushing = true;
    DiskFile file = directory.openFile(name);
    CheckpointWrites.flushPieces(
        file,
        syncedBytes,
        end -> {
          syncedBytes = end;
          onSynced.accept(end);
        },
        () -> {
          isFlushing = false;
          file.close();
        });
  }

  private final class FileAppender extends OutputStream {
    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      if (length > usableBytes.getAsLong()) {
        throw new DiskFullException();
      }
      try (DiskFile file = directory.openFile(name)) {
        file.write(sizeBytes, ByteBuffer.wrap(bytes, offset, length));
      }
      checksum.update(bytes, offset, length);
      sizeBytes += length;
      startFlushing();
    }
  }
}
