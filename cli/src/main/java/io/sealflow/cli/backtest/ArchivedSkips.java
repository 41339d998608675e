package io.sealflow.cli.backtest;

import io.sealflow.operators.custom.ComponentJars;
import io.sealflow.protocol.engine.Callback;
import io.sealflow.protocol.engine.CallbackFilter;
import io.sealflow.protocol.id.PoisonRecord;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.PoisonDecisions;
import io.sealflow.protocol.metadata.PoisonDecisions.Decision;
import io.sealflow.protocol.topology.Bundle;
import java.util.List;
import java.util.stream.Stream;

/**
 * Skips the poison records that the archived cluster has skipped.
 *
 * @param decidedSkips one record for each decision of an operator
 * @param repeatedSkips see {@link PoisonDecisions#streamRepeatedSkips}
 */
record ArchivedSkips(List<PoisonRecord> decidedSkips, List<PoisonRecord> repeatedSkips)
    implements CallbackFilter {
  /** Returns no skips unless {@code bundle} has the deployed jars; others may be corrected. */
  static ArchivedSkips select(ClusterMetadata metadata, Bundle bundle) {
    List<PoisonDecisions> stored =
        ComponentJars.areEqualApartFromZoneRules(metadata.decodeBundle().jars(), bundle.jars())
            ? PoisonDecisions.streamActive(metadata).toList()
            : List.of();
    return new ArchivedSkips(
        stored.stream()
            .flatMap(each -> each.decisions().stream())
            .filter(decision -> decision.correction() == null)
            .map(Decision::record)
            .toList(),
        stored.stream().flatMap(PoisonDecisions::streamRepeatedSkips).toList());
  }

  @Override
  public List<PoisonRecord> getListedRecords() {
    return Stream.concat(decidedSkips.stream(), repeatedSkips.stream()).toList();
  }

  /** Of equal records that were skipped singly, only the number affects the results. */
  @Override
  public Action selectAction(Callback callback) {
    PoisonRecord record = callback.record();
    boolean isRepeated =
        callback.kind() != Callback.Kind.UNORDERED_WRITE
            && repeatedSkips.stream().anyMatch(record::hasSameIdentity);
    long decisionCount = decidedSkips.stream().filter(record::hasSameIdentity).count();
    return isRepeated || callback.counts().skipCount() < decisionCount ? Action.SKIP : Action.RUN;
  }
}
