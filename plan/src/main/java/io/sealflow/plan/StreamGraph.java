package io.sealflow.plan;

import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.model.Pipeline;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.SealTerm;
import io.sealflow.model.Signature;
import io.sealflow.model.SlidingWindow;
import io.sealflow.model.expression.Expression;
import io.sealflow.operators.RecordVersions;
import io.sealflow.operators.aggregate.RelevantRows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides the streams into origins, which are stored in logs, and the streams of inline components,
 * which are computed from origins wherever those are read.
 */
public final class StreamGraph {
  /**
   * The planner's decisions about the streams.
   *
   * @param streams those of the pipeline, in topological order; the streams of a cycle are adjacent
   * @param inlineComponents stateless built-ins, which form no cycle
   * @param addedFilters each follows the filter that it reads, if any
   * @param windowStarts in topological order
   */
  public record Definition(
      List<String> streams,
      List<String> inlineComponents,
      List<AddedFilter> addedFilters,
      List<WindowStart> windowStarts) {}

  private final Pipeline pipeline;
  private final Definition definition;
  private final RecordVersions recordVersions;
  private final Map<String, Schema> schemas;
  private final List<String> streams;
  private final Map<String, Component> producers = new HashMap<>();
  private final Map<String, Component> inlineComponents = new HashMap<>();
  private final Map<String, List<String>> origins = new HashMap<>();

  public StreamGraph(Pipeline pipeline, Definition definition, RecordVersions recordVersions) {
    this.recordVersions = recordVersions;
    this.pipeline = pipeline;
    this.definition = definition;
    schemas = new HashMap<>(pipeline.getStreamSchemas());
    streams = new ArrayList<>(definition.streams());
    for (Component component : pipeline.components()) {
      component.getOutputs().forEach(output -> producers.put(output.stream(), component));
    }
    definition.inlineComponents().forEach(name -> inlineComponents.put(name, getProducer(name)));
    definition.addedFilters().forEach(this::addFilter);
    streams.forEach(this::getOrigins);
  }

  private void addFilter(AddedFilter filter) {
    Component reader = pipeline.getComponent(filter.component());
    Schema schema = getSchema(filter.input());
    Signature signature =
        new Signature(
            filter.name(),
            reader.signature().position(),
            List.of(new Signature.Input("input", filter.input(), schema)),
            List.of(new Signature.Output("output", filter.name(), schema)),
            List.of(),
            List.of(),
            null,
            false,
            reader.signature().replicas());
    Expression condition =
        switch (filter) {
          case AddedFilter.Relevance _ ->
              Objects.requireNonNull(
                  RelevantRows.findCondition(
                      recordVersions
                          .getDefinitions(reader)
                          .mapValues(Component.Threshold.class::cast)
                          .values()));
          case AddedFilter.CompleteWindows _ -> {
            WindowStart start = Objects.requireNonNull(findWindowStart(reader.getName()));
            yield createCondition(start, start.field(), schema);
          }
        };
    inlineComponents.put(filter.name(), new Component.Filter(signature, condition));
    schemas.put(filter.name(), schema);
    streams.add(filter.name());
  }

  /** A row without a window passes, because ignoring it would never end. */
  private static Expression createCondition(WindowStart start, String fieldName, Schema schema) {
    int index = schema.requireIndex(fieldName);
    Expression field = new Expression.FieldReference(schema.getField(index), index);
    long bound = Objects.requireNonNullElse(start.lastPartialValue(), Long.MAX_VALUE);
    if (bound == WindowStart.NONE) {
      return new Expression.Literal(FieldType.BOOL, true);
    }
    Expression isLater =
        new Expression.Comparison(
            Expression.ComparisonOperator.GREATER,
            field.type() == FieldType.TIMESTAMP
                ? field
                : new Expression.Cast(field, FieldType.TIMESTAMP),
            new Expression.Literal(FieldType.TIMESTAMP, bound));
    return new Expression.Or(List.of(isLater, new Expression.IsNull(field)));
  }

  /**
   * Returns {@code component}, but a sliding aggregate that has missed input without the windows
   * that overlap that input. They also contain later records, so no filter of its input can remove
   * them.
   */
  public Component excludePartialWindows(Component component) {
    WindowStart start = findWindowStart(component.getName());
    if (start == null
        || !(component instanceof Component.Aggregate aggregate)
        || aggregate.sliding() == null) {
      return component;
    }
    Expression isComplete =
        createCondition(
            start, SlidingWindow.START_FIELD, aggregate.getOutputs().getFirst().schema());
    Expression having = aggregate.having();
    return aggregate.withResults(
        aggregate.compute(),
        having == null ? isComplete : new Expression.And(List.of(isComplete, having)));
  }

  public @Nullable WindowStart findWindowStart(String component) {
    return definition.windowStarts().stream()
        .filter(start -> start.component().equals(component))
        .findFirst()
        .orElse(null);
  }

  /** Returns whether a window start still needs {@link #startAfter}. */
  public boolean awaitsBarrier() {
    return definition.windowStarts().stream().anyMatch(start -> start.lastPartialValue() == null);
  }

