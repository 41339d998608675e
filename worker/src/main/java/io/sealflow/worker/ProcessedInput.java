package io.sealflow.worker;

import io.sealflow.protocol.metadata.PoisonDecisions.InputPoint;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.worker.checkpoint.CheckpointStore;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.ShardContext;

/**
 * The input that the runs of one replica have processed. A stage in mode ARRIVAL has no local
 * output log that could tell whether a failing record has succeeded before.
 */
final class ProcessedInput {
  private static final RecordCodec<InputPoint> CODEC = RecordCodec.of(InputPoint.class);

  private final ShardContext context;
  private final CheckpointStore store;
  private Frontier frontier;

  /** Reads what {@code store} has recorded. */
  ProcessedInput(ShardContext context, CheckpointStore store) {
    this.context = context;
    this.store = store;
    byte[] bytes = store.readProcessedInput();
    frontier =
        bytes == null ? context.getInitialFrontier() : context.toFrontier(CODEC.decode(bytes));
  }

  static boolean isNeeded(ShardContext context, ShardProgram program) {
    return context.getStage().mode().hasWrittenOutputs()
        && !ShardProgram.findCustomComponents(context, program.pipeline()).isEmpty();
  }

  Frontier getFrontier() {
    return frontier;
  }

  void recordFrontier(Frontier completed) {
    if (!context.hasReached(frontier, completed)) {
      InputPoint point = frontier.toInputPoint().merge(completed.toInputPoint());
      frontier = context.toFrontier(point);
      store.writeProcessedInput(CODEC.encode(point));
    }
  }
}
