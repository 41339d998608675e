package io.sealflow.verifier;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.model.Pipeline;
import io.sealflow.model.load.PipelineLoader;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Currency;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VerifierTest {
  private static final String PIPELINE =
      """
      pipeline: test
      sources:
        events:
          fields: {key: int64, time: timestamp, amount: int64, ratio: float64, status: string}
          derived:
            hour: window(time, '1h')
          seal: [key, hour]
          producers: 1
      components:
        sales: {type: filter, input: events, where: "amount > 0 AND status = 'approved'"}
        rare: {type: filter, input: events, where: "upper(status) || 'x' = 'ABCx'"}
        subject:
          type: custom
          class: io.sealflow.verifier.PlantedComponents$%s
          inputs: {events: %s}
          outputs: {out: {key: int64, hour: timestamp, value: float64}}
          paths: [{from: events, to: out, gate: [key, hour], preserves: [key, hour], label: %s}]
      sinks: [subject.out]
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          Threshold ; events ; CW ; CONFLUENCE ; 2
          AlertWithTotal ; sales ; CW ; CONFLUENCE ; 2
          FloatSum ; events ; OW, final: true, commutative: true ; COMMUTATIVITY ; 3
          FirstListed ; events ; OW, final: true, commutative: true ; COMMUTATIVITY ; 2
          WrongMerge ; events ; OW, final: true, commutative: true ; MERGE ; 2
          ClockRead ; events ; CR ; DETERMINISM ; 1
          DateRead ; events ; CR ; DETERMINISM ; 1
          CalendarRead ; events ; CR ; DETERMINISM ; 1
          NewCalendarRead ; events ; CR ; DETERMINISM ; 1
          MethodReferenceRead ; events ; CR ; DETERMINISM ; 1
          ConstructorReferenceRead ; events ; CR ; DETERMINISM ; 1
          RandomSample ; events ; CR ; DETERMINISM ; 1
          EnumOrder ; events ; CR ; DETERMINISM ; 1
          ShiftedHour ; events ; CR ; PRESERVES ; 1
          FieldState ; events ; OW ; CHECKPOINT ; 2
          Threshold ; sales ; CW, emits: false ; PATH ; 1
          Threshold ; sales ; CR ; PATH ; 1
          """)
  void quickPassFindsAShortCounterexample(
      String className, String input, String label, Finding.Kind kind, int minStepCount) {
    Pipeline pipeline = PipelineLoader.loadText(PIPELINE.formatted(className, input, label));
    for (long seed = 1; seed <= 5; seed++) {
      VerificationReport report =
          verify(pipeline, seed, VerificationOptions.QUICK.caseCount(), Map.of());
      Finding finding = report.components().getFirst().finding();
      assertThat(finding).as(report.render()).isNotNull();
      assertThat(finding.kind()).as(report.render()).isEqualTo(kind);
      assertThat(finding.runs().getFirst().steps())
          .as(report.render())
          .hasSizeBetween(minStepCount, 8);
      assertThat(finding.runs().stream().map(Finding.Trace::output)).doesNotHaveDuplicates();
    }
  }

  /** An expected failure; see journal/bug-differences-between-processes.md. */
  @Test
  void knownBugIdentityHashCodeOfASharedObjectIsNotFound() {
    Currency euro = Currency.getInstance("EUR");
    assertThat(euro.hashCode()).isEqualTo(System.identityHashCode(euro));
    Pipeline pipeline = PipelineLoader.loadText(PIPELINE.formatted("CurrencyHash", "events", "CR"));

    VerificationReport report =
        verify(pipeline, 1, VerificationOptions.QUICK.caseCount(), Map.of());

    assertThat(report.components().getFirst().finding()).as("not null once it is fixed").isNull();
  }

  @Test
  void endlessCallbackFailsWithTheComponentAndTheRecord() {
    VerificationReport report =
        Verifier.verifyPipeline(
            PipelineLoader.loadText(PIPELINE.formatted("EndlessLoop", "events", "CR")),
            getClass().getClassLoader(),
            new VerificationOptions(1, 60, null, Map.of(), Duration.ofMillis(200)));
    assertThat(report.render())
        .contains("FAIL subject (timeout): component 'subject' ran for more than", "\"amount\":");
  }

  @Test
  void upstreamFilterMakesAThresholdConfluent() {
    VerificationReport report =
        verify(
            PipelineLoader.loadText(PIPELINE.formatted("Threshold", "sales", "CW")),
            1,
            300,
            Map.of());
    assertThat(report.isPassed()).as(report.render()).isTrue();
    assertThat(report.components().getFirst().warnings()).isEmpty();
  }

  @Test
  void lookupsOfTimeZonesPass() {
    String text = PIPELINE.formatted("ZoneLookup", "events", "CR");
    VerificationReport report = verify(PipelineLoader.loadText(text), 1, 20, Map.of());
    assertThat(report.isPassed()).as(report.render()).isTrue();
    assertThat(report.components().getFirst().warnings()).isEmpty();
  }

  @Test
  void mapSlotIsCommutativeAndMergeable() {
    String text = PIPELINE.formatted("FirstMapped", "events", "OW, final: true, commutative: true");
    VerificationReport report = verify(PipelineLoader.loadText(text), 1, 300, Map.of());
    assertThat(report.isPassed()).as(report.render()).isTrue();
    assertThat(report.components().getFirst().warnings()).isEmpty();
  }

  @Test
  void sampleReachesAnInputThatGeneratedRecordsDoNot() {
    Pipeline pipeline = PipelineLoader.loadText(PIPELINE.formatted("Threshold", "rare", "CW"));
    assertThat(verify(pipeline, 1, 10, Map.of()).render())
        .contains("PASS", "no generated record", "--input");
    Batch sample =
        new BatchBuilder(pipeline.getSource("events").sentSchema())
            .addRow(List.of(1L, 0L, 5L, 0.5, "abc"))
            .build();
    assertThat(verify(pipeline, 1, 300, Map.of("events", sample)).render())
        .contains("FAIL subject (confluence)");
  }

  @Test
  void pivaraComponentsPassAndEmit() {
    VerificationReport report =
        verify(
            PipelineLoader.loadFile(Path.of("../examples/pivara/pipeline.yaml")), 1, 200, Map.of());
    assertThat(report.isPassed()).as(report.render()).isTrue();
    assertThat(report.components())
        .as(report.render())
        .hasSize(6)
        .allMatch(each -> each.warnings().isEmpty());
  }

  private VerificationReport verify(
      Pipeline pipeline, long seed, int caseCount, Map<String, Batch> samples) {
    return Verifier.verifyPipeline(
        pipeline,
        getClass().getClassLoader(),
        new VerificationOptions(seed, caseCount, null, samples));
  }
}
