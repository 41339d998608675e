package io.sealflow.model;

import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.NamedExpression;
import io.sealflow.model.expression.ThresholdBounds;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A component with resolved schemas and expressions. Unless stated otherwise, expressions are
 * resolved against the input's schema, and a condition selects a record only if it is true.
 */
public sealed interface Component {
  Signature signature();

  default String getName() {
    return signature().name();
  }

  default List<Signature.Input> getInputs() {
    return signature().inputs();
  }

  default List<Signature.Output> getOutputs() {
    return signature().outputs();
  }

  /** Returns the windows of a sliding aggregate, and null for any other component. */
  default @Nullable SlidingWindow sliding() {
    return null;
  }

  /** Returns the interval of a join that has one, and null for any other component. */
  default @Nullable JoinInterval interval() {
    return null;
  }

  /**
   * Returns the settings of an aggregate, and {@link AggregateTiming#NONE} for any other component.
   */
  default AggregateTiming timing() {
    return AggregateTiming.NONE;
  }

  /**
   * Returns the key of the pipeline file for which records must be applied in the order of a sealed
   * time, or null.
   */
  default @Nullable String findEventTimeKey() {
    if (timing().isRolling()) {
      return "rolling";
    } else if (timing().hasSessions()) {
      return "session";
    } else if (broadcastsRight()) {
      return "stream";
    } else if (signature().ttlMillis() > 0) {
      return "ttl";
    }
    return timing().isPeriodic() ? "every" : null;
  }

  /** Returns the event time without a record after which a partition's state ends, or 0. */
  default long getIdleTimeoutMillis() {
    return Math.max(
        signature().ttlMillis(), Math.max(timing().rollingMillis(), timing().sessionGapMillis()));
  }

  /**
   * Returns whether every shard gets all records of the second input, as for a {@code lookup} of a
   * stream.
   */
  default boolean broadcastsRight() {
    return false;
  }

  /** Returns the value of {@code type} in the pipeline file. */
  default String getTypeName() {
    if (broadcastsRight()) {
      return "lookup";
    }
    return this instanceof Mapping ? "map" : getClass().getSimpleName().toLowerCase(Locale.ROOT);
  }

  /** Emits the records for which {@code where} is true. */
  record Filter(Signature signature, Expression where) implements Component {}

  /**
   * The built-in {@code map}.
   *
   * @param fields one entry per output field; with {@code add}, references to the input's come
   *     first
   */
  record Mapping(Signature signature, List<NamedExpression> fields) implements Component {}

  /** Emits the records of all inputs. Fields match by name: inputs may order them differently. */
  record Union(Signature signature) implements Component {}

  /** Appends the table's fields other than {@code on}, in table order; all null without a match. */
  record Lookup(Signature signature, LookupTable table, List<String> on) implements Component {}

  /** Emits each value of {@code by} once. */
  record Distinct(Signature signature, List<String> by) implements Component {}

  /** The {@code kind} of a join. */
  enum JoinKind {
    INNER,
    LEFT,
    ANTI,
    LATEST
  }

  /**
   * Emits the left fields, then (unless ANTI) the right fields other than {@code on}, in schema
   * order. Input 0 is left and input 1 is right. A null in {@code on} matches nothing. A {@code
   * lookup} of a stream is a LATEST join that broadcasts its right input.
   */
  record Join(
      Signature signature,
      JoinKind kind,
      List<String> on,
      @Nullable JoinInterval interval,
      boolean broadcastsRight)
      implements Component {
    /**
     * Maps each output field that comes from the right input, other than {@code on}, to its origin.
     */
    public Map<String, String> getRightCopies() {
      List<String> outputNames = getOutputs().getFirst().schema().getNames();
      Iterator<String> originals =
          getInputs().getLast().schema().getNames().stream()
              .filter(name -> !on.contains(name))
              .iterator();
      Map<String, String> copies = new LinkedHashMap<>();
      outputNames
          .subList(getInputs().getFirst().schema().size(), outputNames.size())
          .forEach(name -> copies.put(name, originals.next()));
      return copies;
    }
  }

  /**
   * Emits {@code by}, then the start and end of a {@code sliding} window or a session, if any, then
   * {@code compute}.
   *
   * @param compute expressions that read only {@code by} fields outside their aggregates; if {@code
   *     running}, any field of the current record
   * @param having resolved against the output schema; contains no aggregate
   * @param running whether to emit after every record instead of when the partition closes
   */
  record Aggregate(
      Signature signature,
      List<String> by,
      List<NamedExpression> compute,
      @Nullable Expression having,
      boolean running,
      @Nullable SlidingWindow sliding,
      AggregateTiming timing,
      RuleVersion rules)
      implements Component {
    /** Returns this aggregate with other results. */
    public Aggregate withResults(List<NamedExpression> newCompute, @Nullable Expression newHaving) {
      return new Aggregate(signature, by, newCompute, newHaving, running, sliding, timing, rules);
    }
  }

  /**
   * Emits {@code by}, then {@code select}, once per group, at the first record that makes {@code
   * when} true. Aggregates include that record, and fields outside aggregates are that record's.
   */
  record Threshold(
      Signature signature,
      List<String> by,
      Expression when,
      List<NamedExpression> select,
      RuleVersion rules)
      implements Component {
    /** Returns the form of {@code when} to evaluate; see {@link ThresholdBounds}. */
    public Expression getStrictCondition() {
      return ThresholdBounds.createStrictCondition(when, by);
    }
  }

  /** Emits the first {@code limit} records of each group, with their rank as the last field. */
  record Top(Signature signature, List<String> by, long limit) implements Component {}

  /** Emits the first record of each group. */
  record Deduplicate(Signature signature, List<String> by) implements Component {}

  /** Emits each record with its number in the group, from 1, as the last field. */
  record Sequence(Signature signature, List<String> by) implements Component {}

  /**
   * A component that the user wrote.
   *
   * @param className null for a component that is only analyzed
   * @param parameters values are Long, Double, Boolean, String, or a List or Map of those
   */
  record Custom(
      Signature signature,
      @Nullable String className,
      Map<String, Object> parameters,
      RuleVersion rules)
      implements Component {
    /**
     * Returns a value that is equal for two sets of parameters only if their entries also have the
     * same order, at every depth, because a class sees that order.
     */
    public static Object describeParameters(Object parameters) {
      return switch (parameters) {
        case Map<?, ?> map ->
            Map.entry(List.copyOf(map.keySet()), describeParameters(List.copyOf(map.values())));
        case List<?> list -> list.stream().map(Custom::describeParameters).toList();
        default -> parameters;
      };
    }

    public boolean hasParameters(Map<String, Object> otherParameters) {
      return describeParameters(parameters).equals(describeParameters(otherParameters));
    }
  }
}
