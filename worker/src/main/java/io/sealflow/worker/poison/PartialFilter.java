package io.sealflow.worker.poison;

import io.sealflow.protocol.engine.Callback;
import io.sealflow.protocol.engine.CallbackFilter;
import io.sealflow.protocol.id.PoisonRecord;
import io.sealflow.worker.shard.Frontier;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Runs no callback of some components, and applies the skips of the others. */
record PartialFilter(
    Set<String> omittedComponents, Skips skips, Supplier<Frontier> completedFrontier)
    implements CallbackFilter {
  @Override
  public List<PoisonRecord> getListedRecords() {
    return skips.getRecords().stream().filter(record -> !isDryRun(record.component())).toList();
  }

  @Override
  public Action selectAction(Callback callback) {
    return skips.isSkipped(callback, completedFrontier) ? Action.SKIP : Action.RUN;
  }

  @Override
  public boolean isDryRun(String component) {
    return omittedComponents.contains(component);
  }
}
