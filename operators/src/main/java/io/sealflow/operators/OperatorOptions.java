package io.sealflow.operators;

import io.sealflow.model.RuleVersion;
import io.sealflow.model.SortKey;
import io.sealflow.model.TimerRules;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the placement of a component means for its operator.
 *
 * @param windowFields the gate fields that are time fields of a seal; state is grouped by them
 * @param coalescesWindows whether adjacent windows may share a hash table. Each selector must then
 *     match a lesser window value at least as completely as a greater one.
 * @param heldInputs the indexes of the inputs whose output and errors are held in memory until
 *     their partition closes. They are then emitted by partition: output in the order in which it
 *     was caused, errors in canonical order. An input that is folded before its partition closes
 *     needs this.
 * @param timeField under release {@code prefix} the first {@code order_by} field, which drives
 *     timers and state expiry; null otherwise
 * @param timerRules what applies to the timers of a custom component
 * @param isSpeculative whether all rows pass through {@link Speculation} first
 * @param sharedTable null unless the operator shares this table with others
 * @param isWriteOrderFixed whether all replicas apply the writes of a partition in the same order
 * @param orderBy the leading keys of the canonical order; empty if the placement has none
 * @param rules those of the deployment
 */
public record OperatorOptions(
    List<String> windowFields,
    boolean coalescesWindows,
    Set<Integer> heldInputs,
    @Nullable String timeField,
    TimerRules timerRules,
    boolean isSpeculative,
    @Nullable SharedTable sharedTable,
    boolean isWriteOrderFixed,
    List<SortKey> orderBy,
    RuleVersion rules) {
  /** No windows, no held output and no computed time fields. */
  public static final OperatorOptions DEFAULT =
      new OperatorOptions(List.of(), Set.of(), null, TimerRules.DEFAULT, false, null);

  /** Creates options that guarantee only the order that the component's paths require. */
  public OperatorOptions(
      List<String> windowFields,
      Set<Integer> heldInputs,
      @Nullable String timeField,
      TimerRules timerRules,
      boolean isSpeculative,
      @Nullable SharedTable sharedTable) {
    this(
        windowFields,
        false,
        heldInputs,
        timeField,
        timerRules,
        isSpeculative,
        sharedTable,
        false,
        List.of(),
        RuleVersion.CURRENT);
  }

  public OperatorOptions withTimerRules(TimerRules newTimerRules) {
    return new OperatorOptions(
        windowFields,
        coalescesWindows,
        heldInputs,
        timeField,
        newTimerRules,
        isSpeculative,
        sharedTable,
        isWriteOrderFixed,
        orderBy,
        rules);
  }

  public OperatorOptions withWindowFields(List<String> newWindowFields) {
    return new OperatorOptions(
        newWindowFields,
        false,
        heldInputs,
        timeField,
        timerRules,
        isSpeculative,
        sharedTable,
        isWriteOrderFixed,
        orderBy,
        rules);
  }
}
