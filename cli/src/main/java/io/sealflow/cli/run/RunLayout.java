package io.sealflow.cli.run;

import io.sealflow.node.ClusterLayout;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * Sizes the cluster of {@code sealflow run}. Each node spends several CPU-seconds on its start and
 * its JIT compilation, so a shard must have more work than that.
 */
public record RunLayout(long inputBytes, int fileCount, int stageCount, int coreCount) {
  private static final long STAGE_INPUT_BYTES_PER_SHARD = 1_000_000_000;
  private static final long MAX_SMALL_INPUT_BYTES = 128_000_000;
  private static final int MAX_CORES_OF_SHARED_NODES = 4;
  private static final int CORES_PER_SHARD = 8;

  public static RunLayout ofInputs(Map<String, List<Path>> inputs, int stageCount) {
    return new RunLayout(
        inputs.values().stream()
            .flatMap(List::stream)
            .mapToLong(file -> file.toFile().length())
            .sum(),
        InputFiles.countFiles(inputs),
        stageCount,
        Runtime.getRuntime().availableProcessors());
  }

  public int chooseShardCount() {
    return Math.clamp(
        Math.ceilDiv(inputBytes * stageCount, STAGE_INPUT_BYTES_PER_SHARD), 1, getMaxShardCount());
  }

  /** One controller is enough, because the run ends if any node fails. */
  public ClusterLayout chooseNodes(int shardCount) {
    int workerCount = 3 * Math.min(shardCount, getMaxShardCount());
    // A file is one log, which three nodes store.
    ClusterLayout layout = new ClusterLayout(1, Math.min(workerCount, 3 * fileCount), workerCount);
    if (inputBytes < MAX_SMALL_INPUT_BYTES) {
      return layout.withSharedNodes().withoutOptimizingCompiler();
    }
    if (coreCount > MAX_CORES_OF_SHARED_NODES) {
      return layout.withSharing(ClusterLayout.Sharing.PROCESSES);
    }
    // On few cores, the compiler takes its time from the pipeline.
    return inputBytes * stageCount < STAGE_INPUT_BYTES_PER_SHARD
        ? layout.withSharedNodes().withoutOptimizingCompiler()
        : layout.withSharedNodes();
  }

  private int getMaxShardCount() {
    return Math.max(1, coreCount / CORES_PER_SHARD);
  }
}
