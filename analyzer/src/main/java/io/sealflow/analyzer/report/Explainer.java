package io.sealflow.analyzer.report;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.ComponentAnalysis;
import io.sealflow.analyzer.Phrases;
import io.sealflow.analyzer.SealPreconditions;
import io.sealflow.analyzer.StateGrowth;
import io.sealflow.analyzer.report.Explanation.AwaitedSource;
import io.sealflow.analyzer.report.Explanation.StateBound;
import io.sealflow.model.AggregateTiming;
import io.sealflow.model.Component;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.Durations;
import io.sealflow.model.PathLabel;
import io.sealflow.model.Release;
import io.sealflow.model.SealTerm;
import io.sealflow.model.Signature;
import io.sealflow.model.SlidingWindow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Puts the analysis of one component into words. */
final class Explainer {
  private final Analysis analysis;
  private final Waits waits;
  private final ComponentAnalysis component;
  private final Signature signature;
  private final String key;
  private final StateGrowth growth;

  Explainer(Analysis analysis, Waits waits, ComponentAnalysis component) {
    this.analysis = analysis;
    this.waits = waits;
    this.component = component;
    this.signature = component.component().signature();
    this.growth = new StateGrowth(component, analysis.streams());
    this.key = Phrases.formatKey(component.gate());
  }

  Explanation explainComponent() {
    Wait longestWait =
        signature.outputs().stream()
            .map(output -> waits.getWait(output.stream()))
            .reduce(Wait.NONE, Wait::getLonger);
    StateBound bound = getStateBound();
    return new Explanation(
        describePlacement(),
        describeReason(),
        describeAnomaly(),
        bound,
        describeState(bound),
        getAwaitedSources(),
        longestWait,
        new Derivation(analysis, component).describeSteps());
  }

  private String describePlacement() {
    return switch (component.coordination()) {
      case NONE -> "none";
      case SEAL -> "seal, released by " + component.release();
      case ORDER -> component.gate().isEmpty() ? "order, global" : "order per " + key;
    };
  }

  private String describeReason() {
    return switch (component.coordination()) {
      case NONE -> describeConfluence();
      case SEAL -> capitalize(describeSensitivity()) + ", so " + describeRelease() + ".";
      case ORDER -> describeOrder() + describeArrivalOrder();
    };
  }

  private String describeConfluence() {
    String inputs =
        Phrases.joinNames(
            signature.inputs().stream().map(Signature.Input::stream).distinct().toList(), "and");
    return switch (component.component()) {
      case Component.Threshold _ ->
          "Whether `when` is ever true depends on no order, and the output depends only on "
              + key
              + ", so every arrival order gives the same alerts.";
      case Component.Distinct _ ->
          "Each " + key + " of " + inputs + " is emitted once, whichever record arrives first.";
      case Component.Join _ ->
          "Each pair of "
              + inputs
              + " with equal "
              + key
              + " is emitted once, whichever side arrives first.";
      case Component.Custom _ ->
          "Its paths from "
              + inputs
              + " are declared confluent: every arrival order gives the same output.";
      default -> "It handles each record of " + inputs + " by itself.";
    };
  }

  /** Returns a clause that says what depends on order or on completeness. */
  private String describeSensitivity() {
    AggregateTiming timing = component.component().timing();
    if (timing.isRolling()) {
      return "each result covers the "
          + Durations.formatMillis(timing.rollingMillis())
          + " up to its record";
    } else if (timing.hasSessions()) {
      return "a record within "
          + Durations.formatMillis(timing.sessionGapMillis())
          + " of the last one extends its session";
    }
    return signature.ttlMillis() > 0
        ? "whether a key has expired by its `ttl` depends on the records before it"
        : describeTypeSensitivity();
  }

  private String describeTypeSensitivity() {
    return switch (component.component()) {
      case Component.Threshold _ -> String.valueOf(component.thresholdViolation());
      case Component.Aggregate aggregate ->
          aggregate.running()
              ? "each running result depends on the records before it"
              : "a result needs all records of its group";
      case Component.Top _ -> "a rank needs all records of its group";
      case Component.Deduplicate _ -> "which record is the first depends on order";
      case Component.Sequence _ -> "each number depends on the records before it";
      case Component.Join join ->
          (join.kind() == Component.JoinKind.LATEST
                  ? "the result depends on the newest record of `"
                  : "a match may still arrive from `")
              + signature.inputs().get(1).stream()
              + "`";
      default -> {
        List<String> inputs =
            component.paths().stream()
                .filter(path -> path.label().isOrderSensitive())
                .map(ComponentPath::from)
                .distinct()
                .toList();
        yield "its handling of "
            + Phrases.joinNames(inputs, "and")
            + " is declared order-sensitive";
      }
    };
  }

  private String describeRelease() {
    String sources =
        Phrases.joinNames(getAwaitedSources().stream().map(AwaitedSource::source).toList(), "and");
    SlidingWindow sliding = component.component().sliding();
    if (sliding != null) {
      return "it emits each window when the seals of "
          + sources
          + " pass its end, every "
          + Durations.formatMillis(sliding.everyMillis());
    }
    if (component.release() == Release.PREFIX && component.component().interval() != null) {
      return "each left record waits until the seals of "
          + sources
          + " show that its interval is complete";
    }
    if (component.release() == Release.PREFIX) {
      return "it processes records in `"
          + component.orderBy().getFirst()
          + "` order as the seals of "
          + Phrases.joinNames(
              component.prefixTerms().stream().map(SealTerm::source).distinct().toList(), "and")
          + " advance"
          + describePeriod()
          + (component.component().broadcastsRight()
              ? "; every shard has all of `" + signature.inputs().getLast().stream() + "`"
              : "");
    }
    return component.gate().isEmpty()
        ? "it waits for the end of " + sources
        : "it waits until the seals of " + sources + " close each " + key;
  }

