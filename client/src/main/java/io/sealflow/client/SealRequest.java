package io.sealflow.client;

import io.sealflow.protocol.seal.SealKey;
import io.sealflow.protocol.seal.SealMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A seal, or a flush. */
final class SealRequest extends ProducerRequest {
  final SealMap region;

  /** A flush only waits for earlier requests, and needs no entry of its own. */
  final boolean isFlush;

  final CompletableFuture<Void> future = new CompletableFuture<>();

  /** Where the part of a large region starts that is not yet appended; null at its start. */
  @Nullable SealKey nextKey;

  SealRequest(SealMap region, boolean isFlush) {
    this.isFlush = isFlush;
    this.region = region;
  }

  @Override
  int getWeight() {
    return 1;
  }

  @Override
  @SuppressWarnings("NullAway") // A Void future holds null.
  void complete() {
    future.complete(null);
  }

  @Override
  void fail(ProducerException error) {
    future.completeExceptionally(error);
  }
}
