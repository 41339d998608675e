package io.sealflow.analyzer.advice;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.ComponentAnalysis;
import io.sealflow.analyzer.Phrases;
import io.sealflow.analyzer.SealTerms;
import io.sealflow.analyzer.StreamAnalysis;
import io.sealflow.columnar.time.TimeMapping;
import io.sealflow.model.Component;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.Release;
import io.sealflow.model.SealTerm;
import io.sealflow.model.Signature;
import io.sealflow.model.SortKey;
import io.sealflow.model.expression.AggregateFunction;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expressions;
import io.sealflow.model.expression.NamedExpression;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Proposes changes to an ordered component itself. */
final class ComponentChanges {
  private final Analysis analysis;
  private final ComponentAnalysis target;
  private final Signature signature;
  private final String name;

  ComponentChanges(Analysis analysis, ComponentAnalysis target) {
    this.analysis = analysis;
    this.target = target;
    this.signature = target.component().signature();
    this.name = target.getName();
  }

  List<Change> proposeChanges() {
    return Stream.of(removePrefixRequest(), releaseByPrefix(), extendGate(), makeMonotone())
        .flatMap(Optional::stream)
        .toList();
  }

  private Optional<Change> removePrefixRequest() {
    return (signature.release() == Release.PREFIX && !target.partitionTerms().isEmpty())
        ? Optional.of(
            Change.setComponentKey(
                "remove `release: prefix` from `" + name + "`", name, "release", null))
        : Optional.empty();
  }

  private Optional<Change> releaseByPrefix() {
    List<String> timeFields =
        SealTerms.getCommonTimeFields(getTermsIfAllSealed(signature.inputs()));
    // By prefix, "no match exists" would become "no earlier match exists".
    boolean testsAbsence =
        target.component() instanceof Component.Join join
            && join.kind() != Component.JoinKind.LATEST;
    if (timeFields.isEmpty()
        || testsAbsence
        || target.paths().stream().anyMatch(ComponentPath::isFinal)) {
      return Optional.empty();
    }
    String first = timeFields.getFirst();
    List<String> orderBy =
        Stream.concat(
                Stream.of(first),
                signature.orderBy().stream()
                    .filter(key -> !key.field().equals(first))
                    .map(SortKey::toString))
            .toList();
    return Optional.of(
        Change.setComponentKey(
                "release `"
                    + name
                    + "` by prefix, with `order_by: "
                    + orderBy
                    + "` and `release: prefix`",
                name,
                "order_by",
                orderBy)
            .appendEdit(List.of("components", name, "release"), Release.PREFIX));
  }

  private Optional<Change> extendGate() {
    Set<String> added = new LinkedHashSet<>();
    List<SealTerm> terms = getTermsIfAllSealed(signature.getWriters());
    for (SealTerm term : terms) {
      if (term.restrictTo(appendAll(target.gate(), added)) != null) {
        continue;
      }
      added.addAll(term.isTimed() ? List.of() : term.getKeyFields());
      // The coarsest window changes the component's meaning least.
      Optional<SealTerm.TimeField> time =
          term.timeFields().reversed().stream()
              .filter(field -> isCommonField(field.name()))
              .findFirst();
      if (time.isPresent() && time.get().window().equals(TimeMapping.IDENTITY)) {
        return addWindow(time.get().name());
      }
      time.ifPresent(field -> added.add(field.name()));
    }
    added.removeAll(target.gate());
    if (added.isEmpty() || !added.stream().allMatch(this::isCommonField)) {
      return Optional.empty();
    }
    String key = getGateKey(target.component());
    Object value =
        key.equals("paths")
            ? signature.paths().stream().map(path -> extendPathGate(path, added)).toList()
            : appendAll(target.gate(), added);
    return Optional.of(
        Change.setComponentKey(
            "add "
                + Phrases.joinNames(added, "and")
                + " to "
                + (key.equals("paths") ? "the gates" : "`" + key + "`")
                + " of `"
                + name
                + "`, if no state needs to span "
                + (added.size() == 1 ? "its" : "their")
                + " values",
            name,
            key,
            value));
  }

