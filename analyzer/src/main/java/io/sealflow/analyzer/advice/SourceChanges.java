package io.sealflow.analyzer.advice;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.ComponentAnalysis;
import io.sealflow.analyzer.SealTerms;
import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.model.Component;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.Source;
import io.sealflow.model.expression.Expressions.Lineage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Proposes seals for the sources whose missing or unsuitable seal makes a component need an order.
 */
final class SourceChanges {
  private record StreamField(String stream, String field) {}

  private final Analysis analysis;
  private final ComponentAnalysis target;

  SourceChanges(Analysis analysis, ComponentAnalysis target) {
    this.analysis = analysis;
    this.target = target;
  }

  /** Returns up to two alternatives: sealing all of {@code sourceNames} by time, and by key. */
  List<Change> proposeChanges(Set<String> sourceNames) {
    List<Change> byTime = new ArrayList<>();
    List<Change> byKey = new ArrayList<>();
    for (String name : sourceNames) {
      Source source = analysis.pipeline().getSource(name);
      byTime.add(sealByTime(source));
      List<String> keys =
          traceFields(target.gate(), source).stream()
              .filter(field -> !field.type().isTimestamp())
              .map(Field::name)
              .toList();
      if (!keys.isEmpty()) {
        byKey.add(createSeal(source, keys, ", if every producer can tell when a key is finished"));
      }
    }
    return Stream.of(Change.combine(byTime), Change.combine(byKey))
        .flatMap(Optional::stream)
        .toList();
  }

  /**
   * Prefers a timestamp that reaches the gate, then {@code order_by}, then any field of an input.
   */
  private Change sealByTime(Source source) {
    List<String> usefulFields = new ArrayList<>(target.gate());
    target.component().signature().orderBy().forEach(key -> usefulFields.add(key.field()));
    usefulFields.addAll(getSealedTimeFields());
    target.component().getInputs().forEach(input -> usefulFields.addAll(input.schema().getNames()));
    Optional<Field> timestamp =
        Stream.concat(traceFields(usefulFields, source).stream(), source.schema().fields().stream())
            .filter(field -> field.type().isTimestamp() && !field.optional())
            .findFirst();
    if (timestamp.isPresent()) {
      return createSeal(source, List.of(timestamp.get().name()), "");
    }
    String added = getSealedTimeFields().stream().findFirst().orElse("event_time");
    return new Change(
            "add the timestamp `"
                + added
                + "` to the source `"
                + source.name()
                + "` and seal on it",
            UnaryOperator.identity())
        .appendEdit(List.of("sources", source.name(), "fields", added), FieldType.TIMESTAMP)
        .appendEdit(List.of("sources", source.name(), "seal"), List.of(added));
  }

  private List<String> getSealedTimeFields() {
    return SealTerms.getCommonTimeFields(
        target.component().getInputs().stream()
            .flatMap(input -> analysis.getStream(input.stream()).terms().stream())
            .toList());
  }

  private static Change createSeal(Source source, List<String> fields, String condition) {
    return new Change(
        "seal the source `" + source.name() + "` with `seal: " + fields + "`" + condition,
        document -> document.withValue(List.of("sources", source.name(), "seal"), fields));
  }

  /**
   * Returns the required fields of {@code source} from which the target's input {@code fields}
   * descend.
   */
  private List<Field> traceFields(List<String> fields, Source source) {
    Set<StreamField> visited = new HashSet<>();
    List<Field> origins = new ArrayList<>();
    for (String field : fields) {
      Deque<StreamField> pending = new ArrayDeque<>();
      target
          .component()
          .getInputs()
          .forEach(input -> pending.add(new StreamField(input.stream(), field)));
      while (!pending.isEmpty()) {
        StreamField current = pending.poll();
        int index =
            current.stream().equals(source.name()) ? source.schema().indexOf(current.field()) : -1;
        if (!visited.add(current)) {
          continue;
        }
        if (index >= 0 && !source.schema().getField(index).optional()) {
          origins.add(source.schema().getField(index));
        }
        pending.addAll(findParents(current));
      }
    }
    return origins;
  }

  private List<StreamField> findParents(StreamField child) {
    String producer = analysis.getStream(child.stream()).component();
    if (producer == null) {
      return List.of();
    }
    Component component = analysis.getComponent(producer).component();
    List<StreamField> parents = new ArrayList<>();
    for (ComponentPath path : UpstreamChanges.getEmittingPaths(component, child.stream())) {
      Lineage lineage =
          SealTerms.getLineage(component, path, analysis.pipeline().rules()).get(child.field());
      if (lineage != null) {
        parents.add(
            new StreamField(component.signature().getInput(path.from()).stream(), lineage.field()));
      }
    }
    return parents;
  }
}
