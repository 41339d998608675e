package io.sealflow.planner.plan;

import io.sealflow.analyzer.ComponentAnalysis;
import io.sealflow.analyzer.SealTerm;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.Signature;
import java.util.ArrayList;
import java.util.List;

/**
 * A component that runs in a stage, and what each of its actions waits for.
 *
 * @param outputs the outputs that this task emits; all of the component's unless it was split
 * @param isPrimary false for the further parts of a split component, which report no errors
 * @param finishTerms when a partition's final paths and held failures are emitted; may be empty
 * @param holdTerms if not empty, writes are applied before their partition closes, and their output
 *     is held back until these terms are closed
 * @param freeTerms when a partition's state is deleted; empty if it never is
 */
public record Task(
    ComponentAnalysis analysis,
    List<Input> inputs,
    List<Signature.Output> outputs,
    boolean isPrimary,
    List<SealTerm> finishTerms,
    List<SealTerm> holdTerms,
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
   * @param tieRank of SORT rows with equal {@code order_by} keys, those of the lower rank go first
   * @param isOutputHeld whether the output and errors that its rows cause wait for their partition
   */
  public record Input(
      int index,
      String stream,
      Handling handling,
      List<SealTerm> waitTerms,
      List<String> fields,
      int tieRank,
      boolean isOutputHeld) {}

  public String getName() {
    return analysis.getName();
  }

  /** Returns a value that is equal for those inputs of a shuffle that can share a sorted buffer. */
  public Object getSortIdentity(Input input) {
    // The default order is a window, in which all rows would tie.
    boolean hasExplicitOrder = !analysis.component().signature().orderBy().isEmpty();
    return inputs.size() == 1 && hasExplicitOrder
        ? List.of(input.waitTerms(), analysis.orderBy())
        : List.of(getName(), outputs, input.index());
  }

  /** Returns the paths into {@code output} that emit when a writer's record is applied. */
  public static List<ComponentPath> getWritePaths(
      ComponentAnalysis analysis, Signature.Output output) {
    return analysis.paths().stream()
        .filter(path -> path.to().equals(output.name()) && path.emits() && !path.isFinal())
        .filter(path -> analysis.writers().contains(path.from()))
        .toList();
  }

  /** Names each field of {@code output} after the input field that all write paths copy, or "". */
  public static List<String> getPreservedLayout(
      ComponentAnalysis analysis, Signature.Output output) {
    List<String> layout = new ArrayList<>();
    for (String field : output.schema().getNames()) {
      List<String> copied =
          getWritePaths(analysis, output).stream()
              .map(path -> path.preserves().getOrDefault(field, ""))
              .distinct()
              .toList();
      layout.add(copied.size() == 1 ? copied.getFirst() : "");
    }
    return layout;
  }
}
