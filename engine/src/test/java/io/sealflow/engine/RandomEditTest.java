package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.planner.change.ChangeReport;
import io.sealflow.planner.change.ComponentChange;
import io.sealflow.protocol.metadata.ComponentStart;
import io.sealflow.protocol.topology.Bundle;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * At each reader, a waiting record gets the result of the pipeline under which it was saved. After
 * an accepted refusal for that reader, it gets the result of the accepted pipeline.
 */
class RandomEditTest {
  private static final int VERSION_COUNT = 4;
  private static final int RECORDS_PER_VERSION = 7;

  static IntStream getSeeds() {
    return IntStream.range(0, Integer.getInteger("sealflow.editSeeds", 64));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void waitingRecordGetsTheResultOfOnePipeline(int seed) throws IOException {
    Random random = Random.from(new SplittableRandom(seed));
    boolean canFail = seed % 4 == 0;
    RandomBuiltIns graph = new RandomBuiltIns(random, canFail);
    Bundle bundle = graph.createBundle();
    PipelineFixture test = new PipelineFixture(bundle, Long.MAX_VALUE);
    Oracle direct = new Oracle("direct", "direct");
    Oracle holds = new Oracle("holds", "charges");
    StringBuilder history = new StringBuilder();
    boolean hasKeptState = true;
    for (int version = 0; version < VERSION_COUNT; version++) {
      if (version > 0) {
        IntStream.range(0, random.nextInt(4)).forEach(_ -> graph.applyEdit());
        bundle = graph.createBundle();
        ChangeReport report = test.analyzeChange(bundle);
        history.append(report.getRefusals()).append('\n');
        hasKeptState &= report.getStarts().get("holds") == ComponentStart.RESTORED;
        direct.acceptRefusals(report, bundle);
        holds.acceptRefusals(report, bundle);
        test.applyChange(
            bundle,
            report.components().stream()
                .filter(ComponentChange::isRefused)
                .map(ComponentChange::name)
                .toArray(String[]::new));
      }
      history.append(bundle.pipelineText().substring(PipelineFixture.getText("").length()));
      appendRecords(test, version);
      direct.addVersion(bundle);
      holds.addVersion(bundle);
    }
    test.pipeline.finish();

    assertThat(test.pipeline.findDivergentOutputs()).isEmpty();
    // A record also arrives if only a removed, unread expression would have failed for it.
    assertThat(direct.computeResults())
        .as(history.toString())
        .anySatisfy(
            expected -> {
              assertThat(expected).isSubsetOf(test.drainAndRead("direct"));
              if (!canFail) {
                assertThat(test.drainAndRead("direct"))
                    .containsExactlyInAnyOrderElementsOf(expected);
              }
            });
    if (hasKeptState && !canFail) {
      assertThat(holds.computeResults())
          .as(history.toString())
          .anySatisfy(
              expected ->
                  assertThat(test.drainAndRead("charges"))
                      .containsExactlyInAnyOrderElementsOf(expected));
    }
  }

  /** Computes the permitted rows of one sink from runs without a replacement. */
  private static final class Oracle {
    private final String reader;
    private final String sink;

    /** Each holds, by version of the records, the pipeline whose result they get. */
    private final List<List<Bundle>> alternatives = new ArrayList<>();

    Oracle(String reader, String sink) {
      this.reader = reader;
      this.sink = sink;
      alternatives.add(new ArrayList<>());
    }

    void addVersion(Bundle bundle) {
      alternatives.forEach(bundles -> bundles.add(bundle));
    }

    /** The refusal of a built-in applies only to the readers whose input it changes. */
    void acceptRefusals(ChangeReport report, Bundle bundle) {
      if (isRefused(report, reader)) {
        alternatives.forEach(bundles -> Collections.fill(bundles, bundle));
      } else if (report.graph().findUpstreamComponents(reader).stream()
          .anyMatch(name -> isRefused(report, name))) {
        alternatives.add(
            new ArrayList<>(Collections.nCopies(alternatives.getFirst().size(), bundle)));
      }
    }

    List<List<List<Object>>> computeResults() {
      return alternatives.stream().distinct().map(this::computeRows).toList();
    }

    private List<List<Object>> computeRows(List<Bundle> bundles) {
      List<List<Object>> rows = new ArrayList<>();
      for (int version = 0; version < bundles.size(); version++) {
        PipelineFixture reference = new PipelineFixture(bundles.get(version), Long.MAX_VALUE);
        appendRecords(reference, version);
        reference.pipeline.finish();
        rows.addAll(reference.drainAndRead(sink));
      }
      return rows;
    }
  }

  private static boolean isRefused(ChangeReport report, String component) {
    return report.getRefusals().stream()
        .anyMatch(
            refusal ->
                refusal.startsWith(component + ":") && refusal.contains("records that wait"));
  }

  /** Each record has its own key, so the results of different records are independent. */
  private static void appendRecords(PipelineFixture test, int version) {
    for (long value = 0; value < RECORDS_PER_VERSION; value++) {
      test.append("events", 0, 100L * version + value, value);
    }
  }
}
