package io.sealflow.planner.plan;

import io.sealflow.analyzer.ComponentAnalysis;
import io.sealflow.analyzer.Coordination;
import io.sealflow.analyzer.SealTerms;
import io.sealflow.columnar.time.TimeMapping;
import io.sealflow.model.Component;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.JoinInterval;
import io.sealflow.model.Release;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.SealTerm;
import io.sealflow.model.Signature;
import io.sealflow.model.SortKey;
import io.sealflow.operators.RecordVersions;
import io.sealflow.plan.OperatorCatalog;
import io.sealflow.plan.Task;
import io.sealflow.plan.Task.Handling;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Translates the placement of one component into the waits of its task. */
final class TaskPlanner {
  private final AnalyzedGraph graph;
  private final OperatorCatalog catalog;
  private final PlannerOptions options;
  private final ComponentAnalysis analysis;
  private final Signature signature;
  private final RuleVersion rules;
  private final boolean waitsForSeals;

  TaskPlanner(
      AnalyzedGraph graph,
      OperatorCatalog catalog,
      PlannerOptions options,
      ComponentAnalysis analysis) {
    this.graph = graph;
    this.catalog = catalog;
    this.options = options;
    this.analysis = analysis;
    signature = analysis.component().signature();
    rules = graph.getPipeline().rules();
    waitsForSeals =
        analysis.coordination() == Coordination.SEAL
            && options.coordination() != PlannerOptions.CoordinationMode.NONE;
  }

  List<Task> planTasks() {
    List<Task.Input> inputs = signature.inputs().stream().map(this::planInput).toList();
    List<Signature.Output> outputs = signature.outputs();
    if (feedsOwnSealedInput()) {
      // One task would await its own step marker, so each output gets a copy of the component.
      return outputs.stream()
          .map(output -> createTask(inputs, List.of(output), List.of(), List.of(), List.of()))
          .toList();
    }
    if (analysis.component().sliding() != null) {
      // The operator closes its windows itself, by the progress of its input.
      return List.of(createTask(inputs, outputs, List.of(), List.of(), List.of()));
    }
    boolean hasFinalPath = analysis.paths().stream().anyMatch(ComponentPath::isFinal);
    return List.of(
        createTask(
            inputs,
            outputs,
            hasFinalPath || foldsOnArrival() ? analysis.partitionTerms() : List.of(),
            foldsEarly() ? analysis.partitionTerms() : List.of(),
            getFreeTerms()));
  }

  private Task createTask(
      List<Task.Input> inputs,
      List<Signature.Output> outputs,
      List<SealTerm> finishTerms,
      List<SealTerm> holdTerms,
      List<SealTerm> freeTerms) {
    Map<String, List<String>> heldOutputs = new LinkedHashMap<>();
    for (Signature.Output output : outputs) {
      if (!holdTerms.isEmpty() && !getWritePaths(output).isEmpty()) {
        heldOutputs.put(output.stream(), getPreservedLayout(output));
      }
    }
    return new Task(
        analysis.component(),
        analysis.gate(),
        analysis.orderBy(),
        inputs.stream().anyMatch(input -> input.handling().isBuffered())
            ? graph.findWindowFields(analysis)
            : List.of(),
        // The default order is a window, in which all rows would tie.
        inputs.size() == 1 && !signature.orderBy().isEmpty() && !isVersioned(0),
        analysis.release() == Release.PREFIX && analysis.component().interval() == null
            ? analysis.orderBy().getFirst().field()
            : null,
        analysis.timerRules(),
        inputs,
        outputs,
        outputs.isEmpty() || outputs.getFirst().equals(signature.outputs().getFirst()),
        finishTerms,
        holdTerms,
        heldOutputs,
        freeTerms);
  }

  private Task.Input planInput(Signature.Input input) {
    if (!waitsForSeals) {
      return createInput(input, Handling.IMMEDIATE, List.of());
    }
    if (analysis.release() == Release.PREFIX) {
      JoinInterval interval = analysis.component().interval();
      return interval == null
          ? createInput(input, Handling.SORT, getPrefixTerms(signature.inputs()))
          : planIntervalInput(input, interval);
    }
    if (isWriter(input)) {
      return createInput(
          input,
          foldsOnArrival() ? Handling.FOLD : Handling.SORT,
          foldsEarly() ? getPrefixTerms(signature.getWriters()) : analysis.partitionTerms());
    }
    List<SealTerm> readerTerms = analysis.readerTerms().get(input.name());
    return readerTerms != null
        ? createInput(input, Handling.READ, concatenate(analysis.partitionTerms(), readerTerms))
        : createInput(input, Handling.UNSEALED_READ, analysis.partitionTerms());
  }

  /** A left row waits for its matches, which are stored in the same order on every replica. */
  private Task.Input planIntervalInput(Signature.Input input, JoinInterval interval) {
    if (isWriter(input)) {
      String time = interval.rightField();
      return createInput(
          input,
          Handling.SORT,
          graph.getTerms(input.stream()).stream()
              .map(
                  term ->
                      SealTerms.restrictToTime(
                          term.convertToTimed(time, TimeMapping.IDENTITY),
                          time,
                          analysis.gate(),
                          rules))
              .distinct()
              .toList());
    }
    List<SealTerm> terms = analysis.progressTerms().getFirst();
    return terms.isEmpty()
        ? createInput(input, Handling.UNSEALED_READ, analysis.prefixTerms())
        : createInput(input, Handling.READ, terms);
  }

