package io.sealflow.controller.replacement;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.leader.LogCloser;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.HeldSources;
import io.sealflow.protocol.metadata.HeldSources.Hold;
import io.sealflow.protocol.metadata.PipelineVersion;
import io.sealflow.protocol.metadata.RecordKey;
import java.util.List;
import java.util.stream.Stream;

/**
 * Stores the {@link HeldSources}. A hold covers the epochs that begin after it, so the writers that
 * it finds are fenced once, and continue in a new epoch.
 */
final class SourceHolder {
  private final LeaderContext context;
  private final ClusterMetadata metadata;
  private final LogCloser logCloser;

  SourceHolder(LeaderContext context, LogCloser logCloser) {
    this.context = context;
    this.logCloser = logCloser;
    metadata = context.getMetadata();
  }

  /** Holds exactly the sources {@code names}, unless the transaction conflicts. */
  void storeHolds(List<String> names) {
    PipelineVersion active = metadata.getVersions().getActive();
    Transaction transaction = context.getStore().beginTransaction();
    List<Hold> holds =
        active.sources().stream()
            .filter(source -> names.contains(getSourceName(source)))
            .map(source -> getOrCreateHold(source, transaction))
            .toList();
    context.getStore().commit(transaction.put(new HeldSources(active.number(), holds)), _ -> {});
  }

  /** The replicas of an epoch that began before the hold would serve it without knowing that. */
  private Hold getOrCreateHold(int source, Transaction transaction) {
    Hold hold = HeldSources.findHold(metadata, source);
    if (hold == null) {
      hold = Hold.createNow(metadata, source);
      transaction.require(RecordKey.ofProducerSet(source));
      hold.getLogs().forEach(log -> transaction.require(RecordKey.ofWrittenLog(log)));
    }
    return hold;
  }

  boolean hasEarlierWriters() {
    return findLogsOfEarlierWriters().findAny().isPresent();
  }

  void fenceEarlierWriters() {
    findLogsOfEarlierWriters().toList().forEach(logCloser::closeLog);
  }

  private Stream<LogId> findLogsOfEarlierWriters() {
    return HeldSources.getHolds(metadata).stream()
        .flatMap(hold -> hold.getLogs().stream().filter(log -> hasEarlierWriter(hold, log)));
  }

  private boolean hasEarlierWriter(Hold hold, LogId log) {
    WrittenLog.Segment open = metadata.getWrittenLog(log).getOpenSegment();
    return open != null && open.epoch() <= hold.lastEpochs()[log.index()];
  }

  List<String> getHeldSources() {
    return HeldSources.getHolds(metadata).stream()
        .map(hold -> getSourceName(hold.source()))
        .toList();
  }

  String getSourceName(int source) {
    return metadata.getVersions().topology().sources().get(source).name();
  }
}
