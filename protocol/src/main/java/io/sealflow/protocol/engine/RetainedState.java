package io.sealflow.protocol.engine;

/**
 * Tables of an ended engine that stay in the heap, so that a successor on the same node need not
 * restore them. They equal the engine's last snapshot, and never change a result.
 */
public interface RetainedState extends AutoCloseable {
  RetainedState NONE =
      new RetainedState() {
        @Override
        public long getHeapBytes() {
          return 0;
        }

        @Override
        public void close() {}
      };

  /** Returns the heap of the tables that no successor has taken. */
  long getHeapBytes();

  /** Frees those tables. */
  @Override
  void close();
}
