package io.sealflow.testkit.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.ComponentAnalysis;
import io.sealflow.analyzer.report.Report;
import io.sealflow.analyzer.report.Wait;
import io.sealflow.engine.local.LocalPipeline;
import io.sealflow.model.Component;
import io.sealflow.model.JoinInterval;
import io.sealflow.model.Release;
import io.sealflow.model.SealTerm;
import io.sealflow.model.Signature;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealKey;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.topology.Source;
import io.sealflow.testkit.oracle.Tuple;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * Compares the waits of the report with the actual ones: once the sources are sealed for a stream's
 * reported wait beyond their last event, the stream must have all its rows.
 */
final class WaitCheck {
  /** Longer than any wait of a random pipeline that a clock bounds. */
  private static final long MAX_TIMED_WAIT_MILLIS = 3_600_000;

  private final Analysis analysis;
  private final LocalPipeline pipeline;
  private final Map<Source, List<Tuple>> events = new LinkedHashMap<>();
  private long lastEventTime = -MAX_TIMED_WAIT_MILLIS;

  /** Appends random events of {@code sources} to {@code pipeline}, without sealing any. */
  WaitCheck(Analysis analysis, LocalPipeline pipeline, List<Source> sources, Random random) {
    this.analysis = analysis;
    this.pipeline = pipeline;
    int round = random.nextInt(RandomWorkload.ROUND_COUNT);
    for (Source source : sources) {
      RandomWorkload workload = new RandomWorkload(source, random);
      workload.runRound(round, 40, List.of());
      events.put(source, workload.getEvents());
      pipeline.append(source.name(), Tuple.buildBatch(source.schema(), workload.getEvents()));
      if (source.seal() != null && source.seal().isTimed()) {
        for (Tuple event : workload.getEvents()) {
          lastEventTime = Math.max(lastEventTime, event.getLong(source.seal().timeField()));
        }
      }
    }
  }

  void checkReportedWaits() {
    Report report = new Report(analysis, Map.of());
    List<String> streams =
        analysis.streams().keySet().stream()
            .filter(this::hasEventTimes)
            .sorted(Comparator.comparingLong(stream -> report.getWait(stream).millis()))
            .toList();
    Map<String, Integer> rowCounts = new HashMap<>();
    for (String stream : streams) {
      Wait wait = report.getWait(stream);
      events.keySet().stream()
          .filter(source -> source.seal() != null && wait.millis() > 0)
          .forEach(source -> pipeline.seal(source.name(), createRegion(source, wait)));
      pipeline.drain();
      rowCounts.put(stream, pipeline.getRows(stream).size());
    }
    pipeline.finish();
    WaitLimits limits = new WaitLimits(analysis);
    for (String stream : streams) {
      Wait wait = report.getWait(stream);
      assertThat(rowCounts.get(stream))
          .as("the rows of %s after its reported wait (%s)", stream, wait)
          .isEqualTo(pipeline.getRows(stream).size());
      if (wait.millis() < MAX_TIMED_WAIT_MILLIS) {
        assertThat(wait.millis())
            .as("the reported wait of %s", stream)
            .isLessThanOrEqualTo(limits.getLimitMillis(stream));
      }
    }
  }

  private SealMap createRegion(Source source, Wait wait) {
    SealSpec seal = source.seal();
    if (wait.describeDuration().equals("until the end of the stream")) {
      return SealMap.FULL;
    }
    if (seal.isTimed()) {
      return SealMap.ofAllKeys(lastEventTime + Math.min(wait.millis(), MAX_TIMED_WAIT_MILLIS))
          .roundDown(seal.granularityMillis());
    }
    if (wait.millis() < MAX_TIMED_WAIT_MILLIS || seal.keyFields().isEmpty()) {
      return SealMap.EMPTY;
    }
    return SealMap.ofRanges(
        List.of(
            new KeyRange(SealKey.ofValues(List.of(0L)), SealKey.ofValues(List.of(Long.MAX_VALUE)))),
        SealMap.CLOSED);
  }

  /**
   * Returns false behind a timer, whose output no record's time bounds, and behind a read that
   * waits although it has no sealed time from which the wait could count.
   */
  private boolean hasEventTimes(String stream) {
    String name = analysis.getStream(stream).component();
    if (name == null) {
      return true;
    }
    ComponentAnalysis placement = analysis.getComponent(name);
    return !(placement.component() instanceof Component.Custom custom
            && Escalation.class.getName().equals(custom.className()))
        && placement.component().getInputs().stream()
            .allMatch(
                input ->
                    hasEventTimes(input.stream())
                        && (placement.release() == null || hasOwnSeal(placement, input)));
  }

  private boolean hasOwnSeal(ComponentAnalysis placement, Signature.Input input) {
    List<SealTerm> terms = analysis.getStream(input.stream()).terms();
    Component component = placement.component();
    JoinInterval interval = component.interval();
    if (interval != null) {
      String time = interval.getTimeField(component.getInputs().indexOf(input));
      return !terms.isEmpty()
          && terms.stream().allMatch(term -> term.restrictTo(List.of(time)) != null);
    }
    return !terms.isEmpty()
        && terms.stream()
            .allMatch(
                term ->
                    placement.release() == Release.PREFIX
                        || term.restrictTo(placement.gate()) != null);
  }
}
