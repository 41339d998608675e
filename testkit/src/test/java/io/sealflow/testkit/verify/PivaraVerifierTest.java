package io.sealflow.testkit.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.planner.plan.PlannerOptions;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.testkit.oracle.OracleResult;
import io.sealflow.testkit.oracle.Tuple;
import io.sealflow.testkit.workload.InProcessRun;
import io.sealflow.testkit.workload.Slice;
import io.sealflow.testkit.workload.TestWorkloads;
import io.sealflow.testkit.workload.Workload;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PivaraVerifierTest {
  /** About half of all seeds draw an embargoed country in so few events; this one does. */
  private static final Workload WORKLOAD = TestWorkloads.createPivara(2);

  private static final SavedEvents SAVED = SavedEvents.ofCompleteRun(WORKLOAD);
  private static final InProcessRun RUN =
      new InProcessRun(
          WORKLOAD, Map.of(PlannerOptions.RECORD_ORDER, "true", PlannerOptions.SHARDS, "2"));
  private static final Map<String, List<Tuple>> SINKS = RUN.getSinks(0);
  private static final List<String> SINK_NAMES =
      WORKLOAD.getPipeline().sinks().stream().map(sink -> sink.stream()).toList();

  private static List<String> verifySinks(Map<String, List<Tuple>> sinks) {
    OutputVerifier verifier = OutputVerifier.create(WORKLOAD, Slice.ALL);
    for (Sink sink : RUN.getTopology().sinks()) {
      verifier.addRows(sink.name(), Tuple.buildBatch(sink.schema(), sinks.get(sink.name())));
    }
    return verifier.findViolations(SAVED);
  }

  @Test
  void interpreterAndVerifierAcceptTheSameNonEmptySinks() {
    OracleResult result =
        TestWorkloads.createOracle(WORKLOAD, SAVED).addRecordedOrders(SINKS).evaluatePipeline();
    assertThat(result.findViolations(WORKLOAD.getPipeline(), SINKS)).isEmpty();
    assertThat(verifySinks(SINKS)).isEmpty();
    assertThat(SINK_NAMES).hasSize(25).filteredOn(name -> SINKS.get(name).isEmpty()).isEmpty();
  }

  @Test
  void verifierReportsADuplicateInEverySink() {
    Map<String, List<Tuple>> sinks = new HashMap<>(SINKS);
    SINK_NAMES.forEach(
        name ->
            sinks.put(
                name,
                Stream.concat(SINKS.get(name).stream(), SINKS.get(name).stream().limit(1))
                    .toList()));
    assertThat(verifySinks(sinks))
        .map(violation -> violation.substring(0, violation.indexOf(':')))
        .containsExactlyElementsOf(SINK_NAMES);
  }
}
