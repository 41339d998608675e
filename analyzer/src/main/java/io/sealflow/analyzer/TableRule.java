package io.sealflow.analyzer;

import static java.util.Objects.requireNonNull;

import io.sealflow.model.RuleVersion;
import io.sealflow.model.Sink;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides which record of a key is the last in the table of a sink.
 *
 * <p>Counterexample: totals by card are in one log for each card. Keyed by merchant, two replicas
 * of the table would read a merchant's records from those logs in different orders.
 */
record TableRule(
    Map<String, ComponentAnalysis> components,
    Map<String, StreamAnalysis> streams,
    RuleVersion rules) {
  TableAnalysis analyzeTable(Sink sink) {
    String timeField = requireNonNull(streams.get(sink.stream())).findFinestTimeField();
    String logComponent = findLogComponent(sink);
    TableAnalysis.LastRecord lastRecord = TableAnalysis.LastRecord.LOG_ORDER;
    if (logComponent == null) {
      lastRecord =
          timeField == null ? TableAnalysis.LastRecord.ORDER : TableAnalysis.LastRecord.SEALED_TIME;
    }
    return new TableAnalysis(sink.stream(), sink.key(), lastRecord, timeField, logComponent);
  }

  private @Nullable String findLogComponent(Sink sink) {
    LogOrder order = LogOrder.find(components, streams, rules, sink.stream());
    return order != null
            && order.holdsKey(sink.key())
            && !(rules.isAtLeast(RuleVersion.V5) && order.dependsOnSteps(sink.key()))
        ? order.component()
        : null;
  }
}
