package io.sealflow.protocol.env;

import java.nio.ByteBuffer;

/** The contents of an immutable file. They must not be read after {@link #close}. */
public interface FileMapping extends AutoCloseable {
  /** Returns the whole file, for absolute reads. A read of an uncached page waits for the disk. */
  ByteBuffer getBytes();

  /** Returns whether the page cache has the byte at {@code position}. */
  default boolean isCached(int position) {
    return true;
  }

  /** Starts to read a range into the page cache, and does not wait for it. */
  default void prefetchPages(int position, int byteCount) {}

  @Override
  default void close() {}
}
