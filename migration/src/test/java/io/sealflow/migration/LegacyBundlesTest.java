package io.sealflow.migration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.sealflow.model.SealTerm;
import io.sealflow.plan.Plan;
import io.sealflow.plan.Shuffle;
import io.sealflow.plan.StagePlan;
import io.sealflow.plan.StoredPlans;
import io.sealflow.plan.Task;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Output;
import io.sealflow.protocol.topology.SealSpec;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;

/**
 * Compares derived plans with those of release c5113af, which {@code
 * system-tests/released-data/PlanRecorder.java} has recorded for random and handwritten pipelines.
 */
class LegacyBundlesTest {
  private static final long SAMPLE_MILLIS = 1_767_271_234_567L;

  record Recording(String text, Map<String, String> options, List<String> plan) {}

  @Test
  void derivedPlansAreThoseOfTheRelease() throws IOException {
    Recording[] recordings;
    try (InputStream input =
        new GZIPInputStream(getClass().getResourceAsStream("/c5113af-plans.json.gz"))) {
      recordings = new ObjectMapper().readValue(input, Recording[].class);
    }

    assertThat(recordings).hasSizeGreaterThan(500);
    for (Recording recording : recordings) {
      Bundle bundle = new Bundle(recording.text(), Map.of(), List.of(), recording.options());
      assertThat(describePlan(StoredPlans.read(LegacyBundles.addMissingPlan(bundle))))
          .as(recording.text())
          .containsExactlyElementsOf(recording.plan());
    }
  }

  private static List<String> describePlan(Plan plan) {
    List<String> lines = new ArrayList<>();
    plan.topology().sources().forEach(source -> lines.add(describeSeal(source.seal())));
    Stream.of(plan.topology().stages(), plan.topology().feeds(), plan.feeds())
        .flatMap(List::stream)
        // The release had no prompt stages.
        .forEach(element -> lines.add(element.toString().replace(", isPrompt=false", "")));
    for (Output output : plan.topology().outputs()) {
      lines.add(output.name() + " " + output.marksSteps() + " " + output.schema().fields());
    }
    plan.topology().sinks().forEach(sink -> lines.add(sink.name() + " " + sink.outputs()));
    for (StagePlan stage : plan.stages()) {
      stage.shuffles().forEach(shuffle -> lines.add(describeShuffle(shuffle)));
      for (Task task : stage.tasks()) {
        lines.add(task.getName() + " " + task.gate() + task.orderBy());
        Stream.of(task.finishTerms(), task.holdTerms(), task.freeTerms())
            .forEach(terms -> lines.add(describeTerms(terms)));
        for (Task.Input input : task.inputs()) {
          lines.add(input.stream() + " " + input.handling() + " " + input.fields());
          lines.add(describeTerms(input.waitTerms()));
        }
      }
    }
    return lines;
  }

  private static String describeSeal(SealSpec seal) {
    return seal == null
        ? "unsealed"
        : List.of(
                seal.keyFields(),
                seal.timeField(),
                seal.granularityMillis(),
                seal.releasePeriodMillis())
            .toString();
  }

  private static String describeShuffle(Shuffle shuffle) {
    return switch (shuffle) {
      case Shuffle.Records records ->
          List.of(
                  records.stream(),
                  records.fields(),
                  records.subsets(),
                  records.shardFields(),
                  records.ports())
              .toString();
      case Shuffle.Partials partials -> "combined " + describeShuffle(partials.records());
      default -> shuffle.toString();
    };
  }

  private static String describeTerms(List<SealTerm> terms) {
    List<Object> parts = new ArrayList<>();
    for (SealTerm term : terms) {
      parts.add(term.source() + term.keyCopies());
      term.timeFields()
          .forEach(field -> parts.add(field.name() + "<" + field.closing().apply(SAMPLE_MILLIS)));
    }
    return parts.toString();
  }
}
