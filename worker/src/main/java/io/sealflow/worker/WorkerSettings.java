package io.sealflow.worker;

import io.sealflow.protocol.engine.CallbackPolicy;
import io.sealflow.protocol.metadata.IdRange;
import io.sealflow.storage.journal.JournalSettings;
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
 * @param processWorkerCount the workers in the process, which share its fixed uses of the heap
 */
public record WorkerSettings(
    long memoryBudgetBytes,
    Duration checkpointInterval,
    long orderBufferBytes,
    int maxPendingRows,
    long diskReserveBytes,
    Duration callbackTimeout,
    int processWorkerCount) {
  private static final int MAX_FEED_WINDOW_BYTES = 16 << 20;

  /**
   * One chunk can fill the window, and no checkpoint can free disk space before all of its state
   * has been stored.
   */
  private static final int RESERVE_BYTES_PER_WINDOW_BYTE = 8;

  public static final WorkerSettings DEFAULT =
      new WorkerSettings(
          Runtime.getRuntime().maxMemory() / 4,
          Duration.ofSeconds(5),
          16 << 20,
          1 << 18,
          getDiskReserveBytes(JournalSettings.DEFAULT));

  /** Returns the size of the encoded chunks that may wait at a shard, for each of its feeds. */
  int getFeedWindowBytes(ShardContext shard) {
    IdRange feeds = shard.getVersion().feeds();
    long stageBytes = memoryBudgetBytes / 2 / (feeds.end() - feeds.start());
    long maxBytes =
        diskReserveBytes == 0
            ? MAX_FEED_WINDOW_BYTES
            : Math.min(MAX_FEED_WINDOW_BYTES, diskReserveBytes / RESERVE_BYTES_PER_WINDOW_BYTE);
    return (int) Math.min(maxBytes, stageBytes / shard.countLocalShards());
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

  /** Creates the settings of a process's only worker. */
  public WorkerSettings(
      long memoryBudgetBytes,
      Duration checkpointInterval,
      long orderBufferBytes,
      int maxPendingRows,
      long diskReserveBytes,
      Duration callbackTimeout) {
    this(
        memoryBudgetBytes,
        checkpointInterval,
        orderBufferBytes,
        maxPendingRows,
        diskReserveBytes,
        callbackTimeout,
        1);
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
        callbackTimeout,
        workerCount);
  }

  /** Returns these settings with the disk reserve that suits the node's {@code journal}. */
  public WorkerSettings fitToJournal(JournalSettings journal) {
    return new WorkerSettings(
        memoryBudgetBytes,
        checkpointInterval,
        orderBufferBytes,
        maxPendingRows,
        getDiskReserveBytes(journal),
        callbackTimeout,
        processWorkerCount);
  }

  private static long getDiskReserveBytes(JournalSettings journal) {
    return journal.reserveBytes() * 9 / 16;
  }

  public WorkerSettings withCallbackTimeout(Duration timeout) {
    return new WorkerSettings(
        memoryBudgetBytes,
        checkpointInterval,
        orderBufferBytes,
        maxPendingRows,
        diskReserveBytes,
        timeout,
        processWorkerCount);
  }
}
