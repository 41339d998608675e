package io.sealflow.analyzer.advice;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.ComponentAnalysis;
import io.sealflow.analyzer.Phrases;
import io.sealflow.analyzer.StreamAnalysis;
import io.sealflow.api.Field;
import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.SealTerm;
import io.sealflow.model.Signature;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Finds where the seals that an ordered component needs are lost, and proposes changes there. */
final class UpstreamChanges {
  private final Analysis analysis;
  private final ComponentAnalysis target;
  private final Set<String> sources = new LinkedHashSet<>();
  private final List<Change> preservations = new ArrayList<>();
  private final Set<Change> alternatives = new LinkedHashSet<>();
  private final Set<List<String>> cycles = new LinkedHashSet<>();

  UpstreamChanges(Analysis analysis, ComponentAnalysis target) {
    this.analysis = analysis;
    this.target = target;
  }

  List<Change> proposeChanges() {
    Signature signature = target.component().signature();
    List<Signature.Input> needed =
        signature.orderBy().isEmpty() ? signature.getWriters() : signature.inputs();
    if (needed.stream().allMatch(input -> analysis.getStream(input.stream()).isSealed())) {
      // Untimed seals can be replaced. Once all are timed, prefix release needs the readers' too.
      needed.stream()
          .flatMap(input -> analysis.getStream(input.stream()).terms().stream())
          .filter(term -> !term.isTimed())
          .forEach(term -> sources.add(term.source()));
      needed = sources.isEmpty() ? signature.inputs() : needed;
    }
    Set<String> visited = new HashSet<>();
    Deque<String> pending = new ArrayDeque<>(needed.stream().map(Signature.Input::stream).toList());
    while (!pending.isEmpty()) {
      StreamAnalysis stream = analysis.getStream(pending.poll());
      if (!stream.isSealed() && visited.add(stream.name())) {
        pending.addAll(inspectStream(stream));
      }
    }
    if (!cycles.isEmpty()) {
      return cycles.iterator().next().stream()
          .flatMap(stream -> removeFeedback(stream).stream())
          .limit(1)
          .toList();
    }
    List<Change> changes =
        new ArrayList<>(new SourceChanges(analysis, target).proposeChanges(sources));
    Change.combine(preservations).ifPresent(changes::add);
    changes.addAll(alternatives);
    return changes;
  }

  /**
   * Records what {@code stream} needs to become sealed, and returns the inputs that must be sealed
   * first.
   */
  private List<String> inspectStream(StreamAnalysis stream) {
    String producerName = stream.component();
    if (producerName == null) {
      sources.add(stream.name());
      return List.of();
    }
    if (stream.onCycle()) {
      analysis.cycles().stream()
          .filter(cycle -> cycle.contains(stream.name()))
          .forEach(cycles::add);
      return List.of();
    }
    ComponentAnalysis producer = analysis.getComponent(producerName);
    Signature signature = producer.component().signature();
    List<ComponentPath> paths = getEmittingPaths(producer.component(), stream.name());
    List<String> unsealedInputs =
        paths.stream()
            .map(path -> signature.getInput(path.from()).stream())
            .filter(input -> !analysis.getStream(input).isSealed())
            .toList();
    if (unsealedInputs.isEmpty() && !paths.isEmpty()) {
      if (producer.partitionTerms().isEmpty() && paths.stream().anyMatch(ComponentPath::isFinal)) {
        alternatives.addAll(new ComponentChanges(analysis, producer).proposeChanges());
      } else {
        preservations.add(preserveFields(producer, paths));
      }
    }
    return unsealedInputs;
  }

