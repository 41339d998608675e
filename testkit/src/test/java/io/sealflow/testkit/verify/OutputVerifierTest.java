package io.sealflow.testkit.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.testkit.oracle.OracleResult;
import io.sealflow.testkit.oracle.Tuple;
import io.sealflow.testkit.workload.Slice;
import io.sealflow.testkit.workload.TestWorkloads;
import io.sealflow.testkit.workload.Workload;
import io.sealflow.testkit.workload.WorkloadKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OutputVerifierTest {
  private static List<String> verifySinks(
      Workload workload, Slice keys, SavedEvents saved, Map<String, List<Tuple>> sinks) {
    OutputVerifier verifier = OutputVerifier.create(workload, keys);
    sinks.forEach(
        (name, rows) ->
            verifier.addRows(
                name, Tuple.buildBatch(workload.getPipeline().getStreamSchemas().get(name), rows)));
    return verifier.findViolations(saved);
  }

  private static Map<String, List<Tuple>> computeMainSinks(Workload workload, SavedEvents saved) {
    OracleResult result = TestWorkloads.createOracle(workload, saved).evaluatePipeline();
    return Map.of(
        "hourly_totals",
        result.getRows("hourly_totals"),
        "fraud_holds",
        result.getRows("fraud_holds"));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void mainVerifierAgreesWithTheInterpreterOnUnevenPrefixes(long seed) {
    Workload workload = TestWorkloads.createSmall(WorkloadKind.MAIN, seed);
    SavedEvents saved = SavedEvents.ofCompleteRun(workload);
    long[] counts = saved.getCounts(Workload.CARD_EVENTS);
    counts[0] = 0;
    counts[2] = new Random(seed).nextLong(counts[2]);
    Map<String, List<Tuple>> sinks = computeMainSinks(workload, saved);

    assertThat(sinks.get("fraud_holds")).hasSizeGreaterThan(3);
    assertThat(verifySinks(workload, Slice.ALL, saved, sinks)).isEmpty();
    counts[2] += 5;
    assertThat(verifySinks(workload, Slice.ALL, saved, sinks)).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "hourly_totals,1",
    "hourly_totals,2",
    "hourly_totals,3",
    "fraud_holds,2",
    "fraud_holds,3"
  })
  void exactlyOneKeySliceReportsAWrongValue(String sink, int column) {
    Workload workload = TestWorkloads.createSmall(WorkloadKind.MAIN, 1);
    SavedEvents saved = SavedEvents.ofCompleteRun(workload);
    Map<String, List<Tuple>> sinks = computeMainSinks(workload, saved);
    Tuple row = sinks.get(sink).getLast();
    sinks
        .get(sink)
        .set(
            sinks.get(sink).size() - 1,
            TestWorkloads.replaceValue(row, column, row.getLong(column) + 1));

    assertThat(Slice.ALL.split(3))
        .filteredOn(keys -> !verifySinks(workload, keys, saved, sinks).isEmpty())
        .containsExactly(new Slice((int) row.getLong(0) % 3, 3));
  }

  @Test
  void sequenceVerifierReportsGapsDuplicatesLossesAndWrongValues() {
    Workload workload = TestWorkloads.createSmall(WorkloadKind.SEQUENCE, 1);
    SavedEvents saved = SavedEvents.ofCompleteRun(workload);
    List<Tuple> order =
        saved.generateRows(workload.getSource(Workload.CARD_EVENTS)).stream()
            .map(Tuple.of(0L)::concatenate)
            .toList();
    List<Tuple> rows =
        TestWorkloads.createOracle(workload, saved)
            .addRecordedOrders(Map.of("numbered_events.$order", order))
            .evaluatePipeline()
            .getRows("event_numbers");
    Function<Consumer<List<Tuple>>, List<String>> verifyChange =
        change -> {
          List<Tuple> changed = new ArrayList<>(rows);
          change.accept(changed);
          return verifySinks(workload, Slice.ALL, saved, Map.of("event_numbers", changed));
        };

    assertThat(verifyChange.apply(_ -> {})).isEmpty();
    assertThat(verifyChange.apply(list -> list.remove(5)))
        .singleElement()
        .asString()
        .contains("must have sequence_number 6");
    assertThat(verifyChange.apply(List::removeLast))
        .singleElement()
        .asString()
        .contains("were numbered");
    assertThat(
            verifyChange.apply(
                list -> list.add(TestWorkloads.replaceValue(list.getLast(), 2, list.size() + 1L))))
        .singleElement()
        .asString()
        .contains("is not its producer's next event");
    assertThat(
            verifyChange.apply(
                list -> list.set(5, TestWorkloads.replaceValue(list.get(5), 1, -1L))))
        .singleElement()
        .asString()
        .contains("wrong merchant_id");
  }

  @ParameterizedTest
  @ValueSource(strings = {"busy_cards", "retries"})
  void velocityVerifierAgreesWithTheInterpreterAndFindsAWrongValue(String sink) {
    Workload workload = TestWorkloads.createSmall(WorkloadKind.VELOCITY, 1);
    SavedEvents saved = SavedEvents.ofCompleteRun(workload);
    saved.getCounts(Workload.CARD_EVENTS)[1] /= 2;
    OracleResult result = TestWorkloads.createOracle(workload, saved).evaluatePipeline();
    Map<String, List<Tuple>> sinks =
        Map.of("busy_cards", result.getRows("busy_cards"), "retries", result.getRows("retries"));
    assertThat(verifySinks(workload, Slice.ALL, saved, sinks)).isEmpty();

    sinks.get(sink).set(0, TestWorkloads.replaceValue(sinks.get(sink).getFirst(), 2, -1L));

    assertThat(verifySinks(workload, Slice.ALL, saved, sinks))
        .singleElement()
        .asString()
        .startsWith(sink);
  }
}
