package io.sealflow.analyzer.report;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.ComponentAnalysis;
import io.sealflow.analyzer.StateGrowth;
import io.sealflow.analyzer.StreamAnalysis;
import io.sealflow.model.Component;
import io.sealflow.model.JoinInterval;
import io.sealflow.model.SealTerm;
import io.sealflow.model.Signature;
import io.sealflow.model.SlidingWindow;
import io.sealflow.model.expression.AggregateFunction;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expressions;
import io.sealflow.model.expression.NamedExpression;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the state of components from the rates of the sources. It assumes that no filter drops a
 * record, that no join or custom component emits more records than it gets, and that seals have no
 * lag.
 */
public final class StateSizes {
  /** The limit of a distinct count, and what a percentile stores for over four powers of ten. */
  private static final int MAX_SKETCH_VALUE_COUNT = 4096;

  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  /** What the runtime's tables take. */
  public interface Layouts {
    /** Returns null if the component's class is not available. */
    @Nullable Long findKeyBytes(ComponentAnalysis component);

    long getRecordBytes(ComponentAnalysis component);

    /** Returns the terms that release the records which wait; none if all apply on arrival. */
    List<SealTerm> getWaitTerms(ComponentAnalysis component);
  }

  /**
   * What the user expects.
   *
   * @param rates records per second, by source or other stream
   * @param valueCounts the distinct values of a field. Without one, each record may have a new key
   */
  public record Traffic(Map<String, Double> rates, Map<String, Double> valueCounts) {}

  private final Analysis analysis;
  private final Layouts layouts;
  private final Traffic traffic;
  private final Waits waits;
  private final Map<String, Double> ratesPerMilli = new HashMap<>();

  private StateSizes(Analysis analysis, Layouts layouts, Traffic traffic) {
    this.analysis = analysis;
    this.layouts = layouts;
    this.traffic = traffic;
    waits = new Waits(analysis);
    propagateRates();
  }

  /** Returns the sizes of the components that have state, by name. */
  public static Map<String, StateSize> estimate(
      Analysis analysis, Layouts layouts, Traffic traffic) {
    checkNames("--rate", traffic.rates(), analysis.streams().keySet().stream());
    checkNames(
        "--keys",
        traffic.valueCounts(),
        analysis.components().values().stream().flatMap(component -> component.gate().stream()));
    StateSizes estimator = new StateSizes(analysis, layouts, traffic);
    Map<String, StateSize> sizes = new LinkedHashMap<>();
    for (ComponentAnalysis component : analysis.components().values()) {
      if (!component.isStateless()) {
        sizes.put(component.getName(), estimator.estimateComponent(component));
      }
    }
    return sizes;
  }

  private static void checkNames(String option, Map<String, Double> values, Stream<String> names) {
    List<String> knownNames = names.distinct().sorted().toList();
    values.forEach(
        (name, value) -> {
          if (!knownNames.contains(name)) {
            throw new IllegalArgumentException(
                "%s names '%s', which is none of %s".formatted(option, name, knownNames));
          }
          if (!(value >= 0 && value <= Long.MAX_VALUE)) {
            throw new IllegalArgumentException(
                "%s %s must be from 0 to 2^63, but is %s".formatted(option, name, value));
          }
        });
  }

  private StateSize estimateComponent(ComponentAnalysis component) {
    Long keyBytes = layouts.findKeyBytes(component);
    boolean storesRecords = storesRecords(component.component());
    List<SealTerm> waitTerms = layouts.getWaitTerms(component);
    long recordBytes =
        storesRecords || !waitTerms.isEmpty() ? layouts.getRecordBytes(component) : 0;
    Double perMilli = findRecordsPerMilli(component);
    if (perMilli == null || keyBytes == null) {
      return new StateSize(keyBytes, recordBytes, null, null);
    }
    long retentionMillis = getRetentionMillis(component);
    long heldMillis = storesRecords ? retentionMillis : getWaitMillis(component, waitTerms);
    double keyCount = Math.min(getMaxKeyCount(component), countRecords(perMilli, retentionMillis));
    long sketchBytes = getSketchValueBytes(component.component());
    double sketchValueCount =
        sketchBytes == 0
            ? 0
            : Math.min(keyCount * MAX_SKETCH_VALUE_COUNT, countRecords(perMilli, retentionMillis));
    double byteCount =
        keyCount * keyBytes
            + countRecords(perMilli, heldMillis) * recordBytes
            + sketchValueCount * sketchBytes;
    if (Double.isFinite(byteCount)) {
      return new StateSize(keyBytes, recordBytes, byteCount, null);
    }
    long growingBytes =
        (Double.isFinite(keyCount) ? 0 : keyBytes + sketchBytes)
            + (isTimed(heldMillis) ? 0 : recordBytes);
    return new StateSize(keyBytes, recordBytes, null, perMilli * DAY_MILLIS * growingBytes);
  }

  /** Returns what a new value adds to all sketches of its key. */
  private static long getSketchValueBytes(Component component) {
    List<Expression> expressions =
        switch (component) {
          case Component.Aggregate aggregate ->
              aggregate.compute().stream().map(NamedExpression::expression).toList();
          case Component.Threshold threshold ->
              Stream.concat(
                      Stream.of(threshold.when()),
                      threshold.select().stream().map(NamedExpression::expression))
                  .toList();
          default -> List.of();
        };
    return expressions.stream()
        .flatMap(expression -> Expressions.getAggregates(expression).stream())
        .distinct()
        .mapToLong(
            aggregate ->
                switch (aggregate.function()) {
                  case APPROX_COUNT_DISTINCT -> Long.BYTES;
                  case APPROX_PERCENTILE -> 2 * Long.BYTES;
                  default -> 0;
                })
        .sum();
  }

