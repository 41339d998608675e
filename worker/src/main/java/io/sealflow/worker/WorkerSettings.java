package io.sealflow.worker;

import io.sealflow.protocol.engine.CallbackPolicy;
import io.sealflow.protocol.metadata.IdRange;
import io.sealflow.worker.shard.ShardContext;
import java.time.Duration;

/**
 * The resource limits of a worker.
 *
 * @param memoryBudgetBytes for the rows that all engines buffer before they spill
 * @param checkpointInterval the time between checkpoints of a busy shard whose state is small
 * @param orderBufferBytes for each feed of an ordered shard, twice the rows that may wait for their
 *     cut before it stops reading ahead
 * @param maxPendingRows for each output in mode ARRIVAL, the most rows that wait to be committed;
 *     fewer if many outputs share the budget. They also take at most 64 bytes of memory for each
 *     row of this limit.
 * @param diskReserveBytes the free space that spill files leave, besides room for a checkpoint. The
 *     default keeps the journal of an ingest role on the same disk open for marks.
 * @param callbackTimeout after which a callback of a custom component stops its replica
 */
public record WorkerSettings(
    long memoryBudgetBytes,
    Duration checkpointInterval,
    long orderBufferBytes,
    int maxPendingRows,
    long diskReserveBytes,
    Duration callbackTimeout) {
  private static final int MAX_FEED_WINDOW_BYTES = 16 << 20;

  public static final WorkerSettings DEFAULT =
      new WorkerSettings(
          Runtime.getRuntime().maxMemory() / 4,
          Duration.ofSeconds(5),
          16 << 20,
          1 << 18,
          288 << 20);

  /** Returns the size of the encoded chunks that may wait at a shard, for each of its feeds. */
  int getFeedWindowBytes(ShardContext shard) {
    IdRange feeds = shard.getVersion().feeds();
    long stageBytes = memoryBudgetBytes / 2 / (feeds.end() - feeds.start());
    return (int) Math.min(MAX_FEED_WINDOW_BYTES, stageBytes / shard.countLocalShards());
  }

  /** Returns an equal share of the budget for each written output of all shards of the version. */
  long getOutputBudgetBytes(ShardContext shard) {
    IdRange stages = shard.getVersion().stages();
    int outputCount =
        stages.stream()
            .mapToObj(shard.metadata().getVersions()::getShards)
            .filter(shards -> shards.stage().mode().hasWrittenOutputs())
            .mapToInt(shards -> shards.getLatestShards().size() * shards.stage().outputs().size())
            .sum();
    return memoryBudgetBytes / Math.max(1, outputCount);
  }

  /** Creates settings with the default {@code callbackTimeout}. */
  public WorkerSettings(
      long memoryBudgetBytes,
      Duration checkpointInterval,
      long orderBufferBytes,
      int maxPendingRows,
      long diskReserveBytes) {
    this(
        memoryBudgetBytes,
        checkpointInterval,
        orderBufferBytes,
        maxPendingRows,
        diskReserveBytes,
        CallbackPolicy.DEFAULT_TIMEOUT);
  }

  /** Returns the settings of one of {@code workerCount} workers in a process. */
  public WorkerSettings shareMemory(int workerCount) {
    return new WorkerSettings(
        memoryBudgetBytes / workerCount,
        checkpointInterval,
        orderBufferBytes,
        maxPendingRows,
        diskReserveBytes,
        callbackTimeout);
  }

  public WorkerSettings withCallbackTimeout(Duration timeout) {
    return new WorkerSettings(
        memoryBudgetBytes,
        checkpointInterval,
        orderBufferBytes,
        maxPendingRows,
        diskReserveBytes,
        timeout);
  }
}
