package io.sealflow.planner.plan;

import io.sealflow.analyzer.ComponentAnalysis;
import io.sealflow.analyzer.Coordination;
import io.sealflow.analyzer.SealTerm;
import io.sealflow.model.Component;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.Release;
import io.sealflow.model.Signature;
import io.sealflow.model.SortKey;
import io.sealflow.planner.plan.Task.Handling;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Translates the placement of one component into the waits of its task. */
final class TaskPlanner {
  private final StreamGraph graph;
  private final OperatorCatalog catalog;
  private final PlannerOptions options;
  private final ComponentAnalysis analysis;
  private final Signature signature;
  private final boolean waitsForSeals;

  TaskPlanner(
      StreamGraph graph,
      OperatorCatalog catalog,
      PlannerOptions options,
      ComponentAnalysis analysis) {
    this.graph = graph;
    this.catalog = catalog;
    this.options = options;
    this.analysis = analysis;
    signature = analysis.component().signature();
    waitsForSeals =
        analysis.coordination() == Coordination.SEAL
            && options.coordination() != PlannerOptions.CoordinationMode.NONE;
  }

  List<Task> planTasks() {
    List<Task.Input> inputs = signature.inputs().stream().map(this::planInput).toList();
    if (feedsOwnSealedInput()) {
      // One task would await its own step marker, so each output gets a copy of the component.
      List<Signature.Output> outputs = signature.outputs();
      return outputs.stream()
          .map(
              output -> {
                boolean isPrimary = output.equals(outputs.getFirst());
                List<SealTerm> never = List.of();
                return new Task(analysis, inputs, List.of(output), isPrimary, never, never, never);
              })
          .toList();
    }
    boolean hasFinalPath = analysis.paths().stream().anyMatch(ComponentPath::isFinal);
    return List.of(
        new Task(
            analysis,
            inputs,
            signature.outputs(),
            true,
            hasFinalPath || foldsOnArrival() ? analysis.partitionTerms() : List.of(),
            foldsEarly() ? analysis.partitionTerms() : List.of(),
            getFreeTerms()));
  }

  private Task.Input planInput(Signature.Input input) {
    Handling handling = Handling.IMMEDIATE;
    List<SealTerm> waitTerms = waitsForSeals ? analysis.partitionTerms() : List.of();
    if (waitsForSeals && (analysis.release() == Release.PREFIX || isWriter(input))) {
      handling = foldsOnArrival() ? Handling.FOLD : Handling.SORT;
      if (analysis.release() == Release.PREFIX) {
        waitTerms = getPrefixTerms(signature.inputs());
      } else if (foldsEarly()) {
        waitTerms = getPrefixTerms(signature.getWriters());
      }
    } else if (waitsForSeals && coversAllInputs()) {
      // Waiting for the reader's own terms makes the step that releases a row the same everywhere.
      handling = Handling.READ;
      waitTerms = concatenate(waitTerms, graph.getTerms(input.stream()));
    } else if (waitsForSeals) {
      handling = Handling.UNSEALED_READ;
    }
    int index = signature.inputs().indexOf(input);
    Set<String> fields = getOperatorFields(index);
    fields.addAll(analysis.gate());
    fields.addAll(SealTerm.getFields(waitTerms));
    if (handling.isBuffered()) {
      analysis.orderBy().forEach(key -> fields.add(key.field()));
    }
    boolean isRecorded = options.recordsOrder() && analysis.coordination() == Coordination.ORDER;
    List<String> orderedFields =
        input.schema().getNames().stream()
            .filter(field -> isRecorded || fields.contains(field))
            .toList();
    return new Task.Input(
        index, graph.getShippedStream(signature, input), handling, waitTerms, orderedFields);
  }

  private Set<String> getOperatorFields(int index) {
    Set<String> fields = new HashSet<>(catalog.getShippedFields(analysis.component(), index));
    if (analysis.component() instanceof Component.Sequence
        && analysis.coordination() == Coordination.ORDER) {
      // No sort compares the fields, so the sequence only copies them.
      fields.retainAll(FieldDemand.findUsedFields(graph, signature.outputs().getFirst().stream()));
    }
    return fields;
  }