  private static String getGateKey(Component component) {
    return switch (component) {
      case Component.Custom _ -> "paths";
      case Component.Join _ -> "on";
      default -> "by";
    };
  }

  private static ComponentPath extendPathGate(ComponentPath path, Set<String> added) {
    List<String> gate = path.gate();
    if (gate == null && !path.label().isOrderSensitive()) {
      return path;
    }
    return new ComponentPath(
        path.from(),
        path.to(),
        path.label(),
        appendAll(gate == null ? List.of() : gate, added),
        path.preserves(),
        path.emits(),
        path.isFinal(),
        path.commutative());
  }

  /** A raw timestamp in the gate would put almost every record in a partition of its own. */
  private Optional<Change> addWindow(String timestamp) {
    String field = timestamp + "_hour";
    String expression = "window(" + timestamp + ", '1h')";
    return Optional.of(
        insertBeforeInputs(
            "add `" + field + ": " + expression + "` to the input of `" + name + "` with a map",
            Map.of("type", "map", "add", Map.of(field, expression))));
  }

  private Optional<Change> makeMonotone() {
    if (!(target.component() instanceof Component.Threshold threshold)
        || target.thresholdViolation() == null) {
      return Optional.empty();
    }
    List<String> varying =
        threshold.select().stream()
            .filter(
                named ->
                    !Expressions.getAggregates(named.expression()).isEmpty()
                        || !threshold
                            .by()
                            .containsAll(Expressions.getFieldNames(named.expression())))
            .map(NamedExpression::name)
            .toList();
    if (!varying.isEmpty()) {
      Change change =
          new Change(
              "remove " + Phrases.joinNames(varying, "and") + " from `select` of `" + name + "`",
              UnaryOperator.identity());
      for (String field : varying) {
        change = change.appendEdit(List.of("components", name, "select", field), null);
      }
      return Optional.of(change);
    }
    String where =
        Expressions.getAggregates(threshold.when()).stream()
            .flatMap(
                aggregate ->
                    (aggregate.function() == AggregateFunction.SUM
                            && aggregate.argument() instanceof Expression.FieldReference reference)
                        ? Stream.of(reference.field().name() + " >= 0")
                        : Stream.<String>empty())
            .distinct()
            .collect(Collectors.joining(" AND "));
    return where.isEmpty()
        ? Optional.empty()
        : Optional.of(
            insertBeforeInputs(
                "filter the input of `" + name + "` with `" + where + "`, if a gross sum is enough",
                Map.of("type", "filter", "where", where)));
  }

  /**
   * Returns the change that puts a copy of the built-in {@code definition} in front of each input.
   */
  private Change insertBeforeInputs(String description, Map<String, Object> definition) {
    Change change = new Change(description, UnaryOperator.identity());
    Map<String, String> streams = new LinkedHashMap<>();
    for (Signature.Input input : signature.inputs()) {
      String inserted = "proposed_" + analysis.components().size() + "_" + streams.size();
      streams.put(input.name(), inserted);
      change =
          change
              .appendEdit(List.of("components", inserted), definition)
              .appendEdit(List.of("components", inserted, "input"), input.stream());
    }
    return getGateKey(target.component()).equals("by")
        ? change.appendEdit(List.of("components", name, "input"), streams.get("input"))
        : change.appendEdit(List.of("components", name, "inputs"), streams);
  }

  private List<SealTerm> getTermsIfAllSealed(List<Signature.Input> inputs) {
    List<StreamAnalysis> streams =
        inputs.stream().map(input -> analysis.getStream(input.stream())).toList();
    return streams.stream().allMatch(StreamAnalysis::isSealed)
        ? streams.stream().flatMap(stream -> stream.terms().stream()).toList()
        : List.of();
  }

  private boolean isCommonField(String field) {
    return signature.inputs().stream().allMatch(input -> input.schema().indexOf(field) >= 0);
  }

  static List<String> appendAll(List<String> first, Collection<String> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().toList();
  }
}
