package io.sealflow.analyzer;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.model.Release;
import io.sealflow.model.SealTerm;
import io.sealflow.model.load.PipelineLoader;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlanCheckerTest {
  @Test
  void rejectsEveryOtherPlacementOfEveryPivaraComponent() {
    Analysis analysis = Analyzer.analyze(PipelineLoader.loadFile(TestPipelines.PIVARA));
    for (ComponentAnalysis component : analysis.components().values()) {
      for (Coordination coordination : Coordination.values()) {
        if (coordination != component.coordination()) {
          Release release = coordination == Coordination.SEAL ? Release.PARTITION : null;
          Analysis changed =
              replaceComponent(
                  analysis, component, coordination, release, component.partitionTerms());
          assertThatThrownBy(() -> PlanChecker.checkPlan(changed))
              .hasMessageContaining("'" + component.getName() + "' has too little or too much");
        }
      }
    }
  }

  @Test
  void rejectsPlanThatOmitsASource() {
    Analysis analysis = Analyzer.analyze(PipelineLoader.loadFile(TestPipelines.PIVARA));
    ComponentAnalysis totals = analysis.getComponent("overcapture_totals");
    Analysis changed =
        replaceComponent(
            analysis,
            totals,
            Coordination.SEAL,
            Release.PARTITION,
            totals.partitionTerms().subList(0, 1));

    assertThatThrownBy(() -> PlanChecker.checkPlan(changed))
        .hasMessageContaining("does not wait for every source");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "recent_cards",
        "recent_limits",
        "pairs",
        "totals",
        "profiles",
        "visits",
        "priced"
      })
  void rejectsAnEventTimeSettingWithoutReleaseByPrefix(String name) {
    Analysis analysis =
        Analyzer.analyze(
            PipelineLoader.loadFile(Path.of("src/test/resources/cases/event-time-settings.yaml")));
    ComponentAnalysis component = analysis.getComponent(name);
    for (Coordination coordination : Coordination.values()) {
      Release release = coordination == Coordination.SEAL ? Release.PARTITION : null;
      Analysis changed =
          replaceComponent(analysis, component, coordination, release, component.partitionTerms());

      assertThatThrownBy(() -> PlanChecker.checkPlan(changed))
          .hasMessageContaining("'" + name + "' measures event time without its order");
    }
  }

  private static Analysis replaceComponent(
      Analysis analysis,
      ComponentAnalysis old,
      Coordination coordination,
      Release release,
      List<SealTerm> partitionTerms) {
    Map<String, ComponentAnalysis> components = new LinkedHashMap<>(analysis.components());
    components.put(
        old.getName(),
        new ComponentAnalysis(
            old.component(),
            old.paths(),
            old.thresholdViolation(),
            coordination,
            release,
            old.gate(),
            old.writers(),
            partitionTerms,
            old.prefixTerms(),
            Map.of(),
            old.progressTerms(),
            old.orderBy(),
            old.tieOrder(),
            old.foldsOnArrival(),
            old.timerRules(),
            old.reusedOrder(),
            old.onCycle()));
    return new Analysis(
        analysis.pipeline(),
        components,
        analysis.streams(),
        analysis.cycles(),
        analysis.tables(),
        analysis.diagnostics());
  }
}
