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

  /** Starts to read the page at {@code position} into the page cache, and does not wait for it. */
  default void prefetchPage(int position) {}

  @Override
  default void close() {}
}
