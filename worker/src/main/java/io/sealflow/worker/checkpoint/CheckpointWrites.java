package io.sealflow.worker.checkpoint;

import io.sealflow.protocol.env.DiskFile;
import java.nio.ByteBuffer;
import java.util.function.LongConsumer;

/**
 * Writes checkpoint files and syncs them piece by piece. One sync of a whole file would delay those
 * of the journals on the same disk (journal/replacement.md).
 */
final class CheckpointWrites {
  static final long SYNC_INTERVAL_BYTES = 2 << 20;

  private CheckpointWrites() {}

  /** Writes {@code bytes} at {@code position}. The file still needs a sync at its end. */
  static void writeBytes(DiskFile file, long position, ByteBuffer bytes) {
    long end = position + bytes.remaining();
    file.write(position, bytes);
    if (end / SYNC_INTERVAL_BYTES > position / SYNC_INTERVAL_BYTES) {
      file.sync(() -> {});
    }
  }

  /**
   * Flushes the complete pieces from {@code position} on, one after the other, also those that are
   * written meanwhile.
   *
   * @param onFlushed receives the end of each piece
   */
  static void flushPieces(DiskFile file, long position, LongConsumer onFlushed, Runnable onDone) {
    long end = position + SYNC_INTERVAL_BYTES;
    if (end > file.getSize()) {
      onDone.run();
      return;
    }
    file.flushRange(
        position,
        SYNC_INTERVAL_BYTES,
        () -> {
          onFlushed.accept(end);
          flushPieces(file, end, onFlushed, onDone);
        });
  }
}