  /** A {@code top} ranks its records itself and keeps only the first ones, so it needs no sort. */
  private boolean foldsOnArrival() {
    return waitsForSeals
        && analysis.release() == Release.PARTITION
        && (analysis.foldsOnArrival() || analysis.component() instanceof Component.Top);
  }

  /**
   * Returns whether writes can be applied as the sealed time advances although output waits for the
   * partition: the canonical order starts with that time, and the output names its partition.
   */
  private boolean foldsEarly() {
    if (!waitsForSeals
        || analysis.release() != Release.PARTITION
        || foldsOnArrival()
        || analysis.orderBy().isEmpty()) {
      return false;
    }
    SortKey first = analysis.orderBy().getFirst();
    List<String> awaitedFields = SealTerm.getFields(analysis.partitionTerms());
    return !first.descending()
        && !analysis.gate().contains(first.field())
        && getTerms(signature.getWriters()).stream()
            .allMatch(term -> term.findTimeField(first.field()) != null)
        && signature.outputs().stream()
            .filter(output -> !Task.getWritePaths(analysis, output).isEmpty())
            .allMatch(
                output -> Task.getPreservedLayout(analysis, output).containsAll(awaitedFields));
  }

  /**
   * Returns terms that close a row when the sealed time passes its first {@code order_by} field, or
   * when its partition closes, whichever is earlier.
   */
  private List<SealTerm> getPrefixTerms(List<Signature.Input> inputs) {
    String orderField = analysis.orderBy().getFirst().field();
    List<SealTerm> terms = getTerms(inputs);
    List<String> fields = new ArrayList<>(analysis.gate());
    // Without redundant fields, components with different windows have equal terms and one sort.
    fields.removeIf(field -> terms.stream().allMatch(term -> closesLater(term, field, orderField)));
    fields.add(orderField);
    return terms.stream()
        .map(term -> Objects.requireNonNull(term.restrictTo(fields)))
        .distinct()
        .toList();
  }

  /** Returns whether {@code field} is a window that never closes before {@code timestampField}. */
  private static boolean closesLater(SealTerm term, String field, String timestampField) {
    SealTerm.TimeField window = term.findTimeField(field);
    SealTerm.TimeField timestamp = Objects.requireNonNull(term.findTimeField(timestampField));
    return window != null
        && timestamp.window().roundings().isEmpty()
        && window.closing().equals(timestamp.closing().append(window.window()));
  }

  private List<SealTerm> getFreeTerms() {
    if (analysis.isStateless() || analysis.partitionTerms().isEmpty() || !coversAllInputs()) {
      return List.of();
    }
    List<SealTerm> inputTerms =
        getTerms(signature.inputs()).stream()
            .map(term -> Objects.requireNonNull(term.restrictTo(analysis.gate())))
            .toList();
    return concatenate(analysis.partitionTerms(), inputTerms);
  }

  private boolean coversAllInputs() {
    return signature.inputs().stream()
        .map(input -> graph.getTerms(input.stream()))
        .allMatch(
            terms ->
                !terms.isEmpty()
                    && terms.stream().allMatch(term -> term.restrictTo(analysis.gate()) != null));
  }

  /** Possible only for a confluent component, whose paths are independent for the analyzer. */
  private boolean feedsOwnSealedInput() {
    return signature.outputs().size() > 1
        && signature.inputs().stream()
            .filter(input -> !graph.getTerms(input.stream()).isEmpty())
            .anyMatch(
                input -> graph.findUpstreamComponents(input.stream()).contains(signature.name()));
  }

  private boolean isWriter(Signature.Input input) {
    return analysis.writers().contains(input.name());
  }

  private List<SealTerm> getTerms(List<Signature.Input> inputs) {
    return inputs.stream().flatMap(input -> graph.getTerms(input.stream()).stream()).toList();
  }

  private static List<SealTerm> concatenate(List<SealTerm> first, List<SealTerm> second) {
    List<SealTerm> terms = new ArrayList<>(first);
    terms.addAll(second);
    return terms.stream().distinct().toList();
  }
}
