package io.sealflow.analyzer;

import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.model.Component.JoinKind;
import io.sealflow.model.Pipeline;
import io.sealflow.model.Release;
import io.sealflow.model.SlidingWindow;
import io.sealflow.model.Source;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expressions;
import io.sealflow.model.expression.Expressions.Lineage;
import io.sealflow.model.expression.NamedExpression;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Derives functional dependencies. The closure of some fields of a stream is the set of fields in
 * which any two records agree if they agree in the former.
 */
final class UniqueKeys {
  /**
   * The member of a closure that excludes even equal duplicates. Those differ once a {@code top}, a
   * {@code sequence} or a running aggregate has numbered or counted them.
   */
  private static final String IDENTITY = "$identity";

  private record Key(String stream, Set<String> fields) {}

  private final Pipeline pipeline;
  private final DependencyGraph graph;
  private final Function<Component, @Nullable Release> releases;
  private final boolean trustsDeclarations;
  private final FieldLineage lineage;
  private final Map<String, Schema> schemas;
  private final Map<Key, Set<String>> closures = new HashMap<>();

  UniqueKeys(Pipeline pipeline, DependencyGraph graph, SealPropagation seals) {
    this(pipeline, graph, component -> seals.getPlacement(component).release(), false);
  }

  private UniqueKeys(
      Pipeline pipeline,
      DependencyGraph graph,
      Function<Component, @Nullable Release> releases,
      boolean trustsDeclarations) {
    this.pipeline = pipeline;
    this.graph = graph;
    this.releases = releases;
    this.trustsDeclarations = trustsDeclarations;
    lineage = new FieldLineage(pipeline, graph);
    schemas = pipeline.getStreamSchemas();
  }

  /** Also trusts the unique fields of sources, which nothing enforces and no placement may need. */
  static UniqueKeys withDeclaredKeys(Analysis analysis) {
    return new UniqueKeys(
        analysis.pipeline(),
        new DependencyGraph(analysis.pipeline()),
        component -> analysis.getComponent(component.getName()).release(),
        true);
  }

  /** Returns true only if the records of {@code stream} that agree in {@code fields} are equal. */
  boolean determinesRecord(String stream, Collection<String> fields) {
    return determinesFields(stream, fields, getSchema(stream).getNames());
  }

  /** Returns true only if records that agree in {@code fields} also agree in {@code others}. */
  boolean determinesFields(String stream, Collection<String> fields, Collection<String> others) {
    return getClosure(stream, fields).containsAll(others);
  }

  private Set<String> getClosure(String stream, Collection<String> fields) {
    Key key = new Key(stream, Set.copyOf(fields));
    Set<String> closure = graph.isOnCycle(stream) ? key.fields() : closures.get(key);
    if (closure != null) {
      return closure;
    }
    closure = new HashSet<>(fields);
    DependencyGraph.Origin origin = graph.findOrigin(stream);
    for (int size = -1; size < closure.size() && !closure.contains(IDENTITY); ) {
      size = closure.size();
      addTimes(stream, closure);
      if (origin == null) {
        addSourceFields(pipeline.getSource(stream), closure);
      } else {
        addOutputFields(origin.component(), closure);
      }
    }
    if (closure.contains(IDENTITY)) {
      closure.addAll(getSchema(stream).getNames());
    }
    closures.put(key, closure);
    return closure;
  }

  private void addTimes(String stream, Set<String> closure) {
    List<String> times =
        getSchema(stream).fields().stream()
            .filter(field -> field.type().isTimestamp())
            .map(field -> field.name())
            .toList();
    for (String known : times) {
      for (String target : times) {
        if (closure.contains(known)
            && !closure.contains(target)
            && lineage.determinesTime(stream, known, target)) {
          closure.add(target);
        }
      }
    }
  }

  private void addSourceFields(Source source, Set<String> closure) {
    if (trustsDeclarations && source.uniqueFields().stream().anyMatch(closure::contains)) {
      closure.add(IDENTITY);
    }
    Map<String, Lineage> origins = new HashMap<>();
    closure.forEach(field -> origins.put(field, Source.traceField(field, source.derived())));
    closure.addAll(findOriginals(origins, closure));
    addComputedFields(source.derived(), closure, closure);
  }

  private void addOutputFields(Component component, Set<String> closure) {
    // Neither relates the records that it emits to each other.
    if (component instanceof Component.Custom
        || (component instanceof Component.Union && component.getInputs().size() > 1)) {
      return;
    }
    Set<String> input =
        addInputFields(
            component.getInputs().getFirst().stream(),
            SealTerms.getLineage(
                component, component.signature().paths().getFirst(), pipeline.rules()),
            List.of(),
            closure);
    if (emitsOncePerKey(component, closure)
        || (input.contains(IDENTITY) && emitsOncePerRecord(component, closure))) {
      closure.add(IDENTITY);
    } else if (component instanceof Component.Mapping mapping) {
      addComputedFields(mapping.fields(), input, closure);
    } else if (component instanceof Component.Filter filter) {
      addEqualFields(filter.where(), closure);
    } else if (component instanceof Component.Lookup lookup && closure.containsAll(lookup.on())) {
      closure.addAll(getAddedFields(lookup));
    } else if (component instanceof Component.Join join) {
      addRightFields(join, input, closure);
    }
  }

