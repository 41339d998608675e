package io.sealflow.protocol.archive;

import io.sealflow.columnar.bytes.WireWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/** Bounds the objects that are in the heap at once. It belongs to one event loop. */
public final class BufferPool {
  private final Deque<WireWriter> freeBuffers = new ArrayDeque<>();
  private final Deque<CompletableFuture<WireWriter>> waiters = new ArrayDeque<>();
  private final Predicate<byte[]> isInUse;

  /** A buffer is replaced if {@code isInUse} holds for its array after its action has ended. */
  public BufferPool(int bufferCount, Predicate<byte[]> isInUse) {
    this.isInUse = isInUse;
    for (int index = 0; index < bufferCount; index++) {
      freeBuffers.add(new WireWriter());
    }
  }

  /** Lends {@code action} a buffer until its result is done. Callers are served in turn. */
  public <T> CompletableFuture<T> runWithBuffer(Function<WireWriter, CompletableFuture<T>> action) {
    CompletableFuture<WireWriter> acquired = new CompletableFuture<>();
    if (freeBuffers.isEmpty()) {
      waiters.add(acquired);
    } else {
      acquired.complete(freeBuffers.removeLast());
    }
    return acquired.thenCompose(
        buffer ->
            CompletableFuture.completedFuture(buffer)
                .thenCompose(action)
                .whenComplete((value, failure) -> releaseBuffer(buffer)));
  }

  private void releaseBuffer(WireWriter used) {
    WireWriter buffer = isInUse.test(used.getBuffer()) ? new WireWriter() : used;
    if (waiters.isEmpty()) {
      freeBuffers.add(buffer);
    } else {
      waiters.removeFirst().complete(buffer);
    }
  }
}