  private Task.Input createInput(
      Signature.Input input, Handling handling, List<SealTerm> waitTerms) {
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
        index,
        graph.getShippedStream(signature.name(), input),
        handling,
        waitTerms,
        isVersioned(index) ? RecordVersions.appendFieldName(orderedFields) : orderedFields,
        handling == Handling.SORT
            ? graph.getTieBreakers().findFields(analysis, input).stream()
                .filter(field -> !fields.contains(field))
                .toList()
            : List.of(),
        analysis.tieOrder().indexOf(input.name()),
        isOutputHeld(handling),
        getProgressTerms(index));
  }

  private boolean isVersioned(int input) {
    return graph.getStreams().getRecordVersions().isInputVersioned(signature.name(), input);
  }

  /** If a comparison mode removes the wait of an interval join, no step awaits its right input. */
  private List<SealTerm> getProgressTerms(int index) {
    return analysis.release() == Release.PREFIX && !waitsForSeals
        ? List.of()
        : analysis.progressTerms().get(index);
  }

  /** A read follows the close of its partition, so nothing would release its output. */
  private boolean isOutputHeld(Handling handling) {
    // Under V1, the held output of a sealed reader determined the committed order.
    return handling == Handling.FOLD
        || (rules == RuleVersion.V1 && handling == Handling.READ && foldsOnArrival());
  }

  private Set<String> getOperatorFields(int index) {
    Set<String> fields = new HashSet<>(catalog.getShippedFields(analysis.component(), index));
    if (analysis.component() instanceof Component.Sequence
        && analysis.coordination() == Coordination.ORDER) {
      // No sort compares the fields, so the sequence only copies them.
      fields.retainAll(
          FieldDemand.findUsedFields(graph.getStreams(), signature.outputs().getFirst().stream()));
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
        || analysis.component().sliding() != null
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
            .filter(output -> !getWritePaths(output).isEmpty())
            .allMatch(output -> getPreservedLayout(output).containsAll(awaitedFields));
  }

  /**
   * Returns terms that close a row when the sealed time passes its first {@code order_by} field, or
   * when its partition closes, whichever is earlier.
   */
  private List<SealTerm> getPrefixTerms(List<Signature.Input> inputs) {
    String orderField = analysis.orderBy().getFirst().field();
    List<SealTerm> terms =
        getTerms(inputs).stream()
            .map(term -> term.convertToTimed(orderField, TimeMapping.IDENTITY))
            .toList();
    List<String> fields = new ArrayList<>(analysis.gate());
    // Without redundant fields, components with different windows have equal terms and one sort.
    fields.removeIf(field -> isRedundant(terms, field, orderField));
    fields.add(orderField);
    return terms.stream()
        .map(term -> Objects.requireNonNull(term.restrictTo(fields)))
        .distinct()
        .toList();
  }

  /**
   * Returns whether {@code field} closes no row before {@code timestampField} does. Each term
   * applies to the rows of all others too, so all must derive the field in the same way.
   * Counterexample: if one source sends {@code day} itself, its seal at 23:59:55 closes that day,
   * but not another source's row of 23:59:58.
   */
  private boolean isRedundant(List<SealTerm> terms, String field, String timestampField) {
    return terms.stream().allMatch(term -> closesLater(term, field, timestampField))
        && (rules == RuleVersion.V1
            || terms.stream().map(term -> term.getTimeField(field).window()).distinct().count()
                == 1);
  }

  /** Returns whether {@code field} is a window that never closes before {@code timestampField}. */
  private static boolean closesLater(SealTerm term, String field, String timestampField) {
    SealTerm.TimeField window = term.findTimeField(field);
    SealTerm.TimeField timestamp = Objects.requireNonNull(term.findTimeField(timestampField));
    return window != null
        && timestamp.window().equals(TimeMapping.IDENTITY)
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
                input ->
                    graph
                        .getStreams()
                        .findUpstreamComponents(input.stream())
                        .contains(signature.name()));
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

  /** Returns the paths into {@code output} that emit when a writer's record is applied. */
  private List<ComponentPath> getWritePaths(Signature.Output output) {
    return analysis.paths().stream()
        .filter(path -> path.to().equals(output.name()) && path.emits() && !path.isFinal())
        .filter(path -> analysis.writers().contains(path.from()))
        .toList();
  }

  /** Names each field of {@code output} after the input field that all write paths copy, or "". */
  private List<String> getPreservedLayout(Signature.Output output) {
    List<String> layout = new ArrayList<>();
    for (String field : output.schema().getNames()) {
      List<String> copied =
          getWritePaths(output).stream()
              .map(path -> path.preserves().getOrDefault(field, ""))
              .distinct()
              .toList();
      layout.add(copied.size() == 1 ? copied.getFirst() : "");
    }
    return layout;
  }
}