  /**
   * Adds the fields of {@code origins} that {@code input} determines, and returns the closure
   * there.
   *
   * @param inputFields further fields of {@code input} in which the records agree
   */
  private Set<String> addInputFields(
      String input, Map<String, Lineage> origins, List<String> inputFields, Set<String> closure) {
    Set<String> originals = findOriginals(origins, closure);
    originals.addAll(inputFields);
    Set<String> inputClosure = getClosure(input, originals);
    origins.forEach(
        (field, origin) -> {
          if (inputClosure.contains(origin.field())) {
            closure.add(field);
          }
        });
    return inputClosure;
  }

  /** Returns the origins of which {@code fields} are copies or shifts. */
  private static Set<String> findOriginals(Map<String, Lineage> origins, Set<String> fields) {
    Set<String> originals = new HashSet<>();
    origins.forEach(
        (field, origin) -> {
          if (fields.contains(field)
              && !origin.dropsMicros()
              && origin.mapping().getWindowSizes().findAny().isEmpty()) {
            originals.add(origin.field());
          }
        });
    return originals;
  }

  private static void addComputedFields(
      List<NamedExpression> fields, Set<String> operands, Set<String> closure) {
    for (NamedExpression field : fields) {
      if (operands.containsAll(Expressions.getFieldNames(field.expression()))) {
        closure.add(field.name());
      }
    }
  }

  /** Adds each field that {@code condition} equates with an expression over {@code closure}. */
  private static void addEqualFields(Expression condition, Set<String> closure) {
    List<Expression> operands = condition.getOperands();
    if (condition instanceof Expression.And) {
      operands.forEach(operand -> addEqualFields(operand, closure));
    } else if (condition instanceof Expression.Comparison comparison
        && comparison.operator() == Expression.ComparisonOperator.EQUAL) {
      for (List<Expression> sides : List.of(operands, operands.reversed())) {
        if (sides.getFirst() instanceof Expression.FieldReference reference
            && closure.containsAll(Expressions.getFieldNames(sides.getLast()))) {
          closure.add(reference.field().name());
        }
      }
    }
  }

  /** Unless the join is an inner one, one of two left records may lack the match of the other. */
  private void addRightFields(Component.Join join, Set<String> left, Set<String> closure) {
    if (join.kind() != JoinKind.INNER && !hasEqualMatches(join, left)) {
      return;
    }
    if (join.kind() == JoinKind.LATEST) {
      closure.addAll(getAddedFields(join));
      return;
    }
    Set<String> right =
        addInputFields(
            join.getInputs().getLast().stream(),
            FieldLineage.getRightLineage(join),
            join.on().stream()
                .filter(closure::contains)
                .filter(field -> hasOneRightValue(join, field))
                .toList(),
            closure);
    if (left.contains(IDENTITY) && right.contains(IDENTITY)) {
      closure.add(IDENTITY);
    }
  }

  /**
   * Returns false if a left value of {@code field} matches every microsecond in its millisecond.
   */
  private static boolean hasOneRightValue(Component.Join join, String field) {
    Schema right = join.getInputs().getLast().schema();
    return right.getField(right.requireIndex(field)).type()
        == join.signature().getComparedType(field);
  }

  /** Returns whether left records that agree in {@code left} match the same right records. */
  private boolean hasEqualMatches(Component.Join join, Set<String> left) {
    Release release = releases.apply(join);
    return left.contains(IDENTITY)
        || (release == Release.PARTITION && join.interval() == null && left.containsAll(join.on()))
        || (release != null && left.containsAll(join.getInputs().getFirst().schema().getNames()));
  }

  /**
   * Returns whether a record of the first input has at most one output for a value of {@code key}.
   */
  private static boolean emitsOncePerRecord(Component component, Set<String> key) {
    return component instanceof Component.Join join
        ? join.kind() == JoinKind.ANTI || join.kind() == JoinKind.LATEST
        : component.sliding() == null || key.contains(SlidingWindow.START_FIELD);
  }

  private static boolean emitsOncePerKey(Component component, Set<String> key) {
    return key.containsAll(component.signature().getEffectiveGate())
        && component.signature().ttlMillis() == 0
        && switch (component) {
          case Component.Aggregate aggregate ->
              aggregate.timing().hasSessions()
                  ? key.contains(SlidingWindow.START_FIELD) || key.contains(SlidingWindow.END_FIELD)
                  : !aggregate.running() && emitsOncePerRecord(aggregate, key);
          case Component.Top top -> top.limit() == 1 || key.containsAll(getAddedFields(top));
          case Component.Sequence sequence -> key.containsAll(getAddedFields(sequence));
          case Component.Threshold _, Component.Deduplicate _, Component.Distinct _ -> true;
          default -> false;
        };
  }

  /** Returns the fields that {@code component} appends to those of its first input. */
  private static List<String> getAddedFields(Component component) {
    List<String> names = component.getOutputs().getFirst().schema().getNames();
    return names.subList(component.getInputs().getFirst().schema().size(), names.size());
  }

  private Schema getSchema(String stream) {
    return Objects.requireNonNull(schemas.get(stream));
  }
}