  private Change preserveFields(ComponentAnalysis producer, List<ComponentPath> paths) {
    Component component = producer.component();
    Set<String> fields = new LinkedHashSet<>();
    for (ComponentPath path : paths) {
      List<SealTerm> terms = new ArrayList<>(producer.getAwaitedTerms(path));
      terms.addAll(
          analysis.getStream(component.signature().getInput(path.from()).stream()).terms());
      for (SealTerm term : terms) {
        if (term.restrictTo(
                ComponentChanges.appendAll(List.copyOf(path.preserves().values()), fields))
            == null) {
          SealTerm useful = Objects.requireNonNullElse(term.restrictTo(target.gate()), term);
          fields.addAll(
              term.isTimed()
                  ? List.of(useful.timeFields().getLast().name())
                  : useful.getKeyFields());
        }
      }
    }
    String name = component.getName();
    String subject = Phrases.joinNames(fields, "and");
    if (component instanceof Component.Custom) {
      return declarePreserved(component.signature(), paths, fields);
    }
    if (component instanceof Component.Aggregate || component instanceof Component.Distinct) {
      return Change.setComponentKey(
          "add " + subject + " to `by` of `" + name + "`",
          name,
          "by",
          ComponentChanges.appendAll(producer.gate(), fields));
    }
    Change change =
        new Change(
            "copy " + subject + " unchanged in `select` of `" + name + "`",
            UnaryOperator.identity());
    for (String field : fields) {
      change = change.appendEdit(List.of("components", name, "select", field), field);
    }
    return change;
  }

  private static Change declarePreserved(
      Signature signature, List<ComponentPath> emittingPaths, Set<String> fields) {
    Map<String, Schema> outputs = new LinkedHashMap<>();
    signature.outputs().forEach(output -> outputs.put(output.name(), output.schema()));
    List<ComponentPath> paths = new ArrayList<>();
    for (ComponentPath path : signature.paths()) {
      Map<String, String> preserves = new LinkedHashMap<>(path.preserves());
      for (Field field :
          emittingPaths.contains(path)
              ? signature.getInput(path.from()).schema().fields()
              : List.<Field>of()) {
        if (fields.contains(field.name())) {
          preserves.put(field.name(), field.name());
          outputs.computeIfPresent(
              path.to(),
              (_, schema) ->
                  schema.indexOf(field.name()) >= 0
                      ? schema
                      : new Schema(
                          Stream.concat(schema.fields().stream(), Stream.of(field)).toList()));
        }
      }
      paths.add(
          new ComponentPath(
              path.from(),
              path.to(),
              path.label(),
              path.gate(),
              preserves,
              path.emits(),
              path.isFinal(),
              path.commutative()));
    }
    return Change.setComponentKey(
            "make `"
                + signature.name()
                + "` copy "
                + Phrases.joinNames(fields, "and")
                + " from the record that causes each output, and declare that in `preserves`",
            signature.name(),
            "paths",
            paths)
        .appendEdit(List.of("components", signature.name(), "outputs"), outputs);
  }

  /** Removes the cyclic inputs of the component that emits {@code stream}, if it has others. */
  private Optional<Change> removeFeedback(String stream) {
    Component component =
        analysis
            .getComponent(Objects.requireNonNull(analysis.getStream(stream).component()))
            .component();
    List<String> cycle = cycles.iterator().next();
    Map<String, String> kept = new LinkedHashMap<>();
    List<String> removed = new ArrayList<>();
    for (Signature.Input input : component.getInputs()) {
      if (cycle.contains(input.stream())) {
        removed.add(input.stream());
      } else {
        kept.put(input.name(), input.stream());
      }
    }
    String name = component.getName();
    String description =
        "remove the feedback from " + Phrases.joinNames(removed, "and") + " to `" + name + "`";
    return switch (component) {
      case Component.Union _ when !kept.isEmpty() ->
          Optional.of(
              Change.setComponentKey(description, name, "inputs", List.copyOf(kept.values())));
      case Component.Custom _ when !kept.isEmpty() ->
          Optional.of(
              Change.setComponentKey(description, name, "inputs", kept)
                  .appendEdit(
                      List.of("components", name, "paths"),
                      component.signature().paths().stream()
                          .filter(path -> kept.containsKey(path.from()))
                          .toList()));
      default -> Optional.empty();
    };
  }

  static List<ComponentPath> getEmittingPaths(Component component, String stream) {
    return component.getOutputs().stream()
        .filter(output -> output.stream().equals(stream))
        .flatMap(
            output ->
                component.signature().paths().stream()
                    .filter(path -> path.emits() && path.to().equals(output.name())))
        .toList();
  }
}
