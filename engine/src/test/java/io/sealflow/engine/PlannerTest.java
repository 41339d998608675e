package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.Analyzer;
import io.sealflow.analyzer.Coordination;
import io.sealflow.engine.feed.OriginEvaluator;
import io.sealflow.model.load.PipelineLoader;
import io.sealflow.plan.OperatorCatalog;
import io.sealflow.planner.Bundles;
import io.sealflow.planner.StageReport;
import io.sealflow.planner.plan.Planner;
import io.sealflow.planner.plan.PlannerOptions;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlannerTest {
  private static final Analysis PIVARA = analyzeExample("pivara");

  @Test
  void mainJobHasOneShuffleOfTheColumnsThatItReads() throws Exception {
    var compiled =
        new PipelineCompiler().compile(Bundles.load(getPath("merchant-risk"), List.of(), Map.of()));
    Topology topology = compiled.getTopology();

    assertThat(topology.stages()).map(Stage::mode).containsExactly(Stage.Mode.SEAL);
    assertThat(topology.feeds()).hasSize(1);
    assertThat(getDecodedColumns(compiled).stream())
        .map(column -> topology.sources().getFirst().schema().getField(column).name())
        .containsExactlyInAnyOrder(
            "event_id", "event_time", "merchant_id", "amount_cents", "status");
  }

  @Test
  void sequenceReceivesOnlyTheColumnsThatItsReadersUse() throws Exception {
    var compiled =
        new PipelineCompiler().compile(Bundles.load(getPath("sequence"), List.of(), Map.of()));
    var schema = compiled.getTopology().sources().getFirst().schema();

    assertThat(getDecodedColumns(compiled).stream())
        .map(column -> schema.getField(column).name())
        .containsExactly("event_id", "merchant_id");
  }

  @Test
  void pivaraStagesHaveExactlyThePlacedCoordination() {
    for (Stage stage : planPivara("planned").stages()) {
      Coordination expected =
          switch (stage.mode()) {
            case ARRIVAL, TABLE -> Coordination.NONE;
            case SEAL -> Coordination.SEAL;
            case ORDER, INHERITED_ORDER -> Coordination.ORDER;
          };
      assertThat(stage.components())
          .allMatch(component -> PIVARA.getComponent(component).coordination() == expected);
    }
  }

  @Test
  void onlyStagesThatAFineSealReleasesAndThoseThatTheyAwaitArePrompt() {
    String text =
        """
        pipeline: prompt
        sources:
          events:
            fields: {id: int64, key: int64, time: timestamp}
            derived: {second: "window(time, '1s')", hour: "window(time, '1h')"}
            seal: [%s]
        components:
          unique: {type: distinct, input: events, by: [id, key, time, hour]}
          running:
            {type: aggregate, input: unique, by: [key, hour], order_by: [time], release: prefix,
             emit: running, compute: {n: count(*)}}
          totals: {type: aggregate, input: events, by: [hour], compute: {n: count(*)}}
        sinks: [running, totals]
        """;
    Topology fine = planText(text.formatted("time"));

    assertThat(fine.stages().stream().filter(Stage::isPrompt))
        .flatMap(Stage::components)
        .containsExactlyInAnyOrder("unique", "running");
    assertThat(fine.sources().getFirst().seal().majorPeriodMillis()).isEqualTo(3_600_000);
    assertThat(planText(text.formatted("second")).hasMinorSteps()).isFalse();
  }

  @Test
  void pivaraFusesByKeyAndReusesOrder() {
    Topology topology = planPivara("planned");

    assertThat(findStage(topology, "hourly_totals").components())
        .containsExactly("hourly_totals", "merchant_minutes");
    assertThat(findStage(topology, "burst_holds").components())
        .as("prefix releases, and what shares their sort, do not wait for the close of the folds")
        .containsExactly("fraud_holds", "burst_holds", "refund_holds");
    assertThat(findStage(topology, "hourly_totals").feeds()).as("combining feeds").hasSize(2);
    assertThat(findStage(topology, "burst_holds").feeds()).hasSize(1);
    assertThat(findStage(topology, "card_velocity").feeds()).hasSize(1);
    assertThat(findStage(topology, "hold_versions").mode()).isEqualTo(Stage.Mode.INHERITED_ORDER);
    assertThat(findStage(topology, "hold_ledger").stepSources()).isEmpty();
    assertThat(findStage(topology, "case_numbers").shardCount()).isEqualTo(1);
    assertThat(topology).isEqualTo(planPivara("planned"));
  }

  @ParameterizedTest
  @CsvSource({"amount_profile", "card_velocity", "impossible_travel"})
  void customComponentWithUnknownStateSharesNoStage(String component) {
    assertThat(findStage(planPivara("planned"), component).components()).containsExactly(component);
  }

  @Test
  void logBetweenStagesHasOnlyTheFieldsThatItsReadersNeed() {
    Map<String, List<String>> fields = new HashMap<>();
    planPivara("planned")
        .outputs()
        .forEach(output -> fields.put(output.name(), output.schema().getNames()));

    assertThat(fields.get("uncaptured_purchases"))
        .containsExactly("merchant_id", "hour", "usd_cents");
    assertThat(fields.get("hourly_totals")).as("a sink").hasSize(6);
  }

  @Test
  void globalOrderPutsFullRateComponentsInOneShard() {
    Stage stage = findStage(planPivara("global_order"), "hourly_totals");

    assertThat(stage.mode()).isEqualTo(Stage.Mode.ORDER);
    assertThat(stage.shardCount()).isEqualTo(1);
    assertThat(stage.components())
        .contains("card_velocity", "gross_volume_alerts", "currency_minutes");
  }

  @Test
  void releasePeriodDividesEveryWindowThatReleasesOutput() throws Exception {
    var compiled =
        new PipelineCompiler().compile(Bundles.load(getPath("merchant-risk"), List.of(), Map.of()));

    assertThat(compiled.getTopology().sources().getFirst().seal().releasePeriodMillis())
        .isEqualTo(3_600_000);
    // Fast holds are released by prefix, whenever the sealed time advances.
    assertThat(planPivara("planned").sources().getFirst().seal().releasePeriodMillis()).isOne();
  }

  @Test
  void reportWarnsOnlyAboutLongBuffering() {
    String text =
        """
        components:
          by_time: {type: deduplicate, input: events, by: [key, hour], order_by: [time]}
          by_value: {type: deduplicate, input: events, by: [key, hour], order_by: [value]}
        sinks: [by_time, by_value]
        """;
    Analysis analysis = Analyzer.analyze(PipelineLoader.loadText(PipelineFixture.getText(text)));

    assertThat(StageReport.render(analysis, Map.of()))
        .containsOnlyOnce("warning")
        .containsSubsequence("runs by_value", "warning: buffers events until hour closes");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "shards | 0 | type: distinct, input: events, by: [key] | 'shards' must be from 1",
        "shard | 1 | type: distinct, input: events, by: [key] | unknown planner option 'shard'",
        "coordination | x | type: distinct, input: events, by: [key] | [planned, global_order, none]",
        "shards | 1 | type: distinct, input: events, by: [key], replicas: 1 | for analysis only",
        "shards | 1 | type: aggregate, input: unsealed, by: [key], compute: {n: count(*)} | NEVER_FINAL"
      },
      quoteCharacter = '"')
  void refusesWhatCannotRun(String option, String value, String component, String message) {
    String text = PipelineFixture.getText("components:\n  x: {" + component + "}\nsinks: [x]\n");

    assertThatThrownBy(() -> Bundles.create(text, Map.of(option, value)))
        .hasMessageContaining(message);
  }

  private static Topology planPivara(String coordination) {
    OperatorCatalog catalog = new OperatorCatalog(PlannerTest.class.getClassLoader(), Map.of());
    PlannerOptions options =
        PlannerOptions.parse(Map.of("shards", "4", "coordination", coordination));
    return Planner.createPlan(PIVARA, catalog, options).topology();
  }

  private static Topology planText(String text) {
    return new PipelineCompiler()
        .compile(Bundles.create(text, Map.of("shards", "2")))
        .getTopology();
  }

  private static BitSet getDecodedColumns(CompiledPipeline pipeline) {
    var evaluator =
        (OriginEvaluator) pipeline.createEvaluator(new LogGroup(LogGroup.Kind.SOURCE, 0));
    return evaluator.getRequiredColumns();
  }

  private static Stage findStage(Topology topology, String component) {
    return topology.stages().stream()
        .filter(stage -> stage.components().contains(component))
        .findFirst()
        .orElseThrow();
  }

  private static Analysis analyzeExample(String name) {
    return Analyzer.analyze(PipelineLoader.loadFile(getPath(name)));
  }

  private static Path getPath(String example) {
    return Path.of("../examples", example, "pipeline.yaml");
  }
}
