package io.sealflow.worker;

import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.metadata.PoisonDecisions.InputPoint;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.worker.checkpoint.CheckpointStore;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.ShardContext;
import java.util.List;

/**
 * The input behind the output that the runs of one replica have released. A stage in mode ARRIVAL
 * has no local output log that could tell whether a failing record has succeeded before.
 *
 * <p>Writes alternate between two slots, so a torn write leaves the last durable frontier intact.
 */
final class ProcessedInput {
  private static final RecordCodec<InputPoint> CODEC = RecordCodec.of(InputPoint.class);

  private final ShardContext context;
  private final CheckpointStore store;
  private Frontier frontier;
  private int nextSlot;
  private boolean isSyncing = true;

  /** Syncs both slots first, because an earlier run may have ended during a sync. */
  ProcessedInput(ShardContext context, CheckpointStore store) {
    this.context = context;
    this.store = store;
    frontier = readFrontier(context, store);
    nextSlot =
        context.hasReached(context.toFrontier(readSlot(context, store, 0)), frontier) ? 1 : 0;
    store.initializeProcessedInput(CODEC.encode(frontier.toInputPoint()), this::onSynced);
  }

  static boolean isNeeded(ShardContext context, CompiledPipeline pipeline) {
    return context.getStage().mode().hasWrittenOutputs()
        && !ShardProgram.findCustomComponents(context, pipeline).isEmpty();
  }

  static Frontier readFrontier(ShardContext context, CheckpointStore store) {
    return context.toFrontier(readSlot(context, store, 0).merge(readSlot(context, store, 1)));
  }

  private static InputPoint readSlot(ShardContext context, CheckpointStore store, int slot) {
    byte[] bytes = store.readProcessedInput(slot);
    return bytes == null ? context.getInitialFrontier().toInputPoint() : CODEC.decode(bytes);
  }

  Frontier getFrontier() {
    return frontier;
  }

  /** Makes the started frontier of {@code replica} durable, and then releases its held output. */
  void releaseOutput(ShardReplica replica) {
    List<Runnable> releases = isSyncing ? List.of() : replica.pollHeldOutput();
    if (releases.isEmpty()) {
      return;
    }
    Runnable onDurable =
        () -> {
          releases.forEach(Runnable::run);
          onSynced();
        };
    InputPoint point = frontier.toInputPoint().merge(replica.getStartedFrontier().toInputPoint());
    if (context.hasReached(frontier, context.toFrontier(point))) {
      onDurable.run();
      return;
    }
    frontier = context.toFrontier(point);
    isSyncing = true;
    store.writeProcessedInput(nextSlot, CODEC.encode(point), onDurable);
    nextSlot = 1 - nextSlot;
  }

  private void onSynced() {
    isSyncing = false;
    context.listener().onReady();
  }
}
