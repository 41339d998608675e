package io.sealflow.testkit.plan;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.ComponentAnalysis;
import io.sealflow.columnar.time.TimeMapping;
import io.sealflow.model.Component;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.JoinInterval;
import io.sealflow.model.Release;
import io.sealflow.model.Signature;
import io.sealflow.testkit.oracle.SealedTimes;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.stream.LongStream;

/**
 * Bounds the wait of each stream from the file and the placements, without seal terms. A component
 * adds at most the distance between the event times of two records that agree in an awaited field.
 * This finds a needless wait on which the report and the runtime agree.
 */
final class WaitLimits {
  private final Analysis analysis;
  private final SealedTimes times;

  WaitLimits(Analysis analysis) {
    this.analysis = analysis;
    times = new SealedTimes(analysis);
  }

  long getLimitMillis(String stream) {
    String name = analysis.getStream(stream).component();
    if (name == null) {
      var seal = analysis.pipeline().getSource(stream).seal();
      return seal == null || seal.time() == null ? 0 : seal.time().getGranularityMillis();
    }
    ComponentAnalysis placement = analysis.getComponent(name);
    return getAddedMillis(placement)
        + (times.isSealedByRightTime(stream) ? getRightTimeMillis(name) : 0)
        + placement.component().getInputs().stream()
            .mapToLong(input -> getLimitMillis(input.stream()))
            .max()
            .orElseThrow();
  }

  /** A right record waits for the interval's {@code from}, in place of its {@code to}. */
  private long getRightTimeMillis(String name) {
    Component component = analysis.getComponent(name).component();
    JoinInterval interval = component.interval();
    return interval == null
        ? getRightTimeMillis(component.getInputs().getFirst().stream())
        : Math.max(0, Math.abs(interval.fromMillis()) - Math.abs(interval.toMillis()));
  }

  private long getAddedMillis(ComponentAnalysis placement) {
    Component component = placement.component();
    List<Signature.Input> inputs = component.getInputs();
    JoinInterval interval = component.interval();
    if (interval != null) {
      return Math.abs(interval.toMillis())
          + getSpread(
              LongStream.concat(
                  getOffsets(inputs.getFirst(), interval.leftField()),
                  getOffsets(inputs.getLast(), interval.rightField())));
    }
    if (component.sliding() != null) {
      return component.sliding().sizeMillis()
          + getSpread(getOffsets(inputs.getFirst(), component.sliding().timeField()));
    }
    List<String> fields = new ArrayList<>();
    if (placement.release() == Release.PREFIX) {
      fields.add(placement.orderBy().getFirst().field());
    }
    if (placement.release() == Release.PARTITION
        || component instanceof Component.Join
        || placement.paths().stream().anyMatch(ComponentPath::isFinal)) {
      fields.addAll(placement.gate());
    }
    return fields.stream().mapToLong(field -> getMaxDistance(placement, field)).sum()
        + component.timing().everyMillis()
        + component.timing().sessionGapMillis();
  }

  /** Returns how much later than a record an awaited one with equal {@code field} can be. */
  private long getMaxDistance(ComponentAnalysis placement, String field) {
    Signature signature = placement.component().signature();
    long distance = 0;
    for (Signature.Input input : signature.inputs()) {
      List<Signature.Input> awaited =
          placement.release() == Release.PARTITION && signature.getWriters().contains(input)
              ? signature.getWriters()
              : signature.inputs();
      LongSummaryStatistics offsets =
          awaited.stream().flatMapToLong(each -> getOffsets(each, field)).summaryStatistics();
      if (offsets.getCount() > 0) {
        distance =
            Math.max(
                distance,
                getOffsets(input, field).max().orElse(offsets.getMax()) - offsets.getMin());
      }
    }
    return distance;
  }

  /** Returns the extremes of the distance from an event time to its value of {@code field}. */
  private LongStream getOffsets(Signature.Input input, String field) {
    return times.getDerivations(input.stream()).stream()
        .map(derivation -> derivation.get(field))
        .filter(Objects::nonNull)
        .flatMapToLong(WaitLimits::getOffsets);
  }

  private static LongStream getOffsets(TimeMapping mapping) {
    long shiftMillis = mapping.retainShifts().apply(0);
    return LongStream.of(shiftMillis, shiftMillis - mapping.getWindowSizes().sum());
  }

  private static long getSpread(LongStream offsets) {
    LongSummaryStatistics summary = offsets.summaryStatistics();
    return summary.getCount() == 0 ? 0 : summary.getMax() - summary.getMin();
  }
}
