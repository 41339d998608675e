package io.sealflow.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.sealflow.model.AggregateTiming;
import io.sealflow.model.Component;
import io.sealflow.model.SealTerm;
import io.sealflow.model.Signature;
import io.sealflow.model.SortKey;
import io.sealflow.model.TimerRules;
import io.sealflow.protocol.topology.Stage;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A component that runs in a stage, and what each of its actions waits for.
 *
 * @param gate the fields that divide the component's state
 * @param orderBy the leading keys of the canonical order
 * @param windowFields the sort of a step compares them before {@code orderBy}; they are equal
 *     within a partition
 * @param timeField the field that drives timers and expiry; null unless rows are released by prefix
 * @param outputs the outputs that this task emits; all of the component's unless it was split
 * @param isPrimary false for the further parts of a split component, which report no errors
 * @param finishTerms when a partition's final paths and held failures are emitted; may be empty
 * @param holdTerms if not empty, writes are applied before their partition closes, and their output
 *     is held back until these terms are closed
 * @param heldOutputs the streams that are held back. For each of its fields, a stream lists the
 *     input field that it copies, or ""
 * @param freeTerms when a partition's state is deleted; empty if it never is
 */
public record Task(
    Component component,
    List<String> gate,
    List<SortKey> orderBy,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> windowFields,
    boolean canShareSort,
    @Nullable String timeField,
    TimerRules timerRules,
    List<Input> inputs,
    List<Signature.Output> outputs,
    boolean isPrimary,
    List<SealTerm> finishTerms,
    List<SealTerm> holdTerms,
    Map<String, List<String>> heldOutputs,
    List<SealTerm> freeTerms) {
  /** When the rows of an input reach the operator. */
  public enum Handling {
    /** As they arrive. */
    IMMEDIATE,
    /** As they arrive, but failures are reported only when the partition closes. */
    FOLD,
    /** When the wait is over, merged with the other SORT inputs in canonical order. */
    SORT,
    /** When the wait is over, after the writes of the partition. */
    READ,
    /** As READ, but rows may also arrive after their wait is over. */
    UNSEALED_READ;

    /** Returns whether rows wait in a buffer before they reach the operator. */
    public boolean isBuffered() {
      return this != IMMEDIATE && this != FOLD;
    }
  }

  /**
   * An input of the task.
   *
   * @param index the position among the component's inputs
   * @param fields what the operator, the wait and the sort read, in schema order
   * @param tieFields the further fields that only the sort reads, to break ties
   * @param tieRank of SORT rows with equal {@code order_by} keys, those of the lower rank go first
   * @param isOutputHeld whether the output and errors that its rows cause wait for their partition
   * @param progressTerms tell the operator after each step the least time that it can still get on
   *     this input; may be empty
   */
  public record Input(
      int index,
      String stream,
      Handling handling,
      List<SealTerm> waitTerms,
      List<String> fields,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          List<String> tieFields,
      int tieRank,
      boolean isOutputHeld,
      List<SealTerm> progressTerms) {
    /** Returns {@code fields} and {@code tieFields}. */
    public List<String> getShippedFields() {
      return Stream.concat(fields.stream(), tieFields.stream()).toList();
    }
  }

  public String getName() {
    return component.getName();
  }

  /** Returns whether all replicas in {@code mode} apply a partition's writes in the same order. */
  public boolean isWriteOrderFixed(Stage.Mode mode) {
    Signature signature = component.signature();
    return inputs.stream()
        .filter(input -> signature.getWriters().contains(signature.inputs().get(input.index)))
        .allMatch(
            input ->
                input.handling == Handling.SORT
                    || (input.handling == Handling.IMMEDIATE
                        && (mode.isOrdered()
                            || (mode.emitsOnlyAtSteps() && emitsImmediately(input)))));
  }

  /** In mode SEAL, such an input gets its rows from a step's sorted release. */
  private boolean emitsImmediately(Input input) {
    String name = component.getInputs().get(input.index).name();
    return !input.isOutputHeld
        && component.signature().paths().stream()
            .anyMatch(path -> path.from().equals(name) && path.emits() && !path.isFinal());
  }

  /** Returns the leading keys of the order in which a step applies the rows of all partitions. */
  public List<SortKey> getSortKeys() {
    return Stream.concat(
            windowFields.stream().map(field -> new SortKey(field, false)),
            orderBy.stream().filter(key -> !windowFields.contains(key.field())))
        .toList();
  }

  /** Returns a value that is equal for those inputs of a shuffle that can share a sorted buffer. */
  public Object getSortIdentity(Input input) {
    return canShareSort
        ? List.of(input.waitTerms(), getSortKeys())
        : List.of(getName(), outputs, input.index());
  }

  /** Returns whether it can share the slots of another such task with the same sort and gate. */
  public boolean canShareSlots() {
    return component instanceof Component.Custom && canShareSort && hasPermanentSortedState();
  }

  /**
   * Returns whether it is a built-in that never removes a partition. Those share slots also without
   * a shared sort, so that an edit, which gives records versions, leaves their table as it is.
   */
  public boolean canShareBuiltInSlots() {
    boolean isEligible =
        component instanceof Component.Threshold
            || (component instanceof Component.Aggregate aggregate && aggregate.running());
    return isEligible
        && component.timing().equals(AggregateTiming.NONE)
        && component.signature().ttlMillis() == 0
        && hasPermanentSortedState();
  }

  private boolean hasPermanentSortedState() {
    return inputs.stream().allMatch(input -> input.handling == Handling.SORT)
        && finishTerms.isEmpty()
        && freeTerms.isEmpty();
  }
}