  private String describePeriod() {
    AggregateTiming timing = component.component().timing();
    return timing.isPeriodic()
        ? ", and emits the last result of each "
            + Durations.formatMillis(timing.everyMillis())
            + " when they pass its end"
        : "";
  }

  private String describeOrder() {
    String reuse =
        component.reusedOrder() == null
            ? ""
            : "; it reuses the order of `" + component.reusedOrder() + "`";
    Optional<String> partitionViolation =
        SealPreconditions.findPartitionViolation(component, analysis.streams());
    if (signature.forceOrder()) {
      return "`force_order` is set"
          + partitionViolation
              .filter(_ -> !component.isStateless())
              .map(violation -> ", and " + violation)
              .orElse("")
          + reuse
          + ".";
    }
    Optional<String> prefixViolation =
        SealPreconditions.findPrefixViolation(component, analysis.streams());
    String violation =
        signature.release() == Release.PREFIX
            ? prefixViolation.orElseThrow()
            : partitionViolation.orElseThrow();
    return capitalize(describeSensitivity())
        + ", and no seal helps because "
        + violation
        + reuse
        + ".";
  }

  private String describeArrivalOrder() {
    if (component.paths().stream()
        .noneMatch(path -> path.label().isOrderSensitive() && !path.isFinal())) {
      return "";
    }
    return component.component() instanceof Component.Join join
            && join.kind() == Component.JoinKind.LATEST
        ? " Records are applied in arrival order: the newest is the last to arrive, whatever its event time."
        : " Records are applied in arrival order, not by event time.";
  }

  private String describeAnomaly() {
    if (component.paths().stream().noneMatch(path -> path.label().isOrderSensitive())) {
      return "None: every arrival order gives the same output.";
    }
    if (component.paths().stream().anyMatch(ComponentPath::isFinal)) {
      return "A result would be emitted before its partition is complete, so it would miss records and differ between "
          + (signature.replicas() == 1 ? "runs (Run)." : "replicas (Inst).");
    }
    if (signature.replicas() == 1) {
      return "A replay could see another order and emit different output (Run).";
    }
    return component.paths().stream().anyMatch(path -> path.label() == PathLabel.OW)
        ? "Replicas would apply records in different orders, emit different output, and keep different state forever (Diverge)."
        : "A read would race with the writes, so replicas would emit different answers (Inst).";
  }

  private StateBound getStateBound() {
    if (component.isStateless()) {
      return StateBound.STATELESS;
    }
    return growth.findRetentionCause().isPresent()
        ? StateBound.UNBOUNDED
        : StateBound.FREED_BY_SEAL;
  }

  private String describeState(StateBound bound) {
    return switch (bound) {
      case STATELESS -> "None.";
      case FREED_BY_SEAL -> describeFreeing();
      case UNBOUNDED ->
          (growth.growsForever() ? "Grows forever" : "Kept forever")
              + (component.component() instanceof Component.Custom
                  ? " unless the class expires it: "
                  : ": ")
              + growth.findRetentionCause().orElseThrow()
              + ".";
    };
  }

  private String describeFreeing() {
    long timeoutMillis = component.component().getIdleTimeoutMillis();
    if (timeoutMillis > 0) {
      return "Freed when the seals are "
          + Durations.formatMillis(timeoutMillis)
          + " past the last record"
          + (component.gate().isEmpty() ? "." : " of each " + key + ".");
    }
    if (component.component().sliding() != null) {
      return "Freed when a seal closes the last window of a record.";
    }
    if (component.component().interval() != null && component.partitionTerms().isEmpty()) {
      return "Freed when the seals show that no later record can match.";
    }
    return "Freed when a seal closes "
        + (component.gate().isEmpty() ? "its single partition." : "each " + key + ".");
  }

  private List<AwaitedSource> getAwaitedSources() {
    Map<String, List<SealTerm>> termsBySource = new LinkedHashMap<>();
    Map<String, Long> waitMillis = new HashMap<>();
    for (ComponentPath path : component.paths()) {
      for (SealTerm term : component.getAwaitedTerms(path)) {
        termsBySource.computeIfAbsent(term.source(), _ -> new ArrayList<>()).add(term);
        waitMillis.merge(term.source(), waits.getWaitMillis(component, path, term), Math::max);
      }
    }
    List<AwaitedSource> sources = new ArrayList<>();
    termsBySource.forEach(
        (source, terms) -> {
          boolean perKeyRange = terms.stream().noneMatch(term -> term.keyCopies().isEmpty());
          SealTerm first = terms.getFirst();
          String scope =
              perKeyRange
                  ? "per key range of " + Phrases.formatKey(first.getKeyFields())
                  : "for all keys";
          String duration =
              new Wait(Objects.requireNonNull(waitMillis.get(source)), null).describeDuration();
          String caveat =
              (perKeyRange && !first.isTimed())
                  ? ", even a producer that has no records for it"
                  : "";
          sources.add(
              new AwaitedSource(
                  source, perKeyRange, "`" + source + "`, " + scope + ", " + duration + caveat));
        });
    return sources;
  }

  private static String capitalize(String clause) {
    return Character.toUpperCase(clause.charAt(0)) + clause.substring(1);
  }
}
