package io.sealflow.cli.run;

import io.sealflow.client.SendResult;
import io.sealflow.gateway.RecordSender;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchSizes;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/**
 * Blocks while the batches without an outcome would exceed a size. A producer counts only events.
 */
final class ByteLimitedSender implements RecordSender.BatchSender {
  private final RecordSender.BatchSender target;
  private final int maxBytes;
  private final Semaphore availableBytes;

  ByteLimitedSender(RecordSender.BatchSender target, int maxBytes) {
    this.target = target;
    this.maxBytes = maxBytes;
    availableBytes = new Semaphore(maxBytes);
  }

  /** A batch above the limit is sent once all earlier ones have their outcome. */
  @Override
  public CompletableFuture<SendResult> sendBatch(long[] sequences, Batch batch) {
    int sizeBytes = (int) Math.min(maxBytes, BatchSizes.getRetainedBytes(batch));
    availableBytes.acquireUninterruptibly(sizeBytes);
    return target
        .sendBatch(sequences, batch)
        .whenComplete((_, _) -> availableBytes.release(sizeBytes));
  }
}
