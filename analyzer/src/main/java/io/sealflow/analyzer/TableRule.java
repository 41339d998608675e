package io.sealflow.analyzer;

import static java.util.Objects.requireNonNull;

import io.sealflow.model.Pipeline;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.Sink;
import java.util.Map;

/**
 * Decides which record of a key is the last in the table of a sink.
 *
 * <p>Counterexample: totals by card are in one log for each card. Keyed by merchant, two replicas
 * of the table would read a merchant's records from those logs in different orders.
 */
record TableRule(
    Map<String, ComponentAnalysis> components,
    Map<String, StreamAnalysis> streams,
    Pipeline pipeline) {
  TableAnalysis analyzeTable(Sink sink) {
    String timeField = requireNonNull(streams.get(sink.stream())).findFinestTimeField();
    LogOrder order = LogOrder.find(components, streams, pipeline.rules(), sink.stream());
    TableAnalysis.LastRecord lastRecord =
        timeField == null ? TableAnalysis.LastRecord.ORDER : TableAnalysis.LastRecord.SEALED_TIME;
    String logComponent = null;
    if (order != null && order.holdsKey(sink.key())) {
      boolean isExempt = pipeline.sequencerExemptSinks().contains(sink.stream());
      if (!pipeline.rules().isAtLeast(RuleVersion.V5)
          || !order.dependsOnSteps(sink.key())
          || (timeField == null && isExempt)) {
        lastRecord = TableAnalysis.LastRecord.LOG_ORDER;
      }
      if (lastRecord != TableAnalysis.LastRecord.SEALED_TIME || order.ordersTies() || isExempt) {
        logComponent = order.component();
      }
    }
    return new TableAnalysis(sink.stream(), sink.key(), lastRecord, timeField, logComponent);
  }
}
