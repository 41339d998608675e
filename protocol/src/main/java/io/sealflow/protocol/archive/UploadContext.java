package io.sealflow.protocol.archive;

import io.sealflow.protocol.env.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** What one upload of a node runs with. */
public record UploadContext(
    UploadId id, EventLoop loop, Archive archive, BufferPool buffers, BooleanSupplier isCancelled) {
  /** The time for which an upload keeps the event loop from its other work. */
  public static final long SLICE_NANOS = 500_000;

  /** Ends once the loop has read its sockets again; fails if the upload has been cancelled. */
  public CompletableFuture<Void> awaitNextSlice() {
    return Futures.awaitDelay(loop, Duration.ZERO)
        .thenRun(
            () -> {
              if (isCancelled.getAsBoolean()) {
                throw new ArchiveException("the upload " + id + " was cancelled");
              }
            });
  }
}
