package io.sealflow.worker;

import io.sealflow.protocol.env.Disk;
import io.sealflow.worker.shard.OutputLog;
import io.sealflow.worker.shard.OutputPosition;
import org.jspecify.annotations.Nullable;

/** Supplies the outputs that a run of a {@link ShardReplica} does not write itself. */
interface ReplacedLogs {
  /** Returns null if the run writes the stage's output {@code index}. */
  @Nullable OutputLog openLog(int index, OutputPosition start, Disk directory);
}