  private static double countRecords(double perMilli, long millis) {
    return perMilli == 0 ? 0 : isTimed(millis) ? perMilli * millis : Double.POSITIVE_INFINITY;
  }

  private static boolean isTimed(long millis) {
    return millis < Wait.UNTIL_KEY_IS_SEALED;
  }

  private static boolean storesRecords(Component component) {
    return switch (component) {
      case Component.Join join -> join.kind() != Component.JoinKind.LATEST;
      case Component.Aggregate aggregate ->
          aggregate.timing().isRolling()
              || aggregate.compute().stream()
                  .flatMap(named -> Expressions.getAggregates(named.expression()).stream())
                  .anyMatch(each -> each.function() == AggregateFunction.COUNT_DISTINCT);
      default -> false;
    };
  }

  /** Returns null unless every stream that leads to {@code component} has a rate. */
  private @Nullable Double findRecordsPerMilli(ComponentAnalysis component) {
    double perMilli = 0;
    for (Signature.Input input : component.component().getInputs()) {
      Double inputPerMilli = ratesPerMilli.get(input.stream());
      if (inputPerMilli == null) {
        return null;
      }
      perMilli += inputPerMilli;
    }
    return perMilli;
  }

  /** The streams are in topological order, so one on a cycle has a rate only if it is given. */
  private void propagateRates() {
    for (StreamAnalysis stream : analysis.streams().values()) {
      Double rate = traffic.rates().get(stream.name());
      String producer = stream.component();
      if (rate != null) {
        ratesPerMilli.put(stream.name(), rate / 1000);
      } else if (producer != null) {
        ComponentAnalysis component = analysis.getComponent(producer);
        Double perMilli = findRecordsPerMilli(component);
        if (perMilli != null) {
          ratesPerMilli.put(stream.name(), limitOutputRate(component, perMilli));
        }
      }
    }
  }

  /** Some components emit a fixed number of records for each key and window. */
  private double limitOutputRate(ComponentAnalysis component, double inputPerMilli) {
    double recordsPerKey =
        switch (component.component()) {
          case Component.Aggregate aggregate when !aggregate.running() -> 1;
          case Component.Threshold _, Component.Distinct _, Component.Deduplicate _ -> 1;
          case Component.Top top -> top.limit();
          default -> Double.POSITIVE_INFINITY;
        };
    SlidingWindow sliding = component.component().sliding();
    double perMilli = inputPerMilli * getWindowCount(sliding);
    long periodMillis = sliding == null ? getWindowMillis(component) : sliding.sizeMillis();
    return periodMillis == 0 || component.component().getIdleTimeoutMillis() > 0
        ? perMilli
        : Math.min(perMilli, recordsPerKey * Math.max(1, getMaxKeyCount(component)) / periodMillis);
  }

  /** Returns the size of the shortest window in the gate, or 0 if it has none. */
  private static long getWindowMillis(ComponentAnalysis component) {
    return component.partitionTerms().stream()
        .flatMap(term -> term.timeFields().stream())
        .mapToLong(time -> time.window().getGranularityMillis())
        .filter(millis -> millis > 1)
        .min()
        .orElse(0);
  }

  private static double getWindowCount(@Nullable SlidingWindow sliding) {
    return sliding == null ? 1 : (double) sliding.sizeMillis() / sliding.everyMillis();
  }

  /** Returns for how long a record can keep state alive; a value of {@link Wait} if for ever. */
  private long getRetentionMillis(ComponentAnalysis component) {
    if (new StateGrowth(component, analysis.streams()).findRetentionCause().isPresent()) {
      return Wait.FOREVER;
    }
    long closeMillis =
        component.partitionTerms().isEmpty()
            ? Wait.FOREVER
            : getWaitMillis(component, component.partitionTerms());
    JoinInterval interval = component.component().interval();
    if (interval != null) {
      return Math.min(
          closeMillis, Math.max(Math.abs(interval.fromMillis()), Math.abs(interval.toMillis())));
    }
    long idleMillis = component.component().getIdleTimeoutMillis();
    // Each record renews a `ttl`, so a busy key of a join or a distinct count keeps all its
    // records.
    boolean isRenewed =
        storesRecords(component.component()) && !component.component().timing().isRolling();
    return idleMillis > 0 && !isRenewed ? Math.min(closeMillis, idleMillis) : closeMillis;
  }

  private long getWaitMillis(ComponentAnalysis component, List<SealTerm> terms) {
    return component.paths().stream()
        .flatMapToLong(
            path -> terms.stream().mapToLong(term -> waits.getWaitMillis(component, path, term)))
        .max()
        .orElse(0);
  }

  /** A sealed window has one open value, and a sliding aggregate one for each pane. */
  private double getMaxKeyCount(ComponentAnalysis component) {
    double keyCount = getWindowCount(component.component().sliding());
    for (String field : component.gate()) {
      boolean isSealedWindow =
          !component.partitionTerms().isEmpty()
              && component.partitionTerms().stream()
                  .map(term -> term.findTimeField(field))
                  .allMatch(time -> time != null && time.window().getGranularityMillis() > 1);
      keyCount *=
          traffic.valueCounts().getOrDefault(field, isSealedWindow ? 1 : Double.POSITIVE_INFINITY);
    }
    return Double.isNaN(keyCount) ? 0 : keyCount;
  }
}
