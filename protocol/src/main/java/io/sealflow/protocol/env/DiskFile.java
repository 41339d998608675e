package io.sealflow.protocol.env;

import java.nio.ByteBuffer;

/** An open file. Reads and writes go through the page cache on the calling thread. */
public interface DiskFile extends AutoCloseable {
  /** Writes all remaining bytes of {@code source} at {@code position}. */
  void write(long position, ByteBuffer source);

  /** Fills {@code target} from {@code position}, up to the end of the file; returns the count. */
  int read(long position, ByteBuffer target);

  long getSize();

  void truncate(long size);

  /**
   * Makes all earlier writes durable in the background, then runs {@code onDurable} on the event
   * loop. A failed sync stops the node and never runs {@code onDurable}.
   */
  void sync(Runnable onDurable);

  /**
   * As {@link #sync}, but need only write the given range to the disk, and promises no durability.
   * A later sync then has less to write at once.
   */
  default void flushRange(long position, long byteCount, Runnable onFlushed) {
    sync(onFlushed);
  }

  /** Closes the file after its pending syncs. */
  @Override
  void close();
}
