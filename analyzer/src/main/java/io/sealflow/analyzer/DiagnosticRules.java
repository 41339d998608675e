package io.sealflow.analyzer;

import io.sealflow.model.Component;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.Diagnostic;
import io.sealflow.model.Durations;
import io.sealflow.model.Release;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.SealTerm;
import io.sealflow.model.Signature;
import io.sealflow.model.SortKey;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the errors and warnings of one placed component. */
record DiagnosticRules(
    ComponentAnalysis component,
    Map<String, StreamAnalysis> streams,
    UniqueKeys keys,
    RuleVersion rules) {
  private static final long LARGE_BUFFER_MILLIS = 3_600_000;

  List<Diagnostic> findDiagnostics() {
    Optional<Diagnostic> missingTime = checkEventTime();
    if (missingTime.isPresent()) {
      return List.of(missingTime.get());
    }
    return Stream.of(
            checkFinality(),
            checkDefaultOrder().or(this::checkRequestedOrder),
            checkGate(),
            checkBuffer(),
            checkState())
        .flatMap(Optional::stream)
        .toList();
  }

  /** Arrival order cannot stand in for the event time that a setting measures. */
  private Optional<Diagnostic> checkEventTime() {
    String key = component.component().findEventTimeKey();
    return key == null || component.release() == Release.PREFIX
        ? Optional.empty()
        : createError(
            "NO_SEALED_TIME",
            "has `"
                + key
                + "`, which needs its records in the order of a sealed time, but "
                + SealPreconditions.findPrefixViolation(component, streams).orElseThrow()
                + "; seal each source by its event time, and keep that field under one name");
  }

  /** An order gives agreement, never completeness: an ordered hourly total is still never final. */
  private Optional<Diagnostic> checkFinality() {
    if (component.partitionTerms().isEmpty()
        && component.paths().stream().anyMatch(ComponentPath::isFinal)) {
      String alternative =
          component.component() instanceof Component.Aggregate ? ", or set `emit: running`" : "";
      String remedy =
          component.component().sliding() == null
              ? "partition it by a sealed field" + alternative
              : "slide it over a sealed time";
      return createError(
          "NEVER_FINAL",
          "emits when a partition closes, but none ever closes, because "
              + SealPreconditions.findPartitionViolation(component, streams).orElseThrow()
              + "; "
              + remedy);
    }
    return component.component() instanceof Component.Join join
            && (join.kind() == Component.JoinKind.LEFT || join.kind() == Component.JoinKind.ANTI)
        ? checkUnmatchedRecords(join)
        : Optional.empty();
  }

  private Optional<Diagnostic> checkUnmatchedRecords(Component.Join join) {
    if (component.coordination() == Coordination.ORDER && !getSignature().forceOrder()) {
      return createError(
          "NEVER_FINAL",
          "can never know that no match exists, because "
              + SealPreconditions.findPartitionViolation(component, streams)
                  .or(() -> SealPreconditions.findPrefixViolation(component, streams))
                  .orElseThrow()
              + "; join on a sealed field or within an `interval` of a sealed time, or set `force_order: true` to accept \"no match has arrived yet\"");
    }
    if (rules.isAtLeast(RuleVersion.V3)
        && join.interval() == null
        && component.release() == Release.PREFIX
        && getSignature().release() != Release.PREFIX) {
      return createError(
          "NEVER_FINAL",
          "can never know that no match exists, because "
              + SealPreconditions.findPartitionViolation(component, streams).orElseThrow()
              + "; join on a sealed field or within an `interval` of a sealed time, or set `release: prefix` to accept \"no match is earlier in `order_by`\"");
    }
    return Optional.empty();
  }

  /** Arrival order would silently replace the event time by which a latest join is ordered. */
  private Optional<Diagnostic> checkDefaultOrder() {
    if (LatestJoinRule.lacksOrder(component, keys, this::getTerms, rules)) {
      return createError(
          "AMBIGUOUS_TIME",
          "cannot tell which record of `"
              + getSignature().inputs().getLast().stream()
              + "` is the newest, because that stream is sealed "
              + (component.orderBy().isEmpty()
                  ? "without a time"
                  : "only by `"
                      + component.orderBy().getFirst()
                      + "`, which several records of a key may share")
              + "; name a field of both inputs in `order_by`, use `kind: left` if each key has one record, or set `force_order: true` to accept arrival order");
    }
    if (!LatestJoinRule.needsDefaultOrder(component.component(), this::getTerms, rules)
        || component.release() == Release.PARTITION
        || (component.release() == Release.PREFIX
            && !LatestJoinRule.hasUnequalCopies(getSignature(), keys, this::getTerms))) {
      return Optional.empty();
    }
    List<SortKey> order = LatestJoinRule.findDefaultOrder(getSignature(), this::getTerms);
    if (component.release() == null && !order.isEmpty()) {
      return createError(
          "AMBIGUOUS_TIME",
          "matches by `"
              + order.getFirst()
              + "`, but a source with `seal: []` may send null in that field; make the field required, or set `force_order: true` to accept arrival order");
    }
    List<String> times =
        getSignature().inputs().stream()
            .map(
                input ->
                    "`"
                        + input.stream()
                        + "` has "
                        + Phrases.joinNames(
                            getTerms(input.stream()).stream()
                                .flatMap(term -> term.timeFields().stream())
                                .map(SealTerm.TimeField::name)
                                .distinct()
                                .toList(),
                            "and"))
            .toList();
    return createError(
        "AMBIGUOUS_TIME",
        "matches by event time, but no single field is the sealed time of both inputs ("
            + String.join("; ", times)
            + "); give the times one name with a map, name the field in `order_by`, or set `force_order: true` to accept arrival order");
  }

  /** Under ORDER, arrival order would silently replace the order that the file asks for. */
  private Optional<Diagnostic> checkRequestedOrder() {
    Signature signature = getSignature();
    boolean prefix = signature.release() == Release.PREFIX;
    boolean emitsOnArrival =
        component.paths().stream()
            .anyMatch(path -> path.emits() && path.label().isOrderSensitive() && !path.isFinal());
    if (component.coordination() != Coordination.ORDER
        || !(prefix || (!signature.orderBy().isEmpty() && emitsOnArrival))) {
      return Optional.empty();
    }
    String request = prefix ? "`release: prefix`" : "`order_by`";
    String cause =
        signature.forceOrder()
            ? "`force_order` is set"
            : SealPreconditions.findPrefixViolation(component, streams).orElseThrow();
    return createError(
        "ORDER_UNAVAILABLE",
        "has "
            + request
            + " but would process records in arrival order, because "
            + cause
            + "; change that, or remove "
            + request
            + " to accept arrival order");
  }

  private Optional<Diagnostic> checkGate() {
    for (ComponentPath path : component.paths()) {
      List<String> declared = path.gate();
      if (declared != null && !component.gate().containsAll(declared)) {
        return createDiagnostic(
            Diagnostic.Severity.WARNING,
            "GATE_NARROWED",
            "declares the gate "
                + Phrases.formatKey(declared)
                + " for `"
                + path.from()
                + "`, but its effective gate is "
                + (component.gate().isEmpty() ? "empty" : Phrases.formatKey(component.gate()))
                + ": it keeps only the fields that every gate names and every input has");
      }
    }
    return Optional.empty();
  }

  /** Sorting a partition that cannot be folded as time advances means storing all its records. */
  private Optional<Diagnostic> checkBuffer() {
    if (component.release() != Release.PARTITION
        || component.foldsOnArrival()
        || component.component() instanceof Component.Top
        || component.orderBy().isEmpty()) {
      return Optional.empty();
    }
    long windowMillis =
        component.partitionTerms().stream()
            .mapToLong(SealTerm::getGranularityMillis)
            .max()
            .orElse(0);
    SortKey first = component.orderBy().getFirst();
    boolean buffersEvents =
        component.component().signature().getWriters().stream()
            .flatMap(writer -> getTerms(writer.stream()).stream())
            .anyMatch(
                term ->
                    term.getGranularityMillis() < LARGE_BUFFER_MILLIS
                        && (first.descending()
                            || term.findTimeField(first.field()) == null
                            || term.getTimeField(first.field()).window().getGranularityMillis()
                                >= LARGE_BUFFER_MILLIS));
    if (windowMillis < LARGE_BUFFER_MILLIS || !buffersEvents) {
      return Optional.empty();
    }
    return createDiagnostic(
        Diagnostic.Severity.WARNING,
        "LARGE_BUFFER",
        "stores up to "
            + Durations.formatMillis(windowMillis)
            + " of input before it sorts by `"
            + first
            + "`; filter or aggregate first, or start `order_by` with the sealed time");
  }

  private Optional<Diagnostic> checkState() {
    StateGrowth growth = new StateGrowth(component, streams);
    if (!growth.growsForever() || checkFinality().isPresent()) {
      return Optional.empty();
    }
    String remedy =
        switch (component.component()) {
          case Component.Custom _ ->
              "add a sealed window to the gate, unless the class expires or clears its state";
          case Component.Join _ ->
              "add a sealed window to `on`, set a `ttl`, or join within an `interval` of sealed times";
          default -> "set a `ttl` or add a sealed window to `by`, unless it has few values";
        };
    return createDiagnostic(
        Diagnostic.Severity.WARNING,
        "UNBOUNDED_STATE",
        "has state that grows forever, because "
            + growth.findRetentionCause().orElseThrow()
            + "; "
            + remedy);
  }

  private List<SealTerm> getTerms(String stream) {
    return Objects.requireNonNull(streams.get(stream)).terms();
  }

  private Signature getSignature() {
    return component.component().signature();
  }

  private Optional<Diagnostic> createError(String code, String predicate) {
    return createDiagnostic(Diagnostic.Severity.ERROR, code, predicate);
  }

  private Optional<Diagnostic> createDiagnostic(
      Diagnostic.Severity severity, String code, String predicate) {
    return Optional.of(
        new Diagnostic(
            severity,
            code,
            component.getName(),
            getSignature().position(),
            "`" + component.getName() + "` " + predicate));
  }
}
