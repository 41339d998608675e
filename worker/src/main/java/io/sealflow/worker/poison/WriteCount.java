package io.sealflow.worker.poison;

import io.sealflow.protocol.engine.Callback;
import io.sealflow.protocol.engine.CallbackFilter;
import io.sealflow.protocol.engine.Settlement;
import io.sealflow.protocol.id.PoisonRecord;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.OutputPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Counts the writes that equal a skipped one, up to a limit. It runs no callback. */
final class WriteCount implements Probe, CallbackFilter {
  private final Skips skips;
  private final Frontier limit;
  private @Nullable Settlement settlement;

  WriteCount(Skips skips, Frontier limit) {
    this.skips = skips;
    this.limit = limit;
  }

  @Override
  public void start(ReplicaRun run) {
    run.setInputLimit(limit);
  }

  @Override
  public Status proceed(ReplicaRun run) {
    if (settlement == null) {
      if (!run.isAtInputLimit()) {
        return run.processInput() ? Status.RUNNING : Status.WAITING;
      }
      settlement =
          run.settleState(skips.getRecords().stream().map(PoisonRecord::component).toList());
    }
    return settlement.proceed() ? Status.FINISHED : Status.RUNNING;
  }

  @Override
  public List<OutputPosition> getComparedEnds(List<OutputPosition> starts) {
    return starts;
  }

  @Override
  public List<PoisonRecord> getListedRecords() {
    return skips.getRecords();
  }

  @Override
  public Action selectAction(Callback callback) {
    skips.countWrite(callback);
    return Action.RUN;
  }

  @Override
  public boolean isDryRun(String component) {
    return true;
  }
}
