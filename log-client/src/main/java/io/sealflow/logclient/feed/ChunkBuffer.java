package io.sealflow.logclient.feed;

import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.memory.MemoryPool;

/** Holds the chunks that have arrived and have not been taken. */
public interface ChunkBuffer {
  /** Keeps every chunk in the heap. It suits a process with few readers. */
  ChunkBuffer UNLIMITED =
      new ChunkBuffer() {
        private final MemoryPool sparePool = new MemoryPool(Long.MAX_VALUE);

        @Override
        public MemoryPool getSparePool() {
          return sparePool;
        }

        @Override
        public Entry<FeedChunk> addChunk(FeedChunk chunk) {
          return () -> chunk;
        }
      };

  /** A buffered value. Its owner calls one of the two methods, once. */
  interface Entry<T> {
    /**
     * Removes the value from its buffer, and returns it.
     *
     * @throws LostInputException if it was in a file that is corrupt
     */
    T take();

    default void discard() {}
  }

  /** Buffered input is lost. Its reader is unusable, and the input must be read again. */
  final class LostInputException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public LostInputException(String message) {
      super(message);
    }
  }

  /** Returns the pool in which a stream reserves the credit beyond its share of the window. */
  MemoryPool getSparePool();

  Entry<FeedChunk> addChunk(FeedChunk chunk);
}