  /**
   * Returns this graph with all window starts fixed. A component also ignores the windows that
   * overlap one that is ignored upstream.
   *
   * @param lastEventTimes by source name, a time that no event or timer before the barrier exceeds;
   *     absent if the source had no event
   */
  public StreamGraph startAfter(Map<String, Long> lastEventTimes) {
    List<WindowStart> starts = new ArrayList<>();
    for (WindowStart start : definition.windowStarts()) {
      Set<String> upstream = new HashSet<>();
      for (Signature.Input input : pipeline.getComponent(start.component()).getInputs()) {
        upstream.addAll(findUpstreamComponents(input.stream()));
      }
      long time = WindowStart.NONE;
      for (SealTerm term : start.terms()) {
        time = Math.max(time, lastEventTimes.getOrDefault(term.source(), WindowStart.NONE));
      }
      time = start.getLastInputTime(time);
      for (WindowStart earlier : starts) {
        if (upstream.contains(earlier.component())) {
          time = Math.max(time, earlier.findLastIgnoredTime());
        }
      }
      starts.add(start.lastPartialValue() == null ? start.startAfter(time) : start);
    }
    return new StreamGraph(
        pipeline,
        new Definition(
            definition.streams(), definition.inlineComponents(), definition.addedFilters(), starts),
        recordVersions);
  }

  public Pipeline getPipeline() {
    return pipeline;
  }

  public RecordVersions getRecordVersions() {
    return recordVersions;
  }

  public Definition getDefinition() {
    return definition;
  }

  public Schema getSchema(String stream) {
    return Objects.requireNonNull(schemas.get(stream), () -> "no stream '" + stream + "'");
  }

  /** Returns the component of the pipeline that emits {@code stream}, or null if none does. */
  public @Nullable Component findProducer(String stream) {
    return producers.get(stream);
  }

  private Component getProducer(String stream) {
    return Objects.requireNonNull(findProducer(stream), () -> "no component '" + stream + "'");
  }

  /** Returns the inline component that computes {@code stream}, or null for an origin. */
  public @Nullable Component findInline(String stream) {
    return inlineComponents.get(stream);
  }

  /** Returns the origins from which the rows of {@code stream} come. */
  public List<String> getOrigins(String stream) {
    List<String> result = origins.get(stream);
    if (result == null) {
      Component component = findInline(stream);
      result =
          component == null
              ? List.of(stream)
              : component.getInputs().stream()
                  .flatMap(input -> getOrigins(input.stream()).stream())
                  .distinct()
                  .toList();
      origins.put(stream, result);
    }
    return result;
  }

  /** Returns {@code origin} and the inline streams that have rows of it, in topological order. */
  public List<String> getDerivedStreams(String origin) {
    return streams.stream().filter(stream -> getOrigins(stream).contains(origin)).toList();
  }

  /** Returns {@code stream}, then each stream of which it is a subset through inline filters. */
  public List<String> getFilterAncestors(String stream) {
    List<String> ancestors = new ArrayList<>(List.of(stream));
    while (findInline(ancestors.getLast()) instanceof Component.Filter filter) {
      ancestors.add(filter.getInputs().getFirst().stream());
    }
    return ancestors;
  }

  /**
   * Returns whether {@code task} waits for terms of a sliding aggregate or an interval join that
   * keep their keys, which the rules before V3 dropped. A task that continues one of those rules
   * may inherit rows and state that a seal of a key range has already closed.
   */
  public boolean awaitsKeyedTimeRange(Task task) {
    Stream<Component> upstream =
        task.inputs().stream()
            .filter(input -> input.handling() != Task.Handling.UNSEALED_READ)
            .flatMap(
                input ->
                    findUpstreamComponents(task.component().getInputs().get(input.index()).stream())
                        .stream())
            .map(pipeline::getComponent);
    return pipeline.rules().isAtLeast(RuleVersion.V3)
        && Stream.concat(Stream.of(task.component()), upstream)
            .anyMatch(each -> each.sliding() != null || each.interval() != null);
  }

  /** Returns whether a custom component is anywhere downstream of {@code stream}. */
  public boolean reachesCustomComponent(String stream) {
    return pipeline.components().stream()
        .filter(Component.Custom.class::isInstance)
        .flatMap(component -> component.getInputs().stream())
        .flatMap(
            input ->
                Stream.concat(
                    Stream.of(input),
                    findUpstreamComponents(input.stream()).stream()
                        .flatMap(name -> pipeline.getComponent(name).getInputs().stream())))
        .anyMatch(input -> input.stream().equals(stream));
  }

  /** Returns the names of all components of the pipeline upstream of {@code stream}. */
  public Set<String> findUpstreamComponents(String stream) {
    Set<String> components = new LinkedHashSet<>();
    Deque<String> pending = new ArrayDeque<>(List.of(stream));
    while (!pending.isEmpty()) {
      Component component = findProducer(pending.remove());
      if (component != null && components.add(component.getName())) {
        component.getInputs().forEach(input -> pending.add(input.stream()));
      }
    }
    return components;
  }
}
